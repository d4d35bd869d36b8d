package inquest

import (
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/canvass"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

const (
	// maxEstate is the most dead in a row that a flank looks into. A wider gap waits for the hold-down.
	maxEstate = 192
	// An estate is given estateSilences to be proved, and after a failure is left for as long.
	estateSilences = 2
)

// estate is the canvass into the gateways that have died on one side. With a verdict on each and their
// claims unbroken up to a living gateway, the claim on that side can pass over them with no hold-down.
type estate struct {
	inquest
	side base.Side
	// want runs from this gateway to the nearest that is known to live.
	want skipplus.Range
}

func (is *Inquests) estateFor(nonce uint64) *estate {
	if i := slices.IndexFunc(is.estates[:], func(e *estate) bool { return e != nil && e.nonce == nonce }); i >= 0 {
		return is.estates[i]
	}
	return nil
}

func (is *Inquests) estateLasts() base.Time {
	return estateSilences*base.MinSilence + 2*canvass.Hedge(is.Pacer)
}

func (is *Inquests) reviewEstate(side base.Side) {
	now, bound := is.Self.Now, is.Claims.Bound(side)
	if bound.Kind != wire.BoundGateway || is.Claims.Vouches(side) {
		is.estates[side], is.restUntil[side] = nil, base.LongAgo
		return
	}
	if e := is.estates[side]; e != nil {
		is.aim(e)
		return
	}
	if rest := is.restUntil[side]; now < rest && rest <= now+longestInquest {
		is.Self.RepairBy(rest)
		return
	}
	e := &estate{inquest: is.begin(wire.Query{}, is.estateLasts()), side: side, want: skipplus.Range{To: skipplus.MaxID}}
	e.endAt(1-side, is.Self.ID)
	is.aim(e)
	e.proof.Add(&wire.Report{Run: []wire.Pointer{{ID: is.Self.ID}}, Left: is.Claims.Bound(base.Left), Right: is.Claims.Bound(base.Right)})
	e.canvass.Leftward = side == base.Left
	e.canvass.Follow(append(is.Witness.Near(e.want), bound.ID)...)
	is.estates[side] = e
}

// aim ends an estate at the nearest neighbor that is not doubted, until the far end has spoken for itself.
func (is *Inquests) aim(e *estate) {
	end := [...]skipplus.ID{base.Left: 0, base.Right: skipplus.MaxID}[e.side]
	for n := range is.Table.Neighbors.Outward(is.Self.ID, e.side) {
		if !n.Doubted() {
			end = n.ID
			break
		}
	}
	if old := e.farEnd(); end != old && !e.proof.Lives(old) {
		e.endAt(e.side, end)
		e.canvass.Follow(is.Witness.Near(e.want)...)
		e.stepAt = is.Self.Now
	}
}

func (e *estate) endAt(side base.Side, id skipplus.ID) {
	if side == base.Left {
		e.want.From = id
	} else {
		e.want.To = id
	}
}

func (e *estate) farEnd() skipplus.ID { return [...]skipplus.ID{e.want.From, e.want.To}[e.side] }

func (e *estate) farBound() wire.Bound {
	if end := e.farEnd(); e.proof.Heard(end) || end != 0 && end != skipplus.MaxID {
		return wire.BoundAt(end)
	}
	return wire.Bound{Kind: wire.BoundEnd}
}

func (is *Inquests) hearOfEstate(e *estate, m *wire.Report) {
	if e.proof.Len() > canvass.MaxClues {
		return
	}
	if e.proof.Add(m); m.Fate == wire.Alive && e.want.Contains(m.Run[0].ID) && m.Run[0].ID != is.Self.ID {
		e.endAt(e.side, m.Run[0].ID)
		if is.Table.Rule().Wants(m.Run[0].ID, is.Self.BitsOf(m.Run[0].ID)) {
			is.Contacts.Introduce(m.Run[:1])
		}
	}
	e.canvass.Learn(m)
	e.stepAt = is.Self.Now
}

func (is *Inquests) advanceEstate(side base.Side) base.Time {
	e, now := is.estates[side], is.Self.Now
	switch {
	case e == nil:
		return base.Never
	case e.over(now) || e.canvass.Inside(e.want) > maxEstate:
		is.estates[side], is.restUntil[side] = nil, now+is.estateLasts()
		is.Self.RepairSoon()
		return base.Never
	case e.stepAt > now:
		return min(e.stepAt, e.until)
	}
	if part, some := e.proof.Proved(e.want); some && part == e.want {
		// If the far end has died as well, the next inquest starts from there.
		is.estates[side], is.restUntil[side] = nil, now+is.Self.Round
		before := is.Claims.Bound(side)
		if is.Claims.Extend(side, e.farBound()); is.Claims.Bound(side) == before {
			is.restUntil[side] = now + is.estateLasts() // a neighbor in the way has yet to have its verdict here
		}
		is.Self.RepairSoon()
		return base.Never
	}
	e.stepAt = e.canvass.Step(&e.proof, e.want)
	return min(e.stepAt, e.until)
}
