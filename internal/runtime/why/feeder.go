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

// feederLoss returns nil if nothing is known of any other. It states only what is proved, and counts apart those that may have outlived it.
func (f *Facts) feederLoss() (_ *directory.FeederLoss, mayHaveOutlived int) {
	feeder, dark := &f.Feeder, f.timings()
	loss := &directory.FeederLoss{Span: directory.Span(feeder.Range), Complete: feeder.Complete}
	for _, id := range slices.Concat(feeder.Running, feeder.Retired, []skipplus.ID{f.ID}) {
		delete(dark, id)
	}
	loss.SilentSince, mayHaveOutlived = f.countSilent(dark, f.outlived()), f.countSilent(dark, f.missedLater())
	mayHaveOutlived = max(mayHaveOutlived, loss.SilentSince)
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
		return nil, 0
	}
	return loss, mayHaveOutlived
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
		switch dark[outage.Gateway.ID] = undated; {
		case outage.Reason == watch.ReasonLeft && f.Outage != nil && f.Outage.Reason != watch.ReasonLeft:
			dark[outage.Gateway.ID] = apart
		case f.Outage != nil:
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

// countSilent counts those of some that are dark, and have given no reason.
func (f *Facts) countSilent(dark map[skipplus.ID]timing, some map[skipplus.ID]bool) (count int) {
	for _, outage := range f.Feeder.Outages {
		if outage.Reason != watch.ReasonSilent {
			delete(some, outage.Gateway.ID)
		}
	}
	for id, chosen := range some {
		if _, isDark := dark[id]; isDark && chosen {
			count++
		}
	}
	return count
}

// lastKnownAt is the last time at which the gateway is known to have run, or else its listed death. It is zero if there is neither.
func (f *Facts) lastKnownAt() time.Time {
	if word := f.signs().newest(isWord); word != nil && !f.listShowsRunAfter(word.at, directory.NoticeWithin) {
		return word.at
	}
	if f.Outage != nil {
		return f.Outage.Time
	}
	return time.Time{}
}

// endedBy is a time by which its last known run was over, or zero. A last word gives none unless it is a farewell, since a neighbor may hear it seldom.
func (f *Facts) endedBy() time.Time {
	all := f.signs()
	lastRun := all.ofRun(all.newest(isWord))
	if said := lastRun.newest(isFarewell); said != nil && !f.listShowsRunAfter(said.at, directory.NoticeWithin) {
		return said.at
	}
	if f.Outage == nil || f.Outage.Gateway.NeverSeen || len(lastRun) > 0 && lastRun[0].at.After(f.Outage.Time.Add(skew)) {
		return time.Time{}
	}
	return f.Outage.Time
}

// outlived has the others that are proved to have run after its end.
func (f *Facts) outlived() map[skipplus.ID]bool {
	end := f.endedBy()
	later := f.heardAfter(end)
	for _, outage := range f.Feeder.Outages {
		// The time of a verdict proves nothing: that on a leaf may come an hour late.
		if !end.IsZero() && !outage.Witnessed && outage.After.Sub(end) > skew {
			later[outage.Gateway.ID] = true
		}
	}
	return later
}

// heardAfter has none if the time is zero.
func (f *Facts) heardAfter(at time.Time) map[skipplus.ID]bool {
	heard := map[skipplus.ID]bool{}
	for _, told := range f.Testimonies {
		for _, other := range told.Silences {
			if !at.IsZero() && told.At.Add(-millis(other.HeardMs)).Sub(at) > skew {
				heard[other.ID] = true
			}
		}
	}
	return heard
}

// missedLater has the others that were heard after it, or that even the first to miss them missed too late for the same event.
// That is reason to fear a cut, and no proof of one.
func (f *Facts) missedLater() map[skipplus.ID]bool {
	end := f.lastKnownAt()
	if end.IsZero() {
		return nil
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
			noteMissed(other.ID, told.At.Add(-millis(other.LostMs)))
		}
	}
	for _, outage := range f.Feeder.Outages {
		noteMissed(outage.Gateway.ID, earliest(outage.Date))
	}
	later := f.heardAfter(end)
	for id, after := range firstMissed {
		later[id] = later[id] || after > missedWithin
	}
	return later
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
