package gateway

import (
	"math/bits"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// kinChoices is how many of the best kin the copies of a lookup take in turn.
const kinChoices = 4

// launch sends a query of this gateway's own on its way.
func (g *Gateway) launch(q *wire.Query, failures uint8) {
	first, ok := g.firstHop(q)
	if !ok {
		return
	}
	// Odd copies keep their own way, since the others may all go to one deputy.
	if s := g.shieldFor(q, first.ID); s == nil || q.Copy%2 == 1 || !g.divert(s, q) {
		g.relay(q, first, failures)
	}
}

// firstHop returns a way into the overlay that depends on the copy, so that copies
// do not share a fate. It need not be nearer than the origin.
func (g *Gateway) firstHop(q *wire.Query) (first wire.Pointer, ok bool) {
	target, choice := q.Range.From, int(q.Copy)
	if target == g.self.ID && (choice%2 == 0 || len(g.table.Neighbors) == 0) && base.Usable(g.port.Address()) {
		// Even a gateway's own address is proved over the network: it may have changed unannounced.
		return wire.Pointer{ID: g.self.ID, Address: g.port.Address()}, true
	}
	for first = range g.nearest(target) {
		ok = true
		break
	}
	if !ok {
		return g.anyWayIn()
	}
	switch {
	case choice%4 == 0:
		return first, true
	case choice%2 == 1 && q.Lookup:
		return g.kin(target, first, choice/2%kinChoices), true
	default:
		return g.across(target, first, g.self.Random.IntN(1<<min(choice/2, 5))), true
	}
}

// kin returns the known gateway that shares the most bits with a target, after passing over some.
// It meets the target on more levels than any other, and so is as likely to know it as the nearest is.
func (g *Gateway) kin(target skipplus.ID, nearest wire.Pointer, skip int) wire.Pointer {
	type candidate struct {
		*overlay.Hint
		shared int
	}
	var best [kinChoices]candidate
	wanted, now := overlay.TopBits(g.self.BitsOf(target)), overlay.TickOf(g.self.Now)
	better := func(c, than candidate) bool {
		return than.Hint == nil || c.shared > than.shared ||
			c.shared == than.shared && skipplus.Distance(c.ID, target) < skipplus.Distance(than.ID, target)
	}
	passed := g.self.ID
	for i := range g.table.Hints.Entries {
		h := &g.table.Hints.Entries[i]
		c := candidate{h, bits.LeadingZeros16(h.TopBits ^ wanted)}
		if c.shared < best[skip].shared || h.ID == passed || h.ID == nearest.ID || h.ID == g.self.ID || h.Shunned(now) {
			continue
		}
		passed = h.ID
		for place := range best[:skip+1] {
			if c.Hint != nil && better(c, best[place]) {
				c, best[place] = best[place], c
			}
		}
	}
	if best[skip].Hint == nil {
		return g.across(target, nearest, skip)
	}
	return g.table.Hints.Pointer(*best[skip].Hint)
}

// across returns a known gateway on the other side of a target from the nearest, after passing over some.
// Failing that it looks on the same side, and at last settles for the nearest.
func (g *Gateway) across(target skipplus.ID, nearest wire.Pointer, skip int) wire.Pointer {
	chosen, near := nearest, base.SideOf(target, nearest.ID)
	for _, side := range [...]base.Side{1 - near, near} {
		walk := g.walkKnown(target, side)
		for pointer, more := walk.next(); more && skip >= 0; pointer, more = walk.next() {
			if pointer.ID != nearest.ID {
				chosen, skip = pointer, skip-1
			}
		}
		if chosen != nearest {
			break
		}
	}
	return chosen
}

// anyWayIn returns a suspect, for a gateway that knows nobody else.
func (g *Gateway) anyWayIn() (wire.Pointer, bool) {
	if len(g.table.Neighbors) == 0 {
		return wire.Pointer{}, false
	}
	return g.table.Neighbors[g.self.Random.IntN(len(g.table.Neighbors))].Pointer, true
}
