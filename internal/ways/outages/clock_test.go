package outages

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/internal/protocol/watch"
	"fernmoor.example/fernmoor/internal/protocol/wire"
	"fernmoor.example/fernmoor/internal/runtime/ledger"
)

const day = 24 * time.Hour

// center is a ledger whose clock is wrong by a skew. Now is the true time.
type center struct {
	*ledger.Ledger
	watch *ledger.Watch
	now   time.Time
	skew  time.Duration
}

func startCenter(skew time.Duration) *center {
	c := &center{Ledger: ledger.New(), now: time.Date(2027, 1, 8, 0, 0, 0, 0, time.UTC), skew: skew}
	everyID := []fernmoor.Range{fernmoor.Prefix(0, 0)}
	c.SetClock(1, c.now, c.now.Add(skew))
	c.Chronicle(everyID)
	c.watch = c.Open(everyID)
	c.watch.Note(watch.Event{Kind: watch.Synced}, c.now)
	return c
}

func (c *center) run(seconds int) {
	for range seconds {
		c.now = c.now.Add(time.Second)
		c.SetClock(1, c.now, c.now.Add(c.skew))
		c.Tick(c.now)
	}
}

func (c *center) tell(kind watch.Kind, id fernmoor.ID, run uint32) {
	c.watch.Note(watch.Event{Kind: kind, Gateway: wire.Pointer{ID: id}, Run: run, Reason: watch.ReasonPower}, c.now)
}

func (c *center) report(since time.Time) *Report {
	entries, _ := c.TakeEntries(ledger.Told{}, false, c.now)
	var r *Report
	for _, entry := range entries {
		e := fernmoor.StoredEvent{
			Kind: fernmoor.EventKind(entry.Kind), Noted: entry.Noted, Date: entry.Date, Restated: entry.Restated,
			RetiredAt: entry.RetiredAt, Reason: entry.Reason, Ranges: []fernmoor.Span{fernmoor.Span(entry.IDs)},
		}
		e.Gateway.ID, e.Gateway.Boot = entry.IDs.From, entry.Run
		if r == nil {
			r = NewReport(e)
		}
		r.Add(e)
	}
	r.Finish(fernmoor.StoredEvent{Noted: c.now, Complete: true}, since)
	return r
}

// trueOutage has no end while it lasts.
type trueOutage struct{ start, end time.Time }

// playAroundAStep gives each gateway one outage, which may end with a return or a retirement. The clock is set right at some moment.
func (c *center) playAroundAStep(random *rand.Rand) map[fernmoor.ID]*trueOutage {
	const gateways, turns = 6, 12
	truth, stepAt := map[fernmoor.ID]*trueOutage{}, random.IntN(turns)
	for id := range fernmoor.ID(gateways) {
		c.tell(watch.Up, id, 1)
	}
	for turn := range turns {
		if turn == stepAt {
			c.skew = 0
		}
		c.run(40 + random.IntN(60))
		id := fernmoor.ID(random.IntN(gateways))
		switch o := truth[id]; {
		case o == nil:
			c.tell(watch.Down, id, 1)
			truth[id] = &trueOutage{start: c.now}
		case !o.end.IsZero():
		case random.IntN(2) == 0:
			c.tell(watch.Up, id, 2)
			o.end = c.now
		default:
			_, _ = c.Retire(fernmoor.Prefix(id, 64), c.now) // The report shows a failure.
			o.end = c.now
		}
	}
	return truth
}

// judge returns the first fault of a report.
func (c *center) judge(report *Report, truth map[fernmoor.ID]*trueOutage) error {
	for _, o := range report.Outages {
		want := truth[o.Gateway.ID]
		if want == nil {
			return fmt.Errorf("listed twice: %+v", o)
		}
		delete(truth, o.Gateway.ID)
		// A length that is not exact may be wrong by a step that a pause could explain.
		allowed, length := ledger.MaxStandstill, cmp.Or(want.end, c.now).Sub(want.start)
		if o.Exact {
			allowed = time.Second
		}
		if math.Abs(o.Seconds-length.Seconds()) > allowed.Seconds() {
			return fmt.Errorf("it lasted %s, and is %+v", length, o)
		}
	}
	for id, o := range truth {
		covers := func(g Gap) bool { return !g.From.After(o.start) && !g.To.Before(o.end) }
		if o.end.IsZero() || !slices.ContainsFunc(report.Gaps, covers) {
			return fmt.Errorf("%d had %v, and the gaps are %v", id, o, report.Gaps)
		}
	}
	return nil
}

func TestNoStepOfTheClockDoublesHidesOrMisdatesAnOutage(t *testing.T) {
	for _, skew := range []time.Duration{time.Minute, time.Hour, 20 * 365 * day, -time.Minute, -3 * day, -57 * 365 * day} {
		for seed := range uint64(30) {
			c := startCenter(skew)
			began := c.now
			truth := c.playAroundAStep(rand.New(rand.NewPCG(seed, 0)))
			if err := c.judge(c.report(began), truth); err != nil {
				t.Fatalf("skew %s, seed %d: %v", skew, seed, err)
			}
		}
	}
}
