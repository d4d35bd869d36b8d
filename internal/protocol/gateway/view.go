package gateway

import (
	"encoding/binary"
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// view is the stable set at one moment. It never changes, so all neighbors that were told it share it.
type view struct {
	pointers []wire.Pointer
	digest   uint32
	// partial marks a step on the way to a view that takes several datagrams.
	partial bool
}

func newView(pointers []wire.Pointer) *view {
	v := &view{pointers: pointers}
	for _, pointer := range pointers {
		v.digest += fingerprint(pointer)
	}
	return v
}

// fingerprint is a pointer's part of a digest. Digests are sums, so a change costs one addition.
func fingerprint(pointer wire.Pointer) uint32 {
	ip := pointer.Address.Addr().As16()
	sum := uint64(pointer.Address.Port())
	for _, word := range [...]uint64{uint64(pointer.ID), binary.BigEndian.Uint64(ip[:]), binary.BigEndian.Uint64(ip[8:])} {
		sum = (sum ^ word) * 0x9e3779b97f4a7c15
		sum ^= sum >> 29
	}
	return uint32(sum * 0x9e3779b97f4a7c15 >> 32)
}

// publishView takes a new view after the stable set has changed, and decides who must hear of it at once.
func (g *Gateway) publishView() {
	if g.view != nil {
		return
	}
	g.view = newView(g.neighbors.presumedLiving())
	// Most neighbors were told the same view.
	var told *view
	untold := make([]*neighbor, 0, 64)
	for _, n := range g.neighbors {
		if !n.welcome || n.tellAt <= g.now {
			continue
		}
		if n.told != nil && n.told != told {
			told, untold = n.told, n.told.appendMissing(untold[:0], g.neighbors)
		}
		if n.told == nil || g.hasNewsFor(n, untold) {
			n.tellAt = g.now
		} else {
			n.tellAt = min(n.tellAt, g.now+lazyView)
		}
	}
}

// appendMissing appends the neighbors that a view lacks.
func (v *view) appendMissing(missing []*neighbor, neighbors neighborSet) []*neighbor {
	rest := v.pointers
	for _, n := range neighbors {
		for len(rest) > 0 && rest[0].ID < n.ID {
			rest = rest[1:]
		}
		if len(rest) == 0 || rest[0] != n.Pointer {
			missing = append(missing, n)
		}
	}
	return missing
}

// hasNewsFor reports whether a neighbor lacks and may want one of those that it has not been told of.
func (g *Gateway) hasNewsFor(n *neighbor, untold []*neighbor) bool {
	if len(untold) == 0 {
		return false
	}
	for other := range g.selectionFor(n.ID, n.bits) {
		if slices.Contains(untold, other) && !g.hints.holds(n.slot, other.ID) {
			return true
		}
	}
	return false
}

// describeView fills in the change from the view that a neighbor was last told,
// as far as it fits in room bytes, and notes what the neighbor will then hold.
func (g *Gateway) describeView(n *neighbor, m *wire.Sync, room int) {
	var old []wire.Pointer
	if m.Reset = n.told == nil; !m.Reset {
		old = n.told.pointers
	}
	current := g.view.pointers
	done, lists := 0, &g.port.change
	m.Removed, m.Added = lists.Removed[:0], lists.Added[:0]
	for room >= wire.MaxPointerBytes && len(old)+len(current[done:]) > 0 {
		switch {
		case done == len(current) || len(old) > 0 && old[0].ID < current[done].ID:
			m.Removed, old, room = append(m.Removed, old[0].ID), old[1:], room-8
		case len(old) > 0 && old[0] == current[done]:
			old, done = old[1:], done+1
		default:
			if len(old) > 0 && old[0].ID == current[done].ID {
				old = old[1:]
			}
			room -= current[done].BytesAfter(m.Added)
			m.Added, done = append(m.Added, current[done]), done+1
		}
	}
	n.told, lists.Removed, lists.Added = g.view, m.Removed, m.Added
	if len(old)+len(current[done:]) > 0 {
		n.told = newView(slices.Concat(current[:done], old))
		n.told.partial = true
	}
}

// applyView brings the copy of a neighbor's view up to date.
func (g *Gateway) applyView(n *neighbor, m *wire.Sync) {
	if m.Reset {
		g.forgetView(n)
	}
	for _, id := range m.Removed {
		g.removeHint(n, id)
	}
	added := g.port.sightings[:0]
	for _, pointer := range m.Added[:min(len(m.Added), max(maxHints-len(g.hints.entries), 0))] {
		if !m.Reset {
			g.removeHint(n, pointer.ID)
		}
		if pointer.ID == g.id {
			g.learnAddress(pointer.Address) // the very address that this Sync came to
		}
		bits := g.bitsOf(pointer.ID)
		added = append(added, sighting{pointer, bits})
		n.viewDigest += fingerprint(pointer)
		if g.leads.rescanAt != g.now && g.isNews(pointer, bits) {
			g.leads.rescanAt = g.now
		}
	}
	g.makeRoomForViews(len(added))
	g.hints.insert(n.slot, added)
	g.port.sightings = added
	// A real view holds at least this gateway, so a zero digest means that none was sent yet.
	n.viewDamaged = n.viewDigest != m.Digest || m.Digest == 0
	n.viewCurrent = !n.viewDamaged && !m.Partial
}

// makeRoomForViews grows a full index by enough for the views still to come, so that it need not grow for each.
func (g *Gateway) makeRoomForViews(added int) {
	size := len(g.hints.entries) + added
	if size <= cap(g.hints.entries) {
		return
	}
	held := 0
	for _, n := range g.neighbors {
		if n.viewDigest != 0 {
			held++
		}
	}
	g.hints.resize(min(size*len(g.neighbors)/max(held, 1), 4*size, maxHints))
}

func (g *Gateway) removeHint(n *neighbor, id skipplus.ID) {
	if pointer, ok := g.hints.remove(n.slot, id); ok {
		n.viewDigest -= fingerprint(pointer)
		if len(g.hints.withID(id)) == 0 {
			g.discredit(id)
		}
		if g.leads.blocked {
			g.leads.rescanAt = min(g.leads.rescanAt, g.now+tickLength)
		}
	}
}

func (g *Gateway) forgetView(n *neighbor) {
	if n.viewDigest != 0 {
		g.hints.removeView(n.slot)
	}
	n.viewDigest, n.viewCurrent = 0, false
}
