package ledger

import (
	"cmp"
	"errors"
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/watch"
)

var (
	firstSeed = flag.Uint64("first-seed", 0, "the first seed of the random plays")
	seedCount = flag.Uint64("seeds", 300, "how many seeds each random play takes")
)

func TestNoDateOrReasonIsFalseAndNothingIsLostWithoutNotice(t *testing.T) {
	t.Parallel()
	// These seeds once found what the rest do not.
	play(t, false, (*world).step, 2148, 4011, 32127)
}

func TestNorAmidCutsStandstillsAndFilesThatFailOrAreSwapped(t *testing.T) {
	t.Parallel()
	play(t, true, (*world).roughStep, 7002732, 7011898, 91002155, 13700865)
}

func TestNorAfterCrashesThatFollowRestores(t *testing.T) {
	t.Parallel()
	play(t, true, (*world).crashingStep, 12700786)
}

func play(t *testing.T, rough bool, step func(*world) error, seeds ...uint64) {
	seen := map[string]int{}
	for i := range *seedCount {
		seeds = append(seeds, *firstSeed+i)
	}
	for _, seed := range seeds {
		w := newWorld(seed)
		w.rough = rough
		for range 300 {
			if err := cmp.Or(step(w), w.check(seen)); err != nil {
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
		return w.restartAndRecall()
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
		_, _ = w.ledger.Retire(skipplus.Only(fleetIDs[w.random.IntN(len(fleetIDs))]), w.steady())
	case 9:
		w.ledger.Unretire(feederOne, w.steady())
	case 10, 11, 12, 13, 14, 15:
		if w.skew = 0; w.watches[all] == nil {
			w.toggle(all)
		}
	}
	w.run(true)
	return nil
}

func (w *world) restartAndRecall() error {
	w.restart()
	return w.checkRecall()
}

// checkRecall holds a ledger that has just been loaded to what was last saved.
func (w *world) checkRecall() error {
	if !w.ledger.Trust(nil, w.steady()).Lost.IsZero() && w.ledger.lostAt == instantOf(w.steady()) {
		w.saved = nil
		return nil
	}
	now := w.deaths()
	// After a step ahead that may have ended a standstill, a witnessed time must become an interval that holds it by both clocks.
	ahead := time.Duration(w.ledger.clock.offsetMs-w.savedClock.offsetMs) * time.Millisecond
	widened := w.boot == w.savedClock.boot && ahead >= minPause && ahead < MaxStandstill
	for _, was := range w.saved {
		of := func(d Death) bool { return d.Event.Gateway.ID == was.Event.Gateway.ID }
		i := slices.IndexFunc(now, of)
		recalls := func(stored []Death) bool {
			j := slices.IndexFunc(stored, of)
			if i < 0 || j < 0 {
				return i == j
			}
			is, was := now[i], stored[j]
			byBothClocks := !is.Witnessed && !is.After.After(was.Time) && !is.Time.Before(was.Time.Add(ahead))
			return is.Event.Gateway == was.Event.Gateway && is.Reason == was.Reason && (is.Witnessed == was.Witnessed || widened && byBothClocks) &&
				(is.RetiredAt.IsZero() == was.RetiredAt.IsZero() || w.skew != 0 || !w.savedRight)
		}
		if !recalls(w.saved) && !slices.ContainsFunc(w.unconfirmed, recalls) {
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
	if w.lateInRoster && trust.Complete() && !slices.ContainsFunc(deaths, func(d Death) bool { return d.Event.Gateway.ID == lateID }) {
		return errors.New("a complete list lacks an id that the roster has learned")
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
	// A first sighting says when the gateway was lost from sight, and a cut does that too.
	cuts := w.hidden[d.Event.Gateway.ID]
	sightings := slices.Concat(l, cuts)
	// So does a record that was last kept before a cut had shown itself.
	unshown := func(cut outage) bool {
		return cut.fits(d.Reason, d.Date) && (d.Checked.Equal(d.Time) || !d.Checked.After(cut.to.Add(NoticeWithin)))
	}
	excused := !live && slices.ContainsFunc(cuts, unshown)
	switch {
	case !slices.Contains(fleetIDs, d.Event.Gateway.ID) && (!w.lateInRoster || d.Event.Gateway.ID != lateID):
		return fmt.Errorf("never existed: %+v", d)
	case !excused && !slices.ContainsFunc(l, func(o outage) bool { return o.fits(d.Reason, d.Date) && lasts(o) }):
		return fmt.Errorf("false date or reason: %s %+v, checked at %s, of %v", d.Event.Gateway.ID, d.History, d.Checked, l[max(len(l)-3, 0):])
	case d.First != nil && !slices.ContainsFunc(sightings, func(o outage) bool { return o.fits(d.First.Reason, d.First.Date) }):
		return fmt.Errorf("false first sighting: %s %+v of %v", d.Event.Gateway.ID, *d.First, l[max(len(l)-5, 0):])
	}
	return nil
}

// checkGaps looks at a few seconds of the past. One that was not watched must be in a gap, or before all that was watched.
func (w *world) checkGaps(trust Trust) error {
	for range 5 {
		then := w.now.Add(-time.Duration(w.random.IntN(600)) * time.Second)
		inGap := slices.ContainsFunc(trust.Gaps, func(g Gap) bool { return !then.Before(g.From.Add(-lateBy)) && !then.After(g.To) })
		if !w.seen[then] && !inGap && (then.After(trust.Since) || len(trust.Gaps) > 0 || w.seen[then.Add(-10*lateBy)] && trust.Lost.IsZero()) {
			return fmt.Errorf("%s was not watched, and is in no gap: %+v", then, trust)
		}
	}
	return nil
}
