// Package inquest runs the canvasses that a gateway makes for its own claims:
// it takes over those of the dead beside it, and on joining has the obituaries that cover it amended.
package inquest

import (
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/canvass"
	"fernmoor.example/fernmoor/internal/protocol/claims"
	"fernmoor.example/fernmoor/internal/protocol/contact"
	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/pacer"
	"fernmoor.example/fernmoor/internal/protocol/proof"
	"fernmoor.example/fernmoor/internal/protocol/wire"
	"fernmoor.example/fernmoor/internal/protocol/witness"
)

// longestInquest is more than any inquest is given.
const longestInquest = time.Minute

// Parts are the layers that inquests work with.
type Parts struct {
	Self     *base.Self
	Pacer    *pacer.Pacer
	Table    *overlay.Table
	Contacts *contact.Contacts
	Claims   *claims.Claims
	Witness  *witness.Witness
	Router   canvass.Launcher
}

// Inquests are the canvasses under way: at most one to each side, and the arrival.
type Inquests struct {
	Parts
	estates [2]*estate
	// restUntil is when an estate may next be looked into on each side.
	restUntil [2]base.Time
	arrival   *arrival
	// vainArrivals counts those in a row that left a side uncleared.
	vainArrivals uint8
}

// New returns a set of inquests with none under way.
func New(parts Parts) Inquests {
	return Inquests{Parts: parts, restUntil: [2]base.Time{base.LongAgo, base.LongAgo}}
}

// inquest is what the two kinds have in common.
type inquest struct {
	nonce   uint64
	proof   proof.Proof
	canvass *canvass.Canvass
	// stepAt is when it next has work, and until when it is given up.
	stepAt, until base.Time
}

func (is *Inquests) begin(model wire.Query, lasts base.Time) inquest {
	model.Nonce = is.Self.SearchNonce()
	in := inquest{
		nonce: model.Nonce, canvass: canvass.New(is.Self, is.Pacer, is.Router, model, canvass.MaxClues),
		stepAt: is.Self.Now, until: is.Self.Now + min(lasts, longestInquest),
	}
	in.canvass.LeastRoom = 1 // the crowd that fills its queue is waiting for this very inquest
	return in
}

func (in *inquest) over(now base.Time) bool { return in.until <= now || in.until > now+longestInquest }

// Awaits reports whether an inquest with this nonce is under way.
func (is *Inquests) Awaits(nonce uint64) bool {
	return is.arrival != nil && is.arrival.nonce == nonce || is.estateFor(nonce) != nil
}

// OnReport takes in a report, if it is for one of the inquests.
func (is *Inquests) OnReport(m *wire.Report) {
	if a := is.arrival; a != nil && a.nonce == m.Nonce {
		is.hearOfArrival(a, m)
	} else if e := is.estateFor(m.Nonce); e != nil {
		is.hearOfEstate(e, m)
	}
}

// Review starts the inquests that the claims call for.
func (is *Inquests) Review() {
	for _, side := range base.BothSides {
		is.reviewEstate(side)
	}
	if is.arrival == nil && is.Claims.AwaitsClearance() {
		is.beginArrival()
	}
}

// Advance goes on with the inquests that are due, and returns when the next is.
func (is *Inquests) Advance() base.Time {
	return min(is.advanceEstate(base.Left), is.advanceEstate(base.Right), is.advanceArrival())
}

// Due reports whether an inquest has work now.
func (is *Inquests) Due() bool {
	for _, e := range is.estates {
		if e != nil && e.stepAt <= is.Self.Now {
			return true
		}
	}
	return is.arrival != nil && is.arrival.stepAt <= is.Self.Now
}

// Forget drops all inquests, when what they have heard may be stale.
func (is *Inquests) Forget() { is.estates, is.arrival = [2]*estate{}, nil }

// Scramble sets all state to junk.
func (is *Inquests) Scramble(s base.Scrambler) {
	junk := func() inquest {
		in := is.begin(wire.Query{}, 0)
		in.canvass.Follow(s.Pointer().ID)
		in.proof.Add(&wire.Report{Fate: wire.Fate(s.IntN(5)), Run: []wire.Pointer{s.Pointer()}, Left: s.Bound(), Right: s.Bound()})
		in.stepAt, in.until = s.Time(), s.Time()
		return in
	}
	for _, side := range base.BothSides {
		is.estates[side], is.restUntil[side] = &estate{inquest: junk(), side: side, want: s.Range()}, s.Time()
	}
	is.arrival = &arrival{inquest: junk(), answered: s.Flag(), askAt: s.Time(), copies: uint8(s.Uint32()), across: [2]wire.Bound{s.Bound(), s.Bound()}}
	is.vainArrivals = uint8(s.Uint32())
	is.arrival.strangers = []stranger{{s.Pointer().ID, s.Flag(), s.Flag(), s.Flag()}}
}
