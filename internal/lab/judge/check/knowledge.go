package check

import (
	"slices"

	"fernmoor.example/fernmoor/internal/lab/judge/oracle"
	"fernmoor.example/fernmoor/internal/lab/judge/record"
	"fernmoor.example/fernmoor/internal/lab/run/scenario"
)

// knowledge holds the addresses that a gateway has outside its stable set. The
// record does not show them, so they are worked out from what it was given.
type knowledge struct {
	seeds []scenario.Slot
	// given were planted or introduced, and count until the fleet is next exact.
	given []scenario.Slot
	// remembered are neighbors that it lost, and those it had when it stopped.
	remembered []scenario.Slot
	// atStart are its neighbors at t=0, which a stale disk holds.
	atStart []scenario.Slot
}

func (k *knowledge) remember(slot scenario.Slot) {
	if !slices.Contains(k.remembered, slot) {
		k.remembered = append(k.remembered, slot)
	}
}

func (t table) slots() []scenario.Slot {
	slots := make([]scenario.Slot, len(t))
	for i, p := range t {
		slots[i] = p.Slot
	}
	return slots
}

// faultBegins must see the stable set before a start empties it.
func (k *knowledge) faultBegins(f *scenario.Fault, stable table) {
	switch f.Op {
	case scenario.OpStop:
		k.remembered = slices.Compact(slices.Sorted(slices.Values(append(k.remembered, stable.slots()...))))
	case scenario.OpStart:
		k.seeds, k.given = f.Seeds, nil
		if f.Disk == scenario.DiskStale {
			k.remembered = slices.Clone(k.atStart)
		} else if f.Disk != scenario.DiskKept {
			k.remembered = nil
		}
	default:
	}
}

func (k *knowledge) faultEnds(f *scenario.Fault) {
	if f.Replace {
		k.seeds, k.given, k.remembered = nil, nil, nil
	}
	for _, p := range f.Pointers {
		k.given = append(k.given, p.Slot)
	}
}

// network is who answers where, at one moment.
type network struct {
	slots []scenario.Slot
	sides []int32
	// occupants holds each slot's gateway plus one, so that zero is nobody.
	occupants []int32
}

func (n *network) place(gateway int32, slot scenario.Slot) {
	if n.slots[gateway] = slot; slot != scenario.NoSlot {
		n.occupants[slot] = gateway + 1
	}
}

func (n *network) occupant(slot scenario.Slot) (gateway int32, answers bool) {
	if slot < 0 || int(slot) >= len(n.occupants) {
		return 0, false
	}
	return n.occupants[slot] - 1, n.occupants[slot] > 0
}

// components finds weakly connected components by union-find. As in P2, a
// pointer connects if a live gateway answers at its address, whatever id it names.
type components struct {
	*network
	parents []int32
	// spare is the number of components beyond one a side.
	spare int
}

func newComponents(n *network) *components {
	c := &components{network: n, parents: make([]int32, len(n.slots))}
	sides := map[int32]bool{}
	for gateway, slot := range n.slots {
		c.parents[gateway] = int32(gateway)
		if slot != scenario.NoSlot {
			sides[n.sides[gateway]] = true
			c.spare++
		}
	}
	c.spare -= len(sides)
	return c
}

func (c *components) root(gateway int32) int32 {
	for c.parents[gateway] != gateway {
		c.parents[gateway] = c.parents[c.parents[gateway]]
		gateway = c.parents[gateway]
	}
	return gateway
}

func (c *components) link(holder int32, slots ...scenario.Slot) {
	if c.spare == 0 || c.slots[holder] == scenario.NoSlot {
		return
	}
	for _, slot := range slots {
		other, answers := c.occupant(slot)
		if !answers || c.sides[other] != c.sides[holder] {
			continue
		}
		// The lowest member is the root, so an overlay keeps its number as others come and go.
		if a, b := c.root(holder), c.root(other); a != b {
			c.parents[max(a, b)] = min(a, b)
			c.spare--
		}
	}
}

// linkStable tries a sample of the pointers first, which mostly connects everyone.
func (c *components) linkStable(tables []table) {
	for _, stride := range [...]int{12, 1} {
		for holder, held := range tables {
			for i := holder % stride; i < len(held) && c.spare > 0; i += stride {
				c.link(int32(holder), held[i].Slot)
			}
		}
	}
}

// linkHidden adds the pointers that tables do not show: those that gateways are
// known to have, and those that must have been there as they led to a neighbor later.
func (c *components) linkHidden(known []knowledge, later []step, seen *sightings, blocks []*cut) {
	if c.spare == 0 {
		return
	}
	var blocked []hiddenPointer
	for holder := range int32(len(known)) {
		for _, slots := range [...][]scenario.Slot{known[holder].seeds, known[holder].given, known[holder].remembered} {
			for _, slot := range slots {
				if other, answers := c.occupant(slot); answers && anyStops(blocks, holder, other) {
					blocked = append(blocked, hiddenPointer{holder, slot})
				} else {
					c.link(holder, slot)
				}
			}
		}
	}
	for i := 0; i < len(later) && c.spare > 0; i++ {
		if s := later[i]; s.kind == stepTable {
			c.link(s.gateway, table(seen.tables[s.number]).slots()...)
		} else if s.kind == stepNeighbor && s.change == record.Added {
			c.link(s.gateway, s.peer.Slot)
		}
	}
	c.linkBlocked(blocked, blocks)
}

type hiddenPointer struct {
	holder int32
	slot   scenario.Slot
}

// linkBlocked adds pointers that their holders cannot use, but can pass on. One whose holder can send to nobody
// in its component is no link: both components then receive just what they would if the other were off.
func (c *components) linkBlocked(pointers []hiddenPointer, blocks []*cut) {
	for before := 0; before != c.spare && c.spare > 0; {
		before = c.spare
		for _, p := range pointers {
			if c.isHeard(p.holder, blocks) {
				c.link(p.holder, p.slot)
			}
		}
	}
}

// isHeard reports whether a gateway can send to any other of its component.
func (c *components) isHeard(gateway int32, blocks []*cut) bool {
	for other := range int32(len(c.slots)) {
		if other != gateway && c.root(other) == c.root(gateway) && !anyStops(blocks, gateway, other) {
			return true
		}
	}
	return false
}

// overlays numbers each running gateway's component.
func (c *components) overlays() []int32 {
	overlays := slices.Repeat([]int32{oracle.Absent}, len(c.slots))
	for gateway, slot := range c.slots {
		if slot != scenario.NoSlot {
			overlays[gateway] = c.root(int32(gateway))
		}
	}
	return overlays
}

// rootsOf returns the components that hold any of gateways.
func (c *components) rootsOf(gateways []int32) map[int32]bool {
	roots := map[int32]bool{}
	for _, gateway := range gateways {
		roots[c.root(gateway)] = true
	}
	return roots
}
