package why

import (
	"slices"
	"time"

	"fernmoor.example/fernmoor/directory"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/watch"
)

// missedWithin is how soon a gateway that loses its power is first missed on a fair link. On a poor one, a cause may so become a guess.
const missedWithin = 4 * time.Second

// Feeder is what is known of the gateways whose ids begin like the absent one's.
type Feeder struct {
	Range skipplus.Range
	// Running were found there just now. With Complete, no other runs.
	Running  []skipplus.ID
	Complete bool
	// Partitioned says that this list was marked so.
	Partitioned bool
	// Known are all that have been there lately, and Silent those of them that have stopped answering.
	Known, Silent, Retired []skipplus.ID
	// Outages are those of the outage list, if it is kept up there.
	Outages []directory.Dark
}

// timing says when another gateway went dark.
type timing uint8

const (
	undated timing = iota
	apart
	withIt
)

// feederLoss returns nil if nothing is known of any other.
func (f *Facts) feederLoss() *directory.FeederLoss {
	feeder, dark := &f.Feeder, f.timings()
	loss := &directory.FeederLoss{Span: directory.Span(feeder.Range), Complete: feeder.Complete}
	for _, id := range slices.Concat(feeder.Running, feeder.Retired, []skipplus.ID{f.ID}) {
		delete(dark, id)
	}
	for id, silent := range f.silentSince() {
		if _, isDark := dark[id]; isDark && silent {
			loss.SilentSince++
		}
	}
	if loss.Running, loss.Dark = len(feeder.Running), len(dark); slices.Contains(feeder.Running, f.ID) {
		loss.Running--
	}
	for _, when := range dark {
		switch when {
		case withIt:
			loss.WithIt++
		case undated:
			loss.Undated++
		case apart:
		}
	}
	if loss.Running+loss.Dark == 0 {
		return nil
	}
	return loss
}

// timings has all that may be dark. The outage list comes first, since one that a witness lost may have returned and gone again.
func (f *Facts) timings() map[skipplus.ID]timing {
	dark, absent := map[skipplus.ID]timing{}, f.Feeder.Silent
	if f.Feeder.Complete {
		absent = slices.Concat(f.Feeder.Known, absent)
	}
	for _, id := range absent {
		dark[id] = undated
	}
	for _, outage := range f.Feeder.Outages {
		if dark[outage.Gateway.ID] = undated; f.Outage != nil {
			dark[outage.Gateway.ID] = compare(outage.Date, f.Outage.Date)
		}
	}
	all := f.signs()
	for _, word := range all.ofRun(all.newest(isWord)).those(isWord) {
		for _, id := range word.from.LostWith {
			if when, isDark := dark[id]; isDark && when == undated {
				dark[id] = withIt
			}
		}
	}
	return dark
}

// lastRunEnd is zero if that is unknown.
func (f *Facts) lastRunEnd() time.Time {
	if word := f.signs().newest(isWord); word != nil && !f.listShowsRunAfter(word.at, directory.NoticeWithin) {
		return word.at
	}
	if f.Outage != nil {
		return f.Outage.Time
	}
	return time.Time{}
}

// silentSince has the others that outlived the gateway's last known run, and then gave no reason. Some may have returned.
// That takes a later word, or else that even the first to miss one did so too late for the same event.
func (f *Facts) silentSince() map[skipplus.ID]bool {
	silent, end := map[skipplus.ID]bool{}, f.lastRunEnd()
	if end.IsZero() {
		return silent
	}
	firstMissed := map[skipplus.ID]time.Duration{}
	noteMissed := func(id skipplus.ID, at time.Time) {
		// An earlier loss may be of an earlier run.
		if first, found := firstMissed[id]; at.Sub(end) > -skew && (!found || at.Sub(end) < first) {
			firstMissed[id] = at.Sub(end)
		}
	}
	for _, told := range f.Testimonies {
		for _, other := range told.Silences {
			silent[other.ID] = silent[other.ID] || told.At.Add(-millis(other.HeardMs)).Sub(end) > skew
			noteMissed(other.ID, told.At.Add(-millis(other.LostMs)))
		}
	}
	for _, outage := range f.Feeder.Outages {
		noteMissed(outage.Gateway.ID, earliest(outage.Date))
	}
	for id, after := range firstMissed {
		silent[id] = silent[id] || after > missedWithin
	}
	for _, outage := range f.Feeder.Outages {
		if outage.Reason != watch.ReasonSilent {
			delete(silent, outage.Gateway.ID)
		}
	}
	return silent
}

// earliest is zero if no bound is known.
func earliest(date directory.Date) time.Time {
	if date.Witnessed {
		return date.Time
	}
	return date.After
}

// compare says what holds for two deaths wherever in their spans they lay.
func compare(a, b directory.Date) timing {
	switch {
	case a.Time.IsZero() || b.Time.IsZero():
	case a.Time.Sub(earliest(b)) <= together && b.Time.Sub(earliest(a)) <= together:
		return withIt
	case earliest(a).Sub(b.Time) > together || earliest(b).Sub(a.Time) > together:
		return apart
	}
	return undated
}
