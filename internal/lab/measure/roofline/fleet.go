package roofline

import (
	"cmp"
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/lab/judge/oracle"
	"fernmoor.example/fernmoor/internal/lab/run/scenario"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

const (
	never   = 2 * scenario.MaxLength
	longAgo = -never
)

// loss is a time for which a gateway cannot be reached. An announced one begins with a goodbye.
type loss struct {
	from, to  time.Duration
	announced bool
}

type partition struct {
	loss
	group  string
	inside []bool
}

// fleet is what the scenario says of its gateways. It never changes, so workers may read it. A gateway is its place in id order.
type fleet struct {
	*scenario.Scenario
	gateways []scenario.Gateway
	// placeOfRow is by row of the scenario's fleet.
	placeOfRow []int32
	paths      *scenario.LinkPlan
	// neighbors is SKIP+ over the whole fleet.
	neighbors  [][]int32
	losses     [][]loss
	partitions []partition
	// starts has the times at which each gateway begins to join.
	starts [][]time.Duration
}

func newFleet(s *scenario.Scenario) *fleet {
	f := &fleet{Scenario: s, paths: s.LinkPlan(), losses: make([][]loss, len(s.Fleet)), starts: make([][]time.Duration, len(s.Fleet))}
	f.gateways = slices.SortedFunc(slices.Values(s.Fleet), func(a, b scenario.Gateway) int { return cmp.Compare(a.ID, b.ID) })
	f.neighbors = oracle.Fleet(skipplus.DefaultNetwork, slices.Sorted(slices.Values(s.Members(scenario.GroupAll))))
	for _, g := range s.Fleet {
		place, _ := f.place(g.ID)
		f.placeOfRow = append(f.placeOfRow, place)
		if !g.Up {
			f.losses[place] = []loss{{from: longAgo, to: never}}
		} else if s.Cold {
			f.starts[place] = []time.Duration{0}
		}
	}
	for _, fault := range s.Faults {
		f.apply(fault)
	}
	return f
}

func (f *fleet) apply(fault scenario.Fault) {
	place, _ := f.place(fault.ID)
	switch fault.Op {
	case scenario.OpStop, scenario.OpPause:
		if !f.down(place, fault.At) {
			f.losses[place] = append(f.losses[place], loss{fault.At, never, fault.Clean || fault.LastGasp})
		}
	case scenario.OpStart, scenario.OpResume:
		if losses := f.losses[place]; f.down(place, fault.At) {
			losses[len(losses)-1].to = fault.At
		}
		if fault.Op == scenario.OpStart {
			f.starts[place] = append(f.starts[place], fault.At)
		}
	case scenario.OpPartition:
		cut := partition{loss{from: fault.At, to: never}, fault.Group, make([]bool, len(f.gateways))}
		for _, id := range f.Members(fault.Group) {
			member, _ := f.place(id)
			cut.inside[member] = true
		}
		f.partitions = append(f.partitions, cut)
	case scenario.OpHeal:
		for i := range f.partitions {
			if cut := &f.partitions[i]; cut.group == fault.Group {
				cut.to = min(cut.to, fault.At)
			}
		}
	default:
	}
}

// place also returns where an id would lie that is not in the fleet.
func (f *fleet) place(id skipplus.ID) (int32, bool) {
	place, found := slices.BinarySearchFunc(f.gateways, id, func(g scenario.Gateway, id skipplus.ID) int { return cmp.Compare(g.ID, id) })
	return int32(place), found
}

// within returns the places of the gateways in a range, the last one left out.
func (f *fleet) within(r skipplus.Range) (first, end int32) {
	first, _ = f.place(r.From)
	end, found := f.place(r.To)
	if found {
		end++
	}
	return first, end
}

func (f *fleet) down(gateway int32, at time.Duration) bool {
	_, lost := f.lost(gateway, gateway, at, at)
	return lost
}

// lost returns the loss that keeps one gateway from another at some moment from one time to another.
func (f *fleet) lost(seeker, gateway int32, from, to time.Duration) (loss, bool) {
	for _, l := range slices.Backward(f.losses[gateway]) {
		if l.from <= to && l.to > from {
			return l, true
		}
	}
	for i := range f.partitions {
		if cut := &f.partitions[i]; cut.from <= to && cut.to > from && cut.inside[seeker] != cut.inside[gateway] {
			return cut.loss, true
		}
	}
	return loss{}, false
}

// link returns a gateway's link at some moment, with the weather.
func (f *fleet) link(gateway int32, at time.Duration) scenario.Link {
	return f.paths.PathAt(int(gateway), at).Own
}
