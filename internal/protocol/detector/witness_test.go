package detector_test

import (
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/safety"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

func TestANarrowNeighborCountsAsASlowWitness(t *testing.T) {
	dear := uint8(4 * base.UsualCost / wire.SlackUnit)
	for name, c := range map[string]struct {
		says wire.Sync
		slow bool
	}{
		"a narrow link":   {wire.Sync{Neighbor: true, Slowed: true, Cost: dear}, true},
		"one low reading": {wire.Sync{Neighbor: true, Slowed: true}, false},
	} {
		o := newObserver(t)
		o.Detector.OnSync(o.Table.Neighbors[0], &c.says)
		stated := time.Duration(o.Detector.Own.Slowest(o.Table.Neighbors[1])) * wire.SlackUnit
		if stated >= safety.CrowdedRelay != c.slow {
			t.Errorf("%s is stated as %v", name, stated)
		}
	}
}

func TestAllNeighborsAreToldAtOnceOfASlowWitness(t *testing.T) {
	o := newObserver(t)
	slow := o.Table.Neighbors[0]
	o.slack[slow.ID] = uint8(time.Second / wire.SlackUnit)
	o.Detector.Probe(slow)
	o.run(time.Second)
	for _, n := range o.Table.Neighbors[1:] {
		if n.ToldSlowest < o.slack[slow.ID] {
			t.Errorf("%v was last told %d", n.ID, n.ToldSlowest)
		}
	}
}

func TestAllNeighborsAreToldOnceNoWitnessIsSlow(t *testing.T) {
	o := newObserver(t)
	slow := o.Table.Neighbors[0]
	for _, slack := range []uint8{uint8(time.Second / wire.SlackUnit), 0} {
		o.slack[slow.ID] = slack
		o.sync(slow, wire.Sync{Slack: slack})
		o.run(time.Second)
	}
	o.Detector.Audit()
	o.run(time.Second)
	for _, n := range o.Table.Neighbors {
		if n.ToldSlowest != 0 {
			t.Errorf("%v was last told %d", n.ID, n.ToldSlowest)
		}
	}
}
