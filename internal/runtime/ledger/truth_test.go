package ledger

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/watch"
)

func TestNoDateOrReasonIsFalseAndNothingIsLostWithoutNotice(t *testing.T) {
	t.Parallel()
	seen := map[string]int{}
	// The first seeds once found what the rest do not.
	seeds := []uint64{2148, 4011, 32127}
	for seed := range uint64(300) {
		seeds = append(seeds, seed)
	}
	for _, seed := range seeds {
		w := newWorld(seed)
		for range 300 {
			if err := cmp.Or(w.step(), w.check(seen)); err != nil {
				t.Errorf("seed %d, at %s: %v", seed, w.now.Format(time.TimeOnly), err)
				break
			}
		}
	}
	// A record that claimed nothing would never be false.
	for _, claim := range []string{"at", "between", "before", "first", "power", "gap", "lost", "complete"} {
		if seen[claim] < 1000 {
			t.Errorf("only %d claims of the kind %q were checked", seen[claim], claim)
		}
	}
}

func (w *world) step() error {
	switch w.random.IntN(100) {
	case 0, 1:
		w.restart()
		return w.checkRecall()
	case 2:
		w.pause()
	case 3:
		w.deafen()
	case 4:
		w.toggle(all)
	case 5, 6:
		w.toggle(feederOne)
	case 7:
		w.stepClock()
	case 8:
		w.ledger.Retire(skipplus.Only(fleetIDs[w.random.IntN(len(fleetIDs))]), w.steady())
	case 9:
		w.ledger.Unretire(feederOne)
	case 10, 11, 12, 13, 14, 15:
		if w.skew = 0; w.watches[all] == nil {
			w.toggle(all)
		}
	}
	w.run(true)
	return nil
}

// checkRecall holds a ledger that has just been loaded to what was last saved.
func (w *world) checkRecall() error {
	if !w.ledger.Trust(nil, w.steady()).Lost.IsZero() && w.ledger.lostAt == instantOf(w.steady()) {
		w.saved = nil
		return nil
	}
	now := w.deaths()
	for _, was := range w.saved {
		i := slices.IndexFunc(now, func(d Death) bool { return d.Event.Gateway == was.Event.Gateway })
		if i < 0 || now[i].Reason != was.Reason || now[i].Witnessed != was.Witnessed || now[i].RetiredAt.IsZero() != was.RetiredAt.IsZero() && w.skew == 0 && w.savedRight {
			return fmt.Errorf("lost without notice: %+v", was)
		}
	}
	return nil
}

// fits reports whether a date and a reason are true of an outage. Silent claims no more than that no goodbye was heard.
func (o outage) fits(reason string, date Date) bool {
	if date.Witnessed {
		date.After = date.Time.Add(-lateBy)
	}
	return !o.from.Before(date.After) && !o.from.After(date.Time) && (reason == watch.ReasonSilent || reason == o.reason)
}

// check compares all that the ledger says with the truth, whenever the watcher's clock is right.
func (w *world) check(seen map[string]int) error {
	if w.skew != 0 {
		return nil
	}
	trust := w.ledger.Trust([]skipplus.Range{all}, w.steady())
	deaths := w.deaths()
	for _, d := range deaths {
		if err := w.checkDeath(d, !trust.Since.IsZero()); err != nil {
			return err
		}
		seen[d.Reason]++
		tally(seen, map[string]bool{"at": d.Witnessed, "between": !d.After.IsZero(), "before": !d.Witnessed && d.After.IsZero(), "first": d.First != nil})
	}
	tally(seen, map[string]bool{"gap": len(trust.Gaps) > 0, "lost": !trust.Lost.IsZero(), "complete": trust.Complete()})
	if trust.Since.IsZero() {
		return nil
	}
	for _, id := range fleetIDs {
		l, listed := w.lives[id], slices.ContainsFunc(deaths, func(d Death) bool { return d.Event.Gateway.ID == id })
		if !listed && !l.running() && w.now.Sub(l[len(l)-1].from) > lateBy {
			return fmt.Errorf("%s is dark and not listed", id)
		}
	}
	return w.checkGaps(trust)
}

func tally(seen map[string]int, claims map[string]bool) {
	for claim, made := range claims {
		if made {
			seen[claim]++
		}
	}
}

func (w *world) checkDeath(d Death, live bool) error {
	l := w.lives[d.Event.Gateway.ID]
	// The date is of the outage that went on when the gateway was last checked, and in a live picture of the present one.
	lasts := func(o outage) bool {
		return o.to.IsZero() || !live && (d.Checked.Equal(d.Time) || !o.to.Before(d.Checked.Add(-lateBy)))
	}
	switch {
	case !slices.Contains(fleetIDs, d.Event.Gateway.ID):
		return fmt.Errorf("never existed: %+v", d)
	case !slices.ContainsFunc(l, func(o outage) bool { return o.fits(d.Reason, d.Date) && lasts(o) }):
		return fmt.Errorf("false date or reason: %+v of %+v", d, l)
	case d.First != nil && !slices.ContainsFunc(l, func(o outage) bool { return o.fits(d.First.Reason, d.First.Date) }):
		return fmt.Errorf("false first sighting: %+v of %+v", *d.First, l)
	}
	return nil
}

// checkGaps looks at a few seconds of the past. One that was not watched must be in a gap, or before Since if there is none.
func (w *world) checkGaps(trust Trust) error {
	for range 5 {
		then := w.now.Add(-time.Duration(w.random.IntN(600)) * time.Second)
		inGap := slices.ContainsFunc(trust.Gaps, func(g Gap) bool { return !then.Before(g.From.Add(-lateBy)) && !then.After(g.To) })
		if !w.seen[then] && !inGap && (then.After(trust.Since) || len(trust.Gaps) > 0) {
			return fmt.Errorf("%s was not watched, and is in no gap: %+v", then, trust)
		}
	}
	return nil
}
