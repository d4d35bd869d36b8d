package fernmoor

import (
	"time"

	"fernmoor.example/fernmoor/internal/base/build"
	"fernmoor.example/fernmoor/internal/protocol/base"
)

// Status returns a snapshot of the gateway.
func (g *Gateway) Status() Status {
	core := g.node().Status()
	network, published := g.node().Published()
	status := Status{
		ID: core.ID, Bits: core.Bits.String(), Network: network, Version: build.Version(), Address: core.Address,
		Profile: Profile(published),
		Boot:    core.Run, Joined: core.Joined, Stable: core.Stable,
		Neighbors: make([]Neighbor, len(core.Neighbors)),
		Temporary: core.Temporary, Lost: core.Lost, Hints: core.Hints, Reach: Reach{Now: core.Reach.Now, Before: core.Reach.Before, SeedsSilent: core.Reach.SeedsSilent},
		Evictions: core.Counters.Evictions, Goodbyes: core.Counters.Goodbyes,
		Roster:   Roster{IDs: core.RosterIDs, Trusted: core.RosterTrusted},
		Budget:   Budget{RoundMs: milliseconds(core.Round), Datagrams: core.Budget, Peak: core.Peak},
		Sent:     Traffic{Datagrams: core.Counters.SentDatagrams, Bytes: core.Counters.SentBytes},
		Received: Traffic{Datagrams: core.Counters.ReceivedDatagrams, Bytes: core.Counters.ReceivedBytes},
		Warnings: make([]Warning, len(core.Warnings)),
		Keys:     g.node().KeyFingerprints(),
		Setup:    setupOf(g.node().Traits()),
		Leaf:     leafStatusOf(&core), Host: hostStatusOf(&core),
	}
	for i, neighbor := range core.Neighbors {
		status.Neighbors[i] = Neighbor{Peer: Peer(neighbor.Pointer), Level: neighbor.Level, RoundTripMs: milliseconds(neighbor.RoundTrip)}
	}
	for i, warning := range core.Warnings {
		status.Warnings[i] = explain(warning)
		if core.Leaf != nil && warning.Code == base.WarnIsolated {
			status.Warnings[i] = isolatedLeaf
		}
	}
	return status
}

func milliseconds(d time.Duration) float64 { return float64(d.Microseconds()) / 1000 }
