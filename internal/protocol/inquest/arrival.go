package inquest

import (
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/canvass"
	"fernmoor.example/fernmoor/internal/protocol/claims"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

const (
	// arrivalHedges is how long a joiner looks for obituaries that pass over it. Its own it looks for until it has an answer.
	arrivalHedges = 5
	// After promptArrivals in vain each lasts twice as long as the one before, since the answers may be on a far slower path.
	promptArrivals, mostDoublings = 3, 8
)

// It asks half as often after each copiesPerPace, or its tries could keep a neighbor with a small budget from ever answering.
const copiesPerPace, maxSlowings = 8, 4

// arrival is a joiner asking about its own id as any other origin would. So it comes upon
// the witnesses that would deny it, and they amend their obituaries and tell their fellows.
type arrival struct {
	inquest
	// answered: its own kin have answered. Until then they are asked again at askAt, and after that late word is awaited until then.
	answered bool
	askAt    base.Time
	copies   uint8
	// across are the adjacent neighbors as it began.
	across    [2]wire.Bound
	strangers []stranger
}

// stranger is a gateway heard of between a joiner and its adjacent neighbor. It may hold a claim over the joiner that is in no obituary yet.
type stranger struct {
	id skipplus.ID
	// reported: somebody has answered about it. unknown: it has no witness. covers: such a claim has been reported.
	reported, unknown, covers bool
}

func (a *arrival) stranger(id skipplus.ID) *stranger {
	if i := slices.IndexFunc(a.strangers, func(s stranger) bool { return s.id == id }); i >= 0 {
		return &a.strangers[i]
	}
	return nil
}

// reportedIn reports whether there has been word of any stranger in a range. A grant is no reason to leave them all unasked: it amends no obituary.
func (a *arrival) reportedIn(r skipplus.Range) bool {
	return slices.ContainsFunc(a.strangers, func(s stranger) bool { return s.reported && r.Contains(s.id) })
}

func (is *Inquests) place() skipplus.Range { return skipplus.Range{From: is.Self.ID, To: is.Self.ID} }

func (is *Inquests) doublings() int {
	return min(max(int(is.vainArrivals)-promptArrivals, 0), mostDoublings)
}

func (is *Inquests) beginArrival() {
	lasts := arrivalHedges * canvass.Hedge(is.Pacer) << is.doublings()
	is.arrival = &arrival{inquest: is.begin(wire.Query{Arrival: true}, lasts), askAt: is.Self.Now}
	is.hearOfBetween(is.Witness.Near(is.place())...)
	// The adjacent neighbors know of the dead nearby, and the farthest of a whole dead district.
	neighbors := is.Table.Neighbors
	for _, side := range base.BothSides {
		is.arrival.across[side] = is.Claims.Across(side)
		if n := is.Table.Adjacent(side); n != nil {
			is.arrival.canvass.Follow(n.ID)
			is.hearOfBounds(is.Witness.Suspicion(n))
			if farthest := neighbors[int(side)*(len(neighbors)-1)]; farthest != n {
				is.askOnArrival(farthest.ID, 0)
			}
		}
	}
}

// liesBetween reports whether a gateway lies short of the adjacent neighbor.
func (is *Inquests) liesBetween(id skipplus.ID) bool {
	n := is.Table.Adjacent(base.SideOf(is.Self.ID, id))
	return id != is.Self.ID && (n == nil || skipplus.Between(is.Self.ID, id, n.ID))
}

// mayCover reports whether a stranger must be waited for. With a grant from its side, that takes a report of its claim.
func (is *Inquests) mayCover(s *stranger) bool {
	return !s.unknown && is.liesBetween(s.id) && (s.covers || !is.Claims.Granted(base.SideOf(is.Self.ID, s.id)))
}

func (is *Inquests) hearOfBetween(ids ...skipplus.ID) {
	for _, id := range ids {
		if a := is.arrival; is.liesBetween(id) && len(a.strangers) < canvass.MaxClues && a.stranger(id) == nil {
			a.strangers = append(a.strangers, stranger{id: id})
			a.canvass.Follow(id)
		}
	}
}

// awaits notes what a report says of a stranger, and reports whether it is to be asked about until it is a neighbor or has its verdict.
func (is *Inquests) awaits(m *wire.Report) bool {
	id := m.Run[0].ID
	is.hearOfBetween(id)
	s := is.arrival.stranger(id)
	if s == nil {
		return false
	}
	s.reported, s.unknown = true, m.Fate == wire.Unknown && !s.covers
	s.covers = s.covers || claims.Passes(id, [...]wire.Bound{m.Left, m.Right}[base.SideOf(id, is.Self.ID)], is.Self.ID)
	return is.mayCover(s)
}

func (is *Inquests) hearOfBounds(m wire.Report) {
	for _, bound := range [...]wire.Bound{m.Left, m.Right} {
		if bound.Kind == wire.BoundGateway {
			is.hearOfBetween(bound.ID)
		}
	}
}

// mayBeCovered reports whether the nearest gateway heard of on a side is neither a neighbor nor known to be gone.
func (is *Inquests) mayBeCovered(a *arrival, side base.Side) bool {
	return slices.ContainsFunc(a.strangers, func(s stranger) bool {
		nearer := skipplus.Range{From: min(s.id, is.Self.ID), To: max(s.id, is.Self.ID)}
		return base.SideOf(is.Self.ID, s.id) == side && len(a.proof.Within(nearer)) == 0 && (is.mayCover(&s) || is.liesBetween(s.id) && !a.reportedIn(nearer))
	})
}

func (is *Inquests) askOnArrival(subject skipplus.ID, number uint8) {
	is.Router.Launch(&wire.Query{
		Nonce: is.arrival.nonce, Way: wire.ByBits, Subject: subject, Range: is.place(), Copy: number,
		Canvass: true, Arrival: true, Careful: true, Detour: number > 3,
	})
}

// inherit fills in the claims that a joiner lacks, from its own obituary or one whose claim reaches it.
func (is *Inquests) inherit(m *wire.Report) {
	self, subject, bounds := is.Self.ID, m.Run[0].ID, [...]wire.Bound{m.Left, m.Right}
	switch side := base.SideOf(subject, self); {
	case subject == self:
	case m.Fate.Gone() && (claims.Passes(subject, bounds[side], self) || bounds[side] == wire.BoundAt(self)):
		bounds[1-side] = wire.BoundAt(subject)
	default:
		return
	}
	for _, side := range base.BothSides {
		if is.Claims.Bound(side).Kind == wire.BoundNone {
			is.Claims.Extend(side, bounds[side])
		}
	}
}

func (is *Inquests) hearOfArrival(a *arrival, m *wire.Report) {
	self, subject := is.Self.ID, m.Run[0].ID
	if a.stepAt = is.Self.Now; subject == self && m.Fate != wire.Unknown {
		a.answered, a.askAt = true, is.Self.Now
	} else if subject == self && !a.answered {
		// The best kin may have just started too. It has passed the query on to others, who may hold an obituary.
		a.answered, a.askAt = true, is.Self.Now+canvass.Hedge(is.Pacer)/2
	}
	is.inherit(m)
	// The living bar no way to the dead beyond them, so they are only struck off.
	switch {
	case subject == self:
	case m.Fate.Gone() && a.proof.Len() < canvass.MaxClues:
		if a.proof.Add(&wire.Report{Fate: m.Fate, Run: m.Run}); is.liesBetween(subject) {
			is.Claims.HeardGone(subject)
		}
	case !is.awaits(m):
		a.canvass.Drop(subject)
	}
	is.hearOfBounds(*m)
	is.hearOfBetween(m.Near...)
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
	hedge := canvass.Hedge(is.Pacer) << min(a.copies/copiesPerPace, maxSlowings)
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
	case !a.answered, now < a.askAt && a.askAt <= now+hedge:
		return min(a.askAt, a.stepAt)
	case a.stepAt < base.Never:
		return min(a.stepAt, a.until)
	}
	covered := [2]bool{is.mayBeCovered(a, base.Left), is.mayBeCovered(a, base.Right)}
	for _, side := range base.BothSides {
		if !covered[side] {
			is.Claims.Searched(side, a.across[side])
		}
	}
	switch {
	case covered == [2]bool{}:
		is.vainArrivals = 0
	case is.doublings() > 0 && !a.over(now):
		return a.until
	default:
		is.vainArrivals = min(is.vainArrivals, promptArrivals+mostDoublings) + 1
	}
	is.arrival = nil
	is.Self.RepairSoon()
	return base.Never
}
