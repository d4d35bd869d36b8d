package pack

import (
	"cmp"
	"slices"
	"sort"

	"fernmoor.example/fernmoor/internal/lab/run/scenario"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// codebook renames ids and slots, one to one, so that the usual ones are small
// numbers. A gateway becomes its place in id order, and other ids follow in
// theirs. A gateway's slot becomes its distance from the slot it began with.
type codebook struct {
	fleet []scenario.Gateway
}

func newCodebook(s *scenario.Scenario) codebook {
	return codebook{slices.SortedFunc(slices.Values(s.Fleet), func(a, b scenario.Gateway) int { return cmp.Compare(a.ID, b.ID) })}
}

func (c codebook) shorten(p scenario.Pointer) scenario.Pointer {
	place, inFleet := slices.BinarySearchFunc(c.fleet, p.ID, func(g scenario.Gateway, id skipplus.ID) int { return cmp.Compare(g.ID, id) })
	if inFleet {
		return scenario.Pointer{ID: skipplus.ID(place), Slot: p.Slot - c.fleet[place].Slot}
	}
	return scenario.Pointer{ID: p.ID + skipplus.ID(len(c.fleet)-place), Slot: p.Slot}
}

func (c codebook) restore(p scenario.Pointer) scenario.Pointer {
	if p.ID < skipplus.ID(len(c.fleet)) {
		return scenario.Pointer{ID: c.fleet[p.ID].ID, Slot: p.Slot + c.fleet[p.ID].Slot}
	}
	// rank counts the ids below this one that are no gateway's.
	rank := p.ID - skipplus.ID(len(c.fleet))
	below := sort.Search(len(c.fleet), func(place int) bool { return c.fleet[place].ID-skipplus.ID(place) > rank })
	return scenario.Pointer{ID: rank + skipplus.ID(below), Slot: p.Slot}
}
