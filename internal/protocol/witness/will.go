package witness

import (
	"cmp"
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/claims"
	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// will is a gateway's claims as last heard.
type will struct {
	id     skipplus.ID
	bounds [2]wire.Bound
	// boot is that of the run which made them.
	boot uint64
	// former are the last claims of any run. They stand in if this one dies before it has its own.
	former [2]wire.Bound
}

func (w *Witness) findWill(id skipplus.ID) (int, bool) {
	return slices.BinarySearchFunc(w.wills, id, func(t will, id skipplus.ID) int { return cmp.Compare(t.id, id) })
}

// willOf returns a neighbor's last claims. Those of one that has not echoed since a stall may be older than any join.
func (w *Witness) willOf(n *overlay.Neighbor) will {
	if i, found := w.findWill(n.ID); found && n.Confirmed {
		return w.wills[i]
	}
	return will{id: n.ID}
}

// Record notes a neighbor's claims, which are given less its id.
func (w *Witness) Record(n *overlay.Neighbor, bounds [2]wire.Bound) {
	i, found := w.findWill(n.ID)
	if !found {
		w.wills = slices.Insert(w.wills, i, will{id: n.ID})
	}
	t := &w.wills[i]
	if j, dead := w.findObituary(n.ID); dead && !found {
		t.former = w.obituaries[j].bounds
	}
	if t.boot != n.Boot && n.Joining {
		w.started(n)
	}
	t.boot = n.Boot
	for side, bound := range bounds {
		t.bounds[side] = bound.Shifted(n.ID)
		t.former[side] = cmp.Or(t.bounds[side], t.former[side])
	}
}

// lastClaims fills in the missing from an earlier run's, which end at whoever the last view shows to have come since.
func (t will) lastClaims(view []wire.Pointer) [2]wire.Bound {
	if len(view) == 0 {
		return t.bounds
	}
	earlier := will{id: t.id, bounds: t.former}
	for _, p := range view {
		earlier.shorten(p.ID)
	}
	return [2]wire.Bound{cmp.Or(t.bounds[base.Left], earlier.bounds[base.Left]), cmp.Or(t.bounds[base.Right], earlier.bounds[base.Right])}
}

func (t *will) shorten(id skipplus.ID) (changed bool) {
	bound := &t.bounds[base.SideOf(t.id, id)]
	if changed = claims.Passes(t.id, *bound, id); changed {
		*bound = wire.BoundAt(id)
	}
	return changed
}
