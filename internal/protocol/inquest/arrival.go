package inquest

import (
	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/canvass"
	"fernmoor.example/fernmoor/internal/protocol/claims"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// arrivalHedges is how long a joiner looks for obituaries that pass over it. Its own it looks for until it has an answer.
const arrivalHedges = 5

// arrival is a joiner asking about its own id as any other origin would. So it comes upon
// the witnesses that would deny it, and they amend their obituaries and tell their fellows.
type arrival struct {
	inquest
	// answered: its own kin have answered. Until then they are asked again at askAt.
	answered bool
	askAt    base.Time
	copies   uint8
	bequest  [2]wire.Bound
}

func (is *Inquests) place() skipplus.Range { return skipplus.Range{From: is.Self.ID, To: is.Self.ID} }

func (is *Inquests) beginArrival() {
	is.arrival = &arrival{inquest: is.begin(wire.Query{Arrival: true}, arrivalHedges*canvass.Hedge(is.Pacer)), askAt: is.Self.Now}
	// The adjacent neighbors know of the dead nearby, and the farthest of a whole dead district.
	neighbors := is.Table.Neighbors
	for _, side := range base.BothSides {
		if n := is.Table.Adjacent(side); n != nil {
			is.askNeighbor(n.ID)
			if farthest := neighbors[int(side)*(len(neighbors)-1)]; farthest != n {
				is.askNeighbor(farthest.ID)
			}
		}
	}
}

func (is *Inquests) askNeighbor(id skipplus.ID) { is.askOnArrival(id, 0) }

func (is *Inquests) askOnArrival(subject skipplus.ID, copy uint8) {
	is.Router.Launch(&wire.Query{
		Nonce: is.arrival.nonce, Way: wire.ByBits, Subject: subject, Range: is.place(), Copy: copy,
		Canvass: true, Arrival: true, Careful: true, Detour: copy > 3,
	})
}

func (is *Inquests) hearOfArrival(a *arrival, m *wire.Report) {
	self, subject := is.Self.ID, m.Run[0].ID
	a.answered, a.stepAt = a.answered || subject == self, is.Self.Now
	if m.Fate.Gone() {
		bounds := [...]wire.Bound{m.Left, m.Right}
		if side := base.SideOf(subject, self); subject == self {
			a.bequest = bounds
		} else if claims.Passes(subject, bounds[side], self) && a.bequest[side].Kind == wire.BoundNone {
			a.bequest[side], a.bequest[1-side] = bounds[side], wire.BoundAt(subject)
		}
	}
	// The living bar no way to the dead beyond them, so they are only struck off.
	switch {
	case subject == self:
	case m.Fate.Gone() && a.proof.Len() < canvass.MaxClues:
		a.proof.Add(&wire.Report{Fate: m.Fate, Run: m.Run})
	default:
		a.canvass.Drop(subject)
	}
	for _, id := range m.Near {
		if id != self && is.Table.Neighbors.Find(id) == nil {
			a.canvass.Follow(id)
		}
	}
}

func (is *Inquests) advanceArrival() base.Time {
	a, now := is.arrival, is.Self.Now
	if a == nil {
		return base.Never
	}
	hedge := canvass.Hedge(is.Pacer)
	if !a.answered && (a.askAt <= now || a.askAt > now+hedge) {
		for range 2 {
			is.askOnArrival(is.Self.ID, a.copies)
			a.copies++
		}
		a.askAt = now + hedge
	}
	if a.over(now) {
		a.stepAt, a.until = base.Never, now
	} else if a.stepAt <= now {
		a.stepAt = a.canvass.Step(&a.proof, is.place())
	}
	switch {
	case !a.answered:
		return min(a.askAt, a.stepAt)
	case a.stepAt < base.Never:
		return min(a.stepAt, a.until)
	}
	is.arrival = nil
	is.Claims.Clear(a.bequest)
	return base.Never
}
