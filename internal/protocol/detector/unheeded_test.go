package detector_test

import (
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/coretest"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

func TestAccusationsThatOutlastTheirAnswersShowAWall(t *testing.T) {
	for name, c := range map[string]struct {
		pairs  int
		repeat time.Duration
		wall   bool
	}{
		"four pairs":                    {4, 3 * time.Second, true},
		"a few blocked gateways":        {3, 3 * time.Second, false},
		"answers that are on their way": {8, time.Second, false},
		"another storm":                 {8, 10 * time.Second, false},
	} {
		o := newObserver(t)
		o.Self.Joined = true
		slow := o.Table.Neighbors[len(o.Table.Neighbors)-1]
		o.slack[slow.ID] = uint8(time.Second / wire.SlackUnit)
		o.sync(slow, wire.Sync{Slack: o.slack[slow.ID]})
		for _, wait := range []time.Duration{c.repeat, 300 * ms} {
			for i, n := range o.Table.Neighbors[:c.pairs] {
				o.Detector.OnSuspect(o.sender(coretest.Peer(skipplus.ID(i+1))), &wire.Suspect{IDs: []skipplus.ID{n.ID}})
			}
			o.run(wait)
		}
		if stands := o.Detector.Helpers.Wall.Bridging(); stands != c.wall {
			t.Errorf("%s: a wall is %t", name, stands)
		}
	}
}
