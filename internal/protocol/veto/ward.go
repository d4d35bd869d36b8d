package veto

import (
	"cmp"
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/pacer"
	"fernmoor.example/fernmoor/internal/protocol/peer"
	"fernmoor.example/fernmoor/internal/protocol/safety"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// ward is a gateway to which this one may be the only way. Its veto waits in no queue, where on a full link it would lapse.
// And a rare turn's budget is often spent before that one's word is read, so the veto is kept, and goes first in the next.
type ward struct {
	id skipplus.ID
	// Its veto is to last from since to until, and the last that was lodged did to lodgedUntil.
	since, until, lodgedUntil base.Time
	// heard: it has spoken since it was accused. Otherwise the veto only covers the turn that will show whether it does.
	heard bool
}

// hurriesMaydays reports whether they would otherwise be passed on too late. A small budget is all needed for testimony.
func (v *Maydays) hurriesMaydays() bool {
	return v.Self.Lagging() || v.swamped() && v.Self.Budget >= base.DefaultBudget && v.Self.Round <= base.DefaultRound
}

// awaitTurn follows the first accusation of a neighbor. Its echo will not be read before the next turn, which may follow the verdict.
// The accusers cannot know that, since a gateway that idles sees little of its own lag.
func (v *Maydays) awaitTurn(id, by skipplus.ID) {
	n, accuser := v.Table.Neighbors.Find(id), v.Table.Neighbors.Find(by)
	if v.Self.Lag < peer.NotableLag || v.joinsOnFullCore() || v.joining(n) || n.Lagging() || n.Doubted() || accuser != nil && accuser.Lagging() {
		return
	}
	v.protect(id, safety.NextTurn(v.Self.Lag), false)
}

// awaited reports whether this is the turn that awaitTurn was for. What was read in the same one may date from before a death.
func (v *Maydays) awaited(id skipplus.ID) bool {
	return slices.ContainsFunc(v.wards, func(w ward) bool { return w.id == id && !w.heard && v.Self.Now-w.since >= base.LongPause })
}

// vouchFor lodges a veto for a gateway that has just been heard. Its next word waits for a turn, and its next veto may for another.
func (v *Maydays) vouchFor(id skipplus.ID) { v.protect(id, safety.VetoLasts+v.Self.Lag, true) }

// protect makes a gateway a ward for a period. One that was heard takes the place of one that was not.
func (v *Maydays) protect(id skipplus.ID, period base.Time, heard bool) {
	i := slices.IndexFunc(v.wards, func(w ward) bool { return w.id == id })
	if i < 0 {
		maxWards := max(min(v.Self.Budget, base.DefaultBudget)/budgetPart/closerKin, 1)
		if heard && len(v.wards) >= maxWards {
			v.wards = slices.DeleteFunc(v.wards, func(w ward) bool { return !w.heard })
		}
		if len(v.wards) >= maxWards {
			return
		}
		i, v.wards = len(v.wards), append(v.wards, ward{id: id, since: v.Self.Now, until: base.LongAgo, lodgedUntil: base.LongAgo})
	}
	w := &v.wards[i]
	w.until, w.heard = max(w.until, v.Self.Now+period), w.heard || heard
	v.LodgeForWards()
}

// LodgeForWards sends the vetoes that are owed to them, before anything else can spend the turn.
func (v *Maydays) LodgeForWards() {
	now := v.Self.Now
	v.wards = slices.DeleteFunc(v.wards, func(w ward) bool { return w.until <= now || max(w.until, w.lodgedUntil) > now+safety.LongestVeto })
	for i := range v.wards {
		w := &v.wards[i]
		if w.until < w.lodgedUntil+safety.VetoEvery/2 {
			continue
		}
		for _, n := range v.lodgersFor(w.id) {
			share := pacer.Echoes
			if !v.Pacer.Admits(share) {
				share = pacer.Lookups // a turn that began with its timers has no repair left
			}
			if !v.Pacer.MaySend(now, share) {
				return
			}
			v.Port.Begin()
			v.Port.Via(n.Address)
			v.Port.Put(&wire.Veto{Lasts: wire.SpanOf(w.until - now), Untried: !w.heard, Named: []wire.Named{{ID: w.id}}})
			v.Pacer.Send(n.Address, share)
		}
		w.lodgedUntil = w.until
	}
}

// lodgersFor returns whom to hand a ward's veto: its closest kin. They may have died with its other neighbors, so one that is missed gives way to whoever spoke last.
func (v *Maydays) lodgersFor(id skipplus.ID) []*overlay.Neighbor {
	kin := v.nextFor(id, v.Self.BitsOf(id), closerKin, id)
	kin = slices.DeleteFunc(kin, func(n *overlay.Neighbor) bool { return n.Missing(v.Self.Now) })
	others := slices.DeleteFunc(slices.Clone(v.Table.Neighbors), func(n *overlay.Neighbor) bool { return n.ID == id || slices.Contains(kin, n) })
	slices.SortStableFunc(others, func(a, b *overlay.Neighbor) int { return cmp.Compare(heardAt(b), heardAt(a)) })
	lodgers := slices.Concat(kin, others[:min(closerKin-len(kin), len(others))])
	// Each laggard on its way would keep it for a turn, so one goes to the closest kin that is prompt.
	prompt := func(n *overlay.Neighbor) bool { return !n.Lagging() && !n.Missing(v.Self.Now) }
	if others = slices.DeleteFunc(others, func(n *overlay.Neighbor) bool { return !prompt(n) }); len(others) > 0 && !slices.ContainsFunc(lodgers, prompt) {
		bits := v.Self.BitsOf(id)
		lodgers[len(lodgers)-1] = slices.MinFunc(others, func(a, b *overlay.Neighbor) int { return cmp.Compare(a.Bits^bits, b.Bits^bits) })
	}
	return lodgers
}
