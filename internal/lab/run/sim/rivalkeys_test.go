package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

// mustOpenEachOther wants each gateway to accept the key with which each other seals.
func (f fleet) mustOpenEachOther(nodes []*Node) {
	f.t.Helper()
	for _, n := range nodes {
		for _, other := range nodes {
			if !slices.Contains(keysOf(n), keysOf(other)[0]) {
				f.t.Fatalf("%v accepts %.2x, and %v seals with %.2x", n.ID(), keysOf(n), other.ID(), keysOf(other)[0])
			}
		}
	}
}

// While an interim key spreads, only the newcomer's own key fits. The joiners took that in place of the fleet's, and formed a fleet apart for 12 s.
func TestJoinersKeepTheFleetsKeyWhenANewcomersIsTheNext(t *testing.T) {
	for seed := range uint64(6) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { joinBesideANewcomer(t, seed) })
	}
}

func joinBesideANewcomer(t *testing.T, seed uint64) {
	f, nodes := certifiedFleet(t, seed, 24)
	stolen, newcomer, joiners := nodes[22:], nodes[21], nodes[4:10]
	for _, n := range slices.Concat(nodes[21:], joiners) {
		n.PowerCut()
	}
	newcomer.SetDisk(nil)
	f.revoke(nodes[0], stolen[0])
	f.RunFor(9 * time.Second)
	f.revoke(nodes[0], stolen[1])
	for _, n := range joiners {
		n.Start(nodes[0].Address())
	}
	f.RunFor(time.Second / 2)
	newcomer.Start(joiners[0].Address())
	f.RunFor(3 * time.Second)
	f.mustOpenEachOther(nodes[:22])
}

// Each side has made its own keys. They agreed on the next one, and could not read each other until that sealed.
func TestGatewaysThatAgreeOnTheNextKeyReadEachOther(t *testing.T) {
	f, nodes := certifiedFleet(t, 1, 24)
	away, stolen := nodes[:3], nodes[22:]
	for _, n := range stolen {
		n.PowerCut()
	}
	heal := f.Partition(away)
	for _, wait := range []time.Duration{20 * time.Second, 3 * time.Second} {
		f.revoke(away[0], stolen[0])
		f.revoke(nodes[10], stolen[0])
		f.RunFor(wait)
		stolen = stolen[1:]
	}
	heal()
	away[0].Introduce(nodes[10].Pointer())
	f.RunFor(6 * time.Second)
	for _, n := range away {
		f.mustFind(n, nodes[20])
		f.mustFind(nodes[20], n)
	}
}

// It seals with the thief's key until the next one's time, and hands that out with its keys.
func TestOneThatReturnsBringsNoOldKeyBack(t *testing.T) {
	f, nodes := certifiedFleet(t, 1, 24)
	away, members, stolen := nodes[:3], nodes[3:22], nodes[22:]
	old := keysOf(stolen[0])[0]
	for _, n := range stolen {
		n.PowerCut()
	}
	heal := f.Partition(away)
	f.revoke(members[0], stolen[0])
	f.RunFor(time.Minute)
	f.revoke(members[0], stolen[1])
	f.RunFor(3 * time.Second)
	heal()
	away[0].Introduce(members[0].Pointer())
	acceptsOld := func(n *Node) bool { return slices.Contains(keysOf(n), old) }
	if f.RunUntil(6*time.Second, func() bool { return slices.ContainsFunc(members, acceptsOld) }) {
		t.Error("a member accepts the thief's key again")
	}
	f.mustFind(members[10], away[0])
}
