package fernmoor

import (
	"cmp"
	"iter"
	"math"
	"time"

	"fernmoor.example/fernmoor/internal/runtime/ledger"
)

// Outage is what the watches of a gateway have seen go dark. It outlives them and, with a data folder, a restart.
type Outage struct {
	// Watched are the ranges that are being watched now.
	Watched []Span `json:"watched"`
	// Since is from when the ranges asked for, or else all of Watched, have been watched without a break.
	// It is zero if they are not vouched for now.
	Since time.Time `json:"since,omitzero"`
	// Gaps are earlier times in which they were not watched, oldest first. The first ends where the record begins. Beyond eight, the oldest are joined.
	Gaps []Gap `json:"gaps,omitempty"`
	// Complete says that Dark is all there is to tell of those ranges: they are vouched for, the fleet's roster has
	// been searched for gateways that were dark before, and neither Partitioned nor Lost is set.
	Complete bool `json:"complete"`
	// Partitioned is as in [Caveats].
	Partitioned bool `json:"partitioned,omitempty"`
	// Lost is when some of what was remembered got lost, if that was in the last day.
	Lost time.Time `json:"lost,omitzero"`
	// Dark is in id order. Of one that was dark before it was watched, only the id is known.
	Dark []Dark `json:"dark"`
	// Next is where the following page starts, if this is one and not the last.
	Next *ID `json:"next,omitempty"`
}

// Span is a [Range] as JSON has it.
type Span struct {
	From ID `json:"from"`
	To   ID `json:"to"`
}

// Dark is a gateway that was down when it was last watched.
//
// After a gap in the watching, it may have returned and gone again unseen. Its date then spans the gap, its reason is "silent", and First has what was seen.
type Dark struct {
	Gateway Member `json:"gateway"`
	Reason  string `json:"reason"`
	Date
	// First is when it was first seen dark, if it has not been watched ever since. That may be an earlier outage.
	First *Sighting `json:"first,omitempty"`
	// Seconds is the age of Time.
	Seconds int `json:"seconds"`
	// Checked is until when its return would have been seen.
	Checked time.Time `json:"checked,omitzero"`
	// RetiredAt comes with one that is retired, unless release 0.3.0 retired it.
	RetiredAt time.Time `json:"retired_at,omitzero"`
}

// Retirements lists the gateways that are dark on purpose.
type Retirements struct {
	// Retired is in id order.
	Retired []Dark `json:"retired"`
	// Next is where the following page starts, if this is one and not the last.
	Next *ID `json:"next,omitempty"`
}

// The parts of a picture.
type (
	// Date says when a gateway went dark: at its field Time if that was Witnessed, and
	// otherwise between After and Time. After is zero if no earlier bound is known.
	Date = ledger.Date
	// Sighting is the Reason and the Date of a death, as it was seen.
	Sighting = ledger.Sighting
	// Gap is a time in which a range was not watched: From, unless that is unknown and zero, To.
	Gap = ledger.Gap
	// Picture is the state of a range: counts, and each feeder's. It is of the present only if its Status is [PictureLive].
	// The OpenAPI document describes each field.
	Picture = ledger.Picture
	// PictureRequest has a Range, and may have a Layout and the Cursor of an earlier picture, to get only the changes.
	PictureRequest = ledger.Request
	// Layout gives the bits in the prefix of a District and of a Feeder. A zero is guessed from the ids.
	Layout = ledger.Layout
)

// The statuses of a picture.
const (
	PictureLive    = ledger.Live
	PictureFilling = ledger.Filling
	PictureStale   = ledger.Stale
)

// Outage returns who is dark in some ranges, or anywhere, and since when. It starts no watch.
func (g *Gateway) Outage(ranges ...Range) Outage { return g.OutagePage(0, math.MaxInt, ranges...) }

// OutagePage is like [Gateway.Outage], with up to limit dark gateways from an id on.
func (g *Gateway) OutagePage(start ID, limit int, ranges ...Range) (outage Outage) {
	g.node().ReadLedger(func(known *ledger.Ledger, now time.Time) {
		outage = emptyOutage(known, ranges, now)
		outage.Dark, outage.Next = pageOfDeaths(known.Deaths(ledger.Dark, start, ranges), limit, known.TimeOfDay(now))
	})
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
			Seconds: max(0, int(now.Sub(cmp.Or(d.Time, now)).Seconds())), Checked: d.Checked, RetiredAt: d.RetiredAt,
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
	outage.Complete = trust.Complete()
	return outage
}

// Picture returns what is known of a range at once, and has the gateway watch it. That goes on with no reader and
// across restarts: for 15 minutes, and ten times as long as the picture was asked for regularly, up to 3 days.
// It fails with [ErrInvalid], or a [*RetryError] if the gateway is at a limit or stopping.
func (g *Gateway) Picture(request PictureRequest) (Picture, error) {
	if err := cmp.Or(checkRange(request.Range), request.Layout.Check()); err != nil {
		return Picture{}, err
	}
	picture, err := g.node().Picture(request)
	return picture, watchError(err)
}

// Retire takes the gateways of a range that this one has as dark out of the outage and pictures of the whole fleet, unless they return.
// It is for those that were removed on purpose, and returns how many they are. The change is logged and saved before it returns, and spreads within seconds.
// A gateway that is stopping changes nothing, and gives a [*RetryError].
func (g *Gateway) Retire(r Range) (int, error) {
	if err := checkRange(r); err != nil {
		return 0, err
	}
	count, err := g.node().Retire(r)
	return count, watchError(err)
}

// Unretire undoes [Gateway.Retire], and returns for how many. They are dark again, with the dates that they had.
func (g *Gateway) Unretire(r Range) (int, error) {
	if err := checkRange(r); err != nil {
		return 0, err
	}
	count, err := g.node().Unretire(r)
	return count, watchError(err)
}

// Retired returns the retired gateways of some ranges, or all, in id order.
func (g *Gateway) Retired(ranges ...Range) []Dark {
	return g.RetiredPage(0, math.MaxInt, ranges...).Retired
}

// RetiredPage is like [Gateway.Retired], with up to limit gateways from an id on.
func (g *Gateway) RetiredPage(start ID, limit int, ranges ...Range) (page Retirements) {
	g.node().ReadLedger(func(known *ledger.Ledger, now time.Time) {
		page.Retired, page.Next = pageOfDeaths(known.Deaths(ledger.Retired, start, ranges), limit, known.TimeOfDay(now))
	})
	return page
}
