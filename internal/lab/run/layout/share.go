package layout

import (
	"cmp"
	"slices"

	"fernmoor.example/fernmoor/internal/lab/run/scenario"
	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// Unit is gateways that must stay together because, at some time, one takes
// another's slot. Most units are one gateway. As a unit is never split, a
// gateway keeps its disk wherever it moves, and nobody has to wait for another
// process or machine to release an address.
type Unit struct {
	Gateways []scenario.Gateway
	// Slots are all that these gateways ever listen on.
	Slots []scenario.Slot
}

// Share is what one machine, or one process, plays.
type Share []Unit

// Gateways lists the share's gateways.
func (s Share) Gateways() []scenario.Gateway {
	var gateways []scenario.Gateway
	for _, unit := range s {
		gateways = append(gateways, unit.Gateways...)
	}
	return gateways
}

// IDs lists the ids of the share's gateways. It is never nil.
func (s Share) IDs() []skipplus.ID {
	ids := []skipplus.ID{}
	for _, gateway := range s.Gateways() {
		ids = append(ids, gateway.ID)
	}
	return ids
}

// Pack cuts the share into pieces of at most size gateways. A unit larger than
// that gets a piece of its own, and so does a control center, as it would in the field.
func (s Share) Pack(size int) []Share {
	pieces := slices.DeleteFunc(slices.Clone(s), Unit.hasCenter).interleave(size)
	for _, unit := range s {
		if unit.hasCenter() {
			pieces = append(pieces, Share{unit})
		}
	}
	return pieces
}

func (u Unit) hasCenter() bool {
	return slices.ContainsFunc(u.Gateways, func(g scenario.Gateway) bool { return g.RoundDatagrams > base.DefaultBudget })
}

// interleave has each piece take gateways from all along the line, because the work of a storm or a hot feeder falls on a short stretch of it.
func (s Share) interleave(size int) []Share {
	var pieces []Share
	room, stride := 0, (len(s.Gateways())+size-1)/size
	for first := range stride {
		for i := first; i < len(s); i += stride {
			if len(s[i].Gateways) > room {
				pieces, room = append(pieces, nil), size
			}
			pieces[len(pieces)-1] = append(pieces[len(pieces)-1], s[i])
			room -= len(s[i].Gateways)
		}
	}
	return pieces
}

// unitsOf returns the fleet's units, in the order of their lowest ids.
func unitsOf(s *scenario.Scenario) []Unit {
	fleet := slices.SortedFunc(slices.Values(s.Fleet), func(a, b scenario.Gateway) int { return cmp.Compare(a.ID, b.ID) })
	home := make(map[skipplus.ID]scenario.Slot, len(fleet))
	for _, gateway := range fleet {
		home[gateway.ID] = gateway.Slot
	}
	tied := newSlotSets(s.Slots)
	for _, fault := range s.Faults {
		if fault.Op == scenario.OpStart || fault.Op == scenario.OpReaddress {
			tied.join(home[fault.ID], fault.Slot)
		}
	}

	var units []Unit
	place := map[scenario.Slot]int{}
	for _, gateway := range fleet {
		root := tied.root(gateway.Slot)
		if _, known := place[root]; !known {
			place[root], units = len(units), append(units, Unit{})
		}
		units[place[root]].Gateways = append(units[place[root]].Gateways, gateway)
	}
	for slot := range scenario.Slot(s.Slots) {
		if i, used := place[tied.root(slot)]; used {
			units[i].Slots = append(units[i].Slots, slot)
		}
	}
	return units
}

// machinesPerCenter are needed before a control center gets one of them to itself.
const machinesPerCenter = 20

// divide gives the last machines to the control centers, where there are enough. A center's work would starve the gateways beside it.
func divide(units []Unit, machines, zones int) []Share {
	others := slices.DeleteFunc(slices.Clone(units), Unit.hasCenter)
	centers := len(units) - len(others)
	if centers*machinesPerCenter > machines || len(others) == 0 {
		return deal(units, machines, zones)
	}
	shares := deal(others, machines-centers, min(zones, machines-centers))
	for _, unit := range units {
		if unit.hasCenter() {
			shares = append(shares, Share{unit})
		}
	}
	return shares
}

// deal gives each machine about as many gateways as the others.
func deal(units []Unit, machines, zones int) []Share {
	shares := make([]Share, machines)
	total, placed := len(Share(units).Gateways()), 0
	firstOf := func(zone int) int { return zone * machines / zones }
	zone, turn := 0, 0
	for _, unit := range units {
		for placed*machines/total >= firstOf(zone+1) {
			zone, turn = zone+1, 0
		}
		machine := firstOf(zone) + turn%(firstOf(zone+1)-firstOf(zone))
		turn++
		shares[machine] = append(shares[machine], unit)
		placed += len(unit.Gateways)
	}
	return shares
}

// slotSets is a union-find forest: each slot's parent.
type slotSets []scenario.Slot

func newSlotSets(slots int) slotSets {
	parents := make(slotSets, slots)
	for slot := range parents {
		parents[slot] = scenario.Slot(slot)
	}
	return parents
}

func (s slotSets) root(slot scenario.Slot) scenario.Slot {
	for s[slot] != slot {
		s[slot] = s[s[slot]]
		slot = s[slot]
	}
	return slot
}

func (s slotSets) join(a, b scenario.Slot) { s[s.root(a)] = s.root(b) }
