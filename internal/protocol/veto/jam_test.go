package veto_test

import (
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/coretest"
	"fernmoor.example/fernmoor/internal/protocol/repairtest"
	"fernmoor.example/fernmoor/internal/protocol/safety"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

func TestAFullLinkThatIsHeardDirectlyProvesNoBlock(t *testing.T) {
	for _, c := range []struct{ full, relayed, proves bool }{{true, false, false}, {true, true, true}, {false, false, true}} {
		r, lost := newRig(), right[0]
		r.Detector.OnSync(r.Neighbor(lost), &wire.Sync{Neighbor: true, Slowed: true, Flooded: c.full})
		r.miss(lost)
		r.wait(time.Second)
		r.testimony(wire.Testimony{Walled: true}, 0, lost)
		from := repairtest.From(lost)
		if c.relayed {
			from.Via = coretest.Peer(bridge).Address
		}
		r.HeardFrom(from)
		if named := r.pass(safety.VetoEvery, idle); slices.Contains(named, stranger) != c.proves {
			t.Errorf("%+v: it named %d", c, named)
		}
	}
}
