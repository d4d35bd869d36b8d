package fernmoor

import (
	"cmp"
	"math"
	"slices"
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
type Dark struct {
	Gateway Member `json:"gateway"`
	Reason  string `json:"reason"`
	Date
	// Seconds is the age of Time.
	Seconds int `json:"seconds"`
	// Checked is until when its return would have been seen.
	Checked time.Time `json:"checked,omitzero"`
}

// The parts of a picture.
type (
	// Date says when a gateway went dark: at its field Time if that was Witnessed, and
	// otherwise between After and Time. After is zero if it was dark before it was watched.
	Date = ledger.Date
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
	g.node().ReadLedger(func(known *ledger.Ledger) {
		now := time.Now()
		outage = emptyOutage(known, ranges, now)
		for d := range known.Deaths(start) {
			switch {
			case len(ranges) > 0 && !slices.ContainsFunc(ranges, func(r Range) bool { return r.Contains(d.Gateway.ID) }):
			case len(outage.Dark) >= limit:
				outage.Next = new(d.Gateway.ID)
				return
			default:
				seconds := max(0, int(now.Sub(d.Time).Seconds()))
				outage.Dark = append(outage.Dark, Dark{memberOf(d.Event), d.Reason, d.Date, seconds, d.Checked})
			}
		}
	})
	return outage
}

func emptyOutage(known *ledger.Ledger, ranges []Range, now time.Time) Outage {
	outage, asked := Outage{Watched: []Span{}, Dark: []Dark{}}, ranges
	for _, r := range known.Watched() {
		if outage.Watched = append(outage.Watched, Span(r)); len(ranges) == 0 {
			asked = append(asked, r)
		}
	}
	trust := known.Trust(asked, now)
	outage.Since, outage.Partitioned, outage.Lost = trust.Since, trust.Partitioned, trust.Lost
	outage.Complete = !trust.Since.IsZero() && trust.Searched && !trust.Partitioned && trust.Lost.IsZero()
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

// Retire takes the dark gateways of a range out of this gateway's outage and pictures, unless
// they return. It is for those that were removed on purpose, and returns how many they are.
func (g *Gateway) Retire(r Range) (int, error) {
	if err := checkRange(r); err != nil {
		return 0, err
	}
	return g.node().Retire(r), nil
}
