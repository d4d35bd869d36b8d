package outages

import (
	"cmp"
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

func TestNoStepOfTheClockDoublesHidesOrMisdatesAnOutage(t *testing.T) {
	for _, skew := range []time.Duration{time.Minute, time.Hour, 20 * 365 * day, -time.Minute, -3 * day, -57 * 365 * day} {
		for seed := range uint64(30) {
			c := startCenter(skew)
			began := c.now
			truth := c.playAroundAStep(rand.New(rand.NewPCG(seed, 0)))
			report := c.report(began)
			for _, o := range report.Outages {
				want := truth[o.Gateway.ID]
				if want == nil {
					t.Fatalf("skew %s, seed %d: listed twice: %+v", skew, seed, o)
				}
				delete(truth, o.Gateway.ID)
				length := cmp.Or(want.end, c.now).Sub(want.start)
				// Where nothing tells a step from a pause, a length may be wrong by that step, and is not exact.
				wrongBy := math.Abs(o.Seconds - length.Seconds())
				if o.Exact && wrongBy > 1 {
					t.Fatalf("skew %s, seed %d: it lasted %s, and is exact: %+v", skew, seed, length, o)
				}
				if wrongBy > ledger.MaxStandstill.Seconds() {
					t.Fatalf("skew %s, seed %d: it lasted %s, and is %+v", skew, seed, length, o)
				}
			}
			for id, o := range truth {
				covers := func(g Gap) bool { return !g.From.After(o.start) && !g.To.Before(o.end) }
				if o.end.IsZero() || !slices.ContainsFunc(report.Gaps, covers) {
					t.Fatalf("skew %s, seed %d: %d had %v, and the gaps are %v", skew, seed, id, o, report.Gaps)
				}
			}
		}
	}
}
