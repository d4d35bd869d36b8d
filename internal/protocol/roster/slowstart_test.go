package roster_test

import (
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/lab/run/sim"
	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// The slow machine's gateways join after the others, and take themselves for newcomers.
func TestAFirstStartBesideASlowMachineNeedsNoGossip(t *testing.T) {
	t.Parallel()
	const size, perCore, firstSlow, slowCores, speed = 720, 60, 240, 2, 0.024
	c, gossip := emptyColdStart(1, 1), 0
	var core *sim.Machine
	for i := range size {
		if i%perCore == 0 {
			if core = (&sim.Machine{OneProcess: true}); i >= firstSlow && i < firstSlow+slowCores*perCore {
				core.SetSpeed(speed)
			}
		}
		c.AddTo(core, skipplus.ID(i/32<<32+i%32*16), sim.FieldLink).Config.Trace = func(sent base.Trace) {
			for range new(wire.Decoder).Among(sent.Messages, wire.KindsOf(&wire.Enlist{})) {
				gossip++
			}
		}
	}
	c.start()
	if c.RunFor(time.Minute); !c.allBuilt() || gossip > 10*size {
		t.Errorf("at %v, all rosters are whole: %v, after %d messages of gossip for each", c.Now(), c.allBuilt(), gossip/size)
	}
}
