package sim

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// watchKeepers returns the set of gateways that queries are diverted to. The caller may clear it.
func watchKeepers(nodes []*Node) map[wire.Pointer]bool {
	diverted := map[wire.Pointer]bool{}
	for _, n := range nodes {
		n.OnSend = func(_ netip.AddrPort, datagram []byte) {
			eachMessage(datagram, func(m wire.Message) {
				if q, ok := m.(*wire.Query); ok && q.Way == wire.Last && q.Purpose == wire.Locate && !q.Doubt {
					diverted[q.To] = true
				}
			})
		}
	}
	return diverted
}

func TestKeepersThatDieAreReplaced(t *testing.T) {
	f, nodes := convergedFleet(t, crowdFleet)
	hot := nodes[77]
	keepers := watchKeepers(nodes)
	calls := f.schedule(6*time.Second, crowdRate, except(nodes, hot), *LookupCall(hot.ID()))
	f.RunFor(2 * time.Second)
	if len(keepers) == 0 {
		t.Fatal("the crowd got no keepers")
	}
	for keeper := range keepers {
		f.At(keeper.Address).PowerCut()
	}
	// Word that it is to be spared lasts longer than this, so it is no mere renewal that replaces them.
	f.RunFor(3 * time.Second)
	replacedAt := f.Now()
	clear(keepers)
	calls = slices.DeleteFunc(f.finish(calls), func(c *Call) bool { return c.Aborted })
	for keeper := range keepers {
		if f.At(keeper.Address) == nil {
			t.Errorf("queries still go to the dead keeper %v", keeper)
		}
	}
	if len(keepers) == 0 {
		t.Error("no keepers took over")
	}
	f.mustMostlyGet(search.Found, replacedAt, calls)
}

// Such answers are limited by the bytes of a keeper's budget, not by its datagrams.
func TestKeepersAreEnoughForTheLongestAnswers(t *testing.T) {
	t.Parallel()
	f, _, calls := longAnswerCrowd(t)
	f.mustMostlyGet(search.Found, 0, calls)
}

// eachMessage opens a datagram of the default fleet.
func eachMessage(datagram []byte, visit func(wire.Message)) {
	_, payload, err := wire.NewSealer(skipplus.DefaultNetwork, []wire.Key{FleetKey}).Open(nil, datagram)
	for decoder := new(wire.Decoder); err == nil && len(payload) > 0; {
		var m wire.Message
		if m, payload, err = decoder.Next(payload); err == nil {
			visit(m)
		}
	}
}
