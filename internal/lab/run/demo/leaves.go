package demo

import (
	"cmp"
	"slices"

	"fernmoor.example/fernmoor/internal/base/invalid"
	"fernmoor.example/fernmoor/internal/lab/run/scenario"
)

// maxLeaves keeps their feeder within one page.
const maxLeaves = 100

// addLeaves gives a gateway's feeder some more, which are leaves behind NAT and on a private APN by turns.
// It adds a host for each site, and returns the leaves.
func addLeaves(s *scenario.Scenario, beside scenario.Gateway, count int) (leaves []scenario.Gateway, err error) {
	if count < 0 || count > maxLeaves {
		return nil, invalid.Errorf("there may be from 0 to %d leaves, not %d", maxLeaves, count)
	}
	for leaf := beside; len(leaves) < count; leaf.ID++ {
		at, taken := slices.BinarySearchFunc(s.Fleet, leaf, func(a, b scenario.Gateway) int { return cmp.Compare(a.ID, b.ID) })
		if taken {
			continue
		}
		leaf.Role, leaf.Slot = []scenario.Role{scenario.NAT, scenario.APN}[len(leaves)%2], scenario.Slot(s.Slots)
		s.Fleet, leaves = slices.Insert(s.Fleet, at, leaf), append(leaves, leaf)
		s.Slots++
	}
	if count > 0 {
		s.AddHosts(1)
	}
	return leaves, nil
}

// strikeLeaves has the storm take every other leaf, after a last gasp. The first survives.
func strikeLeaves(s *scenario.Scenario, leaves []scenario.Gateway) {
	for i := 1; i < len(leaves); i += 2 {
		s.Faults = append(s.Faults, scenario.Fault{At: stormAt, Op: scenario.OpStop, ID: leaves[i].ID, LastGasp: true})
	}
	slices.SortStableFunc(s.Faults, func(a, b scenario.Fault) int { return cmp.Compare(a.At, b.At) })
}
