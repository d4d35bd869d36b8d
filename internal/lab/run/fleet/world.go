package fleet

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"fernmoor.example/fernmoor/internal/lab/run/instance"
	"fernmoor.example/fernmoor/internal/lab/run/layout"
	"fernmoor.example/fernmoor/internal/lab/run/scenario"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// world is the whole fleet as the scenario's faults have left it so far. Every
// player keeps its own, which is how it knows about gateways that others play.
type world struct {
	scenario *scenario.Scenario
	layout   *layout.Layout
	// realLinks is Settings.RealLinks.
	realLinks bool

	// slots has the address of each running gateway.
	slots map[skipplus.ID]scenario.Slot
	// holders has the last gateway on each slot. Blocks go by address, so they follow it.
	holders map[scenario.Slot]skipplus.ID
	groups  map[string]map[skipplus.ID]bool

	cuts     []cut
	degrades []scenario.Fault
	// forgotten has a group for each time that its NATs have lost their mappings.
	forgotten []string
	// blocks caches what the cuts mean for gateways that lie alike towards them.
	blocks map[string]*instance.Blocks
}

// cut is a partition if to is empty, and otherwise a block.
type cut struct{ group, to string }

func newWorld(s *scenario.Scenario, l *layout.Layout, realLinks bool) *world {
	w := &world{
		scenario: s, layout: l, realLinks: realLinks,
		slots:   map[skipplus.ID]scenario.Slot{},
		holders: map[scenario.Slot]skipplus.ID{},
		groups:  map[string]map[skipplus.ID]bool{},
		blocks:  map[string]*instance.Blocks{},
	}
	for _, gateway := range s.Fleet {
		if _, held := w.holders[gateway.Slot]; gateway.Up || !held {
			w.holders[gateway.Slot] = gateway.ID
		}
		if gateway.Up {
			w.slots[gateway.ID] = gateway.Slot
		}
	}
	return w
}

// apply reports whether the fault may have changed any gateway's conditions.
func (w *world) apply(fault scenario.Fault) bool {
	switch fault.Op {
	case scenario.OpStop:
		delete(w.slots, fault.ID)
	case scenario.OpStart, scenario.OpReaddress:
		if _, running := w.slots[fault.ID]; running || fault.Op == scenario.OpStart {
			return w.move(fault.ID, fault.Slot)
		}
	case scenario.OpPartition, scenario.OpBlock:
		w.cuts = append(w.cuts, cut{fault.Group, fault.To})
	case scenario.OpHeal, scenario.OpUnblock:
		w.cuts = slices.DeleteFunc(w.cuts, func(c cut) bool { return c == cut{fault.Group, fault.To} })
	case scenario.OpDegrade:
		w.degrades = append(w.degrades, fault)
	case scenario.OpUndegrade:
		w.degrades = slices.DeleteFunc(w.degrades, func(f scenario.Fault) bool { return f.Group == fault.Group })
	case scenario.OpForget:
		w.forgotten = append(w.forgotten, fault.Group)
	default:
	}
	if fault.Op.OnGroup() {
		clear(w.blocks)
	}
	return fault.Op.OnGroup()
}

// move reports whether the slot has changed sides.
func (w *world) move(id skipplus.ID, slot scenario.Slot) bool {
	previous, held := w.holders[slot]
	w.slots[id], w.holders[slot] = slot, id
	if len(w.cuts) == 0 || held && w.sides(previous) == w.sides(id) {
		return false
	}
	clear(w.blocks)
	return true
}

func (w *world) in(group string, id skipplus.ID) bool {
	members, known := w.groups[group]
	if !known {
		members = map[skipplus.ID]bool{}
		for _, member := range w.scenario.Members(group) {
			members[member] = true
		}
		w.groups[group] = members
	}
	return members[id]
}

// sides is the same for gateways that all cuts treat alike.
func (w *world) sides(id skipplus.ID) string {
	var sides strings.Builder
	for _, c := range w.cuts {
		fmt.Fprint(&sides, w.in(c.group, id), w.in(c.to, id))
	}
	return sides.String()
}

func (w *world) drops(from, to skipplus.ID) bool {
	return slices.ContainsFunc(w.cuts, func(c cut) bool {
		if c.to == "" {
			return w.in(c.group, from) != w.in(c.group, to)
		}
		return w.in(c.group, from) && w.in(c.to, to)
	})
}

// conditions has both ends enforce each cut. It then holds even against a
// process that was stopped when it began, and has yet to be told.
func (w *world) conditions(gateway scenario.Gateway) (c instance.Conditions, err error) {
	c.NAT = w.natOf(gateway)
	if !w.realLinks {
		c.Link = w.scenario.Links[gateway.Link].Profile()
	}
	for _, degrade := range w.degrades {
		if w.in(degrade.Group, gateway.ID) {
			c.Link = c.Link.Degraded(degrade.Extra.Profile())
		}
	}
	if len(w.cuts) == 0 {
		return c, nil
	}
	sides := w.sides(gateway.ID)
	if w.blocks[sides] == nil {
		w.blocks[sides], err = instance.NewBlocks(
			w.addresses(func(peer skipplus.ID) bool { return w.drops(gateway.ID, peer) }),
			w.addresses(func(peer skipplus.ID) bool { return w.drops(peer, gateway.ID) }))
	}
	c.Blocks = w.blocks[sides]
	return c, err
}

// addresses lists, as spans, the addresses whose holders are wanted.
func (w *world) addresses(wanted func(skipplus.ID) bool) (spans []string) {
	slots := slices.SortedFunc(maps.Keys(w.holders), func(a, b scenario.Slot) int {
		return w.layout.Endpoint(a).Compare(w.layout.Endpoint(b))
	})
	for first := 0; first < len(slots); first++ {
		end := first
		for end < len(slots) && wanted(w.holders[slots[end]]) {
			end++
		}
		if end > first {
			spans = append(spans, fmt.Sprintf("%s-%s", w.layout.Endpoint(slots[first]), w.layout.Endpoint(slots[end-1])))
			first = end
		}
	}
	return spans
}
