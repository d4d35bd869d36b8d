package sim

// These tests play back recorded datagrams, as a faulty radio or an eavesdropper could.

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/search"
)

// tape is what one gateway sent.
type tape struct {
	from      netip.AddrPort
	datagrams [][]byte
}

func tap(n *Node) *tape {
	t := &tape{from: n.Address()}
	n.OnSend = func(_ netip.AddrPort, datagram []byte) { t.datagrams = append(t.datagrams, slices.Clone(datagram)) }
	return t
}

// playBack gives every datagram of a tape to every listener, whoever it was meant for.
func (f fleet) playBack(t tape, listeners []*Node) {
	f.t.Helper()
	if len(t.datagrams) == 0 {
		f.t.Fatal("the tape is empty")
	}
	for _, datagram := range t.datagrams {
		for _, n := range listeners {
			n.Inject(t.from, datagram)
		}
		f.RunFor(100 * time.Millisecond)
	}
}

func TestAReplayRevivesNobody(t *testing.T) {
	f, nodes := convergedFleet(t, fieldFleet)
	dead := nodes[7]
	recorded := tap(dead)
	dead.Start()
	f.mustSettle(nodes)
	f.keepAsking(time.Second, nodes, dead.ID())
	dead.PowerCut()
	f.mustSettle(f.Up())

	f.forbid("revived", func(_ *Node, e base.Event) bool { return e.Kind == base.EventNeighborAdded })
	calls := f.schedule(10*time.Second, 10, f.Up(), *LookupCall(dead.ID()))
	f.playBack(*recorded, f.Up())
	f.mustNeverGet(search.Found, f.finish(calls))
	f.mustSettle(f.Up())
}

func TestAReplayDoesNotPutOffAVerdict(t *testing.T) {
	f, nodes := convergedFleet(t, fieldFleet)
	dead := nodes[7]
	recorded := tap(dead)
	f.RunFor(5 * time.Minute)
	dead.PowerCut()
	recorded.datagrams = recorded.datagrams[:300]
	f.playBack(*recorded, f.Up())
	if !f.Exact() {
		t.Error(f.Differences())
	}
}

func TestAReplayedGoodbyeDropsNobody(t *testing.T) {
	f, nodes := convergedFleet(t, fieldFleet)
	returner := nodes[7]
	recorded := tap(returner)
	returner.Stop()
	f.mustSettle(f.Up())
	returner.OnSend = nil
	returner.Start()
	f.mustSettle(nodes)

	f.forbid("dropped", func(_ *Node, e base.Event) bool { return e.Kind == base.EventNeighborRemoved })
	f.playBack(*recorded, except(nodes, returner))
	f.mustFind(nodes[20], returner)
}
