package detector_test

import (
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/peer"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// runLosingFirstTries echoes only the second try of each challenge, which is what 30% loss each way does on average.
func (o *observer) runLosingFirstTries(period time.Duration) {
	for _, n := range o.Table.Neighbors {
		o.silent[n.ID] = true
	}
	for end := o.Self.Now + period; o.Self.Now < end; o.step() {
		for _, n := range o.Table.Neighbors {
			if c := n.Challenge(); c.Tries == 2 && o.Self.Now >= c.LastAt+o.roundTrip {
				o.sync(n, wire.Sync{Echo: c.Nonce + 1})
			}
		}
	}
}

func TestAnIdleGatewayLearnsOfHeavyLossWithinSeconds(t *testing.T) {
	o := newObserver(t)
	o.Self.Joined = true
	o.runLosingFirstTries(4 * time.Second)
	if loss := o.Pacer.Loss(); loss < peer.HeavyLoss {
		t.Errorf("it takes its loss to be %.2f", loss)
	}
}

func TestOneLostTryCostsOnlyAFewProbes(t *testing.T) {
	o := newObserver(t)
	o.Self.Joined = true
	began := o.Self.Now
	o.sync(o.Table.Neighbors[0], wire.Sync{Nonce: 0x101})
	o.run(300 * ms)
	probed := 0
	for _, n := range o.Table.Neighbors {
		if n.EchoedAt() > began && !adjacent(n) {
			probed++
		}
	}
	if probed != 1 {
		t.Errorf("%d far neighbors were probed", probed)
	}
}

func adjacent(n *overlay.Neighbor) bool { return n.ID == ownID-1 || n.ID == ownID+1 }
