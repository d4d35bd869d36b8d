package fernmoor

import (
	"cmp"
	"errors"
	"iter"
	"math"
	"time"

	"fernmoor.example/fernmoor/directory"
	"fernmoor.example/fernmoor/internal/runtime/ledger"
	"fernmoor.example/fernmoor/internal/runtime/node"
	"fernmoor.example/fernmoor/internal/runtime/recorder"
)

// Outage returns who is dark in some ranges, or anywhere, and since when. It starts no watch.
// With no ranges, it is not complete while it has a gateway that is no longer watched.
func (g *Gateway) Outage(ranges ...Range) Outage { return g.OutagePage(0, math.MaxInt, ranges...) }

// OutagePage is like [Gateway.Outage], with up to limit dark gateways from an id on.
func (g *Gateway) OutagePage(start ID, limit int, ranges ...Range) (outage Outage) {
	g.node().ReadLedger(func(known *ledger.Ledger, now time.Time) {
		outage = emptyOutage(known, ranges, now)
		outage.Dark, outage.Next = pageOfDeaths(known.Deaths(ledger.Dark, start, ranges), limit, known.TimeOfDay(now))
	})
	// With no watch, the record cannot know.
	outage.Partitioned = outage.Partitioned || outage.Since.IsZero() && g.node().CutOff()
	return outage
}

func pageOfDeaths(deaths iter.Seq[ledger.Death], limit int, now time.Time) (page []Dark, next *ID) {
	page = []Dark{}
	for d := range deaths {
		if len(page) >= limit {
			return page, new(d.Event.Gateway.ID)
		}
		page = append(page, Dark{
			Gateway: memberOf(d.Event), Reason: d.Reason, Date: d.Date, First: d.First,
			Seconds: max(0, int(now.Sub(cmp.Or(d.Time, now)).Seconds())), Checked: d.Checked,
			RetiredAt: d.RetiredAt, UnretiredAt: d.UnretiredAt, OrderUnknown: d.Unordered,
			Outage: d.Outage.Of(d.Event.Gateway.ID),
		})
	}
	return page, nil
}

func emptyOutage(known *ledger.Ledger, ranges []Range, now time.Time) Outage {
	outage, asked := Outage{Watched: []Span{}}, ranges
	for _, r := range known.Watched() {
		if outage.Watched = append(outage.Watched, Span(r)); len(ranges) == 0 {
			asked = append(asked, r)
		}
	}
	trust := known.Trust(asked, now)
	outage.Since, outage.Gaps, outage.Partitioned, outage.Lost = trust.Since, trust.Gaps, trust.Partitioned, trust.Lost
	outage.Filling = !trust.Since.IsZero() && !trust.Searched
	outage.Complete = trust.Complete() && (len(ranges) > 0 || !known.HasUnwatchedDark())
	return outage
}

// Picture returns what is known of a range at once, and has the gateway watch it. That goes on with no reader and
// across restarts: for 15 minutes, and ten times as long as the picture was asked for regularly, up to 3 days.
// It fails with [ErrInvalid], or a [*RetryError] if the gateway is at a limit or stopping.
func (g *Gateway) Picture(request PictureRequest) (Picture, error) {
	if err := cmp.Or(directory.CheckRange(request.Range), request.Layout.Check()); err != nil {
		return Picture{}, err
	}
	picture, err := g.node().Picture(request)
	return picture, watchError(err)
}

// Retire takes the gateways of a range that this one has as dark out of the outage and pictures of the whole fleet, unless they return.
// It is for those that were removed on purpose, and returns how many they are.
// It returns nil once the change is on this gateway's disk and on another machine's, or at once if the whole fleet runs in one agent.
// If no other machine confirms it, as when this one is cut off alone, it gives the count and a [*RetryError] with Taken set. Call it again to confirm it.
// With any other retry nothing has changed: the gateway is stopping, has never had the fleet's retirements, or cannot tell within 5 s who is dark there now.
func (g *Gateway) Retire(r Range) (int, error) { return g.RetireUnless(r, nil) }

// RetireUnless is [Gateway.Retire] for a caller that may give up meanwhile. If abandoned is true just before the change, it makes none, and gives a [*RetryError].
func (g *Gateway) RetireUnless(r Range, abandoned func() bool) (int, error) {
	return decide(g.node().RetireUnless, r, abandoned)
}

// Unretire undoes [Gateway.Retire], and returns for how many. They are dark again, with the dates that they had.
// A gateway that knows of none there, and has yet to fetch the fleet's retirements, returns a [*RetryError].
func (g *Gateway) Unretire(r Range) (int, error) { return g.UnretireUnless(r, nil) }

// UnretireUnless is like [Gateway.RetireUnless].
func (g *Gateway) UnretireUnless(r Range, abandoned func() bool) (int, error) {
	return decide(g.node().UnretireUnless, r, abandoned)
}

func decide(change func(Range, func() bool) (int, error), r Range, abandoned func() bool) (int, error) {
	if err := directory.CheckRange(r); err != nil {
		return 0, err
	}
	count, err := change(r, abandoned)
	_, taken := errors.AsType[*recorder.UnconfirmedError](err)
	switch {
	case taken, errors.Is(err, recorder.ErrUnwatched), errors.Is(err, recorder.ErrUnfetched), errors.Is(err, node.ErrAbandoned):
		return count, &RetryError{Reason: err.Error(), After: retryAfter, Taken: taken}
	case err != nil && count == 0:
		retry, is := errors.AsType[*RetryError](watchError(err))
		if is {
			retry.Reason = "nothing is changed: " + retry.Reason
			return 0, retry
		}
	}
	return count, err
}

// Retired returns the retired gateways of some ranges, or all, in id order.
func (g *Gateway) Retired(ranges ...Range) []Dark {
	return g.RetiredPage(0, math.MaxInt, ranges...).Retired
}

// RetiredPage is like [Gateway.Retired], with up to limit gateways from an id on.
func (g *Gateway) RetiredPage(start ID, limit int, ranges ...Range) (page Retirements) {
	page.Unfetched = !g.node().AwaitRetirements()
	g.node().ReadLedger(func(known *ledger.Ledger, now time.Time) {
		page.Retired, page.Next = pageOfDeaths(known.Deaths(ledger.Retired, start, ranges), limit, known.TimeOfDay(now))
	})
	return page
}
