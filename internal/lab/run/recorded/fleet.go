// Package recorded gives simulated gateways the agent's own keeper, recorder, outage list and store, over data folders in memory.
//
// It stands in for package node, and like that decides nothing.
package recorded

import (
	"math/rand/v2"
	"net/netip"
	"time"

	"fernmoor.example/fernmoor/internal/lab/run/memdisk"
	"fernmoor.example/fernmoor/internal/lab/run/sim"
	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/runtime/link"
)

// turnEvery is how often the keepers get a turn.
const turnEvery = 50 * time.Millisecond

// epoch is the true time of day at which a world begins.
var epoch = time.Date(2027, 1, 5, 12, 0, 0, 0, time.UTC)

// Fleet is a world in which every gateway has an agent.
type Fleet struct {
	*sim.World
	Agents []*Agent
	// Seeds are given to each member that starts, and Hosts to each leaf.
	Seeds, Hosts []netip.AddrPort
	// BeforePowerCut may be nil.
	BeforePowerCut func(*Agent)
	// KeptEvents is the length of each history that begins from now on. Zero is the agent's.
	KeptEvents uint64
	random     *rand.Rand
}

// NewFleet returns one with no gateway.
func NewFleet(seed uint64) *Fleet {
	f := &Fleet{World: sim.NewWorld(sim.Settings{Seed: seed}), KeptEvents: keptEvents, random: rand.New(rand.NewPCG(seed, 1))}
	f.OnEvent = func(_ time.Duration, n *sim.Node, event base.Event) {
		if r := f.Agents[n.Index()].run; r != nil && !r.stopped {
			r.keeper.Notice(event)
		}
	}
	return f
}

// Add returns an agent that is off, and has an empty disk. A center has a standing picture of all ids.
func (f *Fleet) Add(id skipplus.ID, profile link.Profile, center bool) *Agent {
	a := &Agent{fleet: f, Node: f.World.Add(id, profile), center: center, boot: 1}
	a.Node.Config.Center = true
	a.ReplaceDisk()
	f.Agents = append(f.Agents, a)
	return a
}

// AddLeaf is like Add. A leaf keeps no record, so it has no keeper here, and leaves its disk alone.
func (f *Fleet) AddLeaf(id skipplus.ID, profile link.Profile, settings sim.LeafSettings) *Agent {
	a := f.Add(id, profile, false)
	a.Node.MakeLeaf(settings)
	return a
}

// RunFor advances the world and its agents.
func (f *Fleet) RunFor(d time.Duration) { f.RunUntil(d, func() bool { return false }) }

// RunUntil does so until done is true, and gives up after a limit.
func (f *Fleet) RunUntil(limit time.Duration, done func() bool) bool {
	for end := f.Now() + limit; !done(); {
		if f.Now() >= end {
			return false
		}
		f.World.RunFor(turnEvery)
		for _, a := range f.Agents {
			if a.run != nil {
				a.run.turn()
			}
			if a.Disk.Failed() {
				a.PowerCut()
			}
		}
	}
	return true
}

// ReplaceDisk gives an agent that is off an empty one.
func (a *Agent) ReplaceDisk() { a.Disk = memdisk.New(a.fleet.random) }
