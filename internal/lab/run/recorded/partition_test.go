package recorded_test

import (
	"flag"
	"net/netip"
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/lab/run/recorded"
	"fernmoor.example/fernmoor/internal/lab/run/sim"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/runtime/ledger"
)

var partitionFleet = flag.Int("partition-fleet", 1200, "the size of the fleet of which a third is cut off")

// A third of the fleet is cut off with one of the two centers. The fleet is wide enough to be synced by the age of its doubts.
func TestTwoCentersRecordALargePartitionAndItsHeal(t *testing.T) {
	t.Parallel()
	const feederSize, centersBudget, promised = 30, 4096, 30 * time.Second
	f, size := recorded.NewFleet(1), *partitionFleet
	f.KeptEvents = 0
	fiber := sim.FieldLink
	fiber.KbitS *= 1000
	var centers []*recorded.Agent
	for i := range skipplus.ID(size) {
		id := (1+i/feederSize)<<32 + i%feederSize
		if int(i) != size/6 && int(i) != 2*size/3 {
			f.Add(id, sim.FieldLink, false)
			continue
		}
		centers = append(centers, f.Add(id, fiber, true))
		centers[len(centers)-1].Node.Config.Budget = centersBudget
	}
	nodes := f.Nodes()
	if err := f.Converge(nodes); err != nil {
		t.Fatal(err)
	}
	f.Seeds = []netip.AddrPort{nodes[0].Address()}
	for _, center := range centers {
		center.Start()
	}
	await := func(phase string, dark ...[]*sim.Node) {
		began := f.Now()
		for i, center := range centers {
			for !listsExactly(center, dark[i]) {
				if f.RunFor(time.Second); f.Now()-began > promised {
					deaths, complete := center.List(ledger.Dark)
					t.Fatalf("%s: center %d has %d dark, and not %d. Complete: %t", phase, i, len(deaths), len(dark[i]), complete)
				}
			}
			t.Logf("%s: center %d is right by %v", phase, i, f.Now()-began)
		}
	}
	small, large := nodes[:size/3], nodes[size/3:]
	await("start", nil, nil)
	heal := f.Partition(small)
	await("cut", large, small)
	heal()
	await("heal", nil, nil)
	mustHaveOneOutageEach(t, centers[0], large, true)
	mustHaveOneOutageEach(t, centers[1], small, false)
}

// listsExactly also wants the list to be complete, unless the center is cut off from most of the fleet.
func listsExactly(center *recorded.Agent, dark []*sim.Node) bool {
	deaths, complete := center.List(ledger.Dark)
	return (complete || 2*len(dark) > *partitionFleet) &&
		slices.EqualFunc(deaths, dark, func(d ledger.Death, n *sim.Node) bool { return d.Event.Gateway.ID == n.ID() })
}

// mustHaveOneOutageEach wants one down of each of those gateways and of no other, and an up with its outage's id.
func mustHaveOneOutageEach(t *testing.T, center *recorded.Agent, gone []*sim.Node, marked bool) {
	t.Helper()
	events, err := center.History()
	if err != nil {
		t.Fatal(err)
	}
	downs, ended, mismarked := map[skipplus.ID][]ledger.OutageID{}, map[skipplus.ID]ledger.OutageID{}, 0
	for _, e := range events {
		if id := e.IDs.From; e.Kind == ledger.KindUp {
			ended[id] = e.Outage
		} else if e.Kind == ledger.KindDown {
			if downs[id] = append(downs[id], e.Outage); e.Partitioned != marked {
				mismarked++
			}
		}
	}
	wrong := slices.DeleteFunc(slices.Clone(gone), func(n *sim.Node) bool { return slices.Equal(downs[n.ID()], []ledger.OutageID{ended[n.ID()]}) })
	if len(wrong) > 0 || len(downs) != len(gone) || mismarked > 0 {
		t.Errorf("of %d outages it has %d. %d are not one down and its up, and %d downs have the wrong mark", len(gone), len(downs), len(wrong), mismarked)
	}
}
