package sim

import (
	"cmp"
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/coretest/issuer"
	"fernmoor.example/fernmoor/internal/protocol/credential"
	"fernmoor.example/fernmoor/internal/protocol/keyring"
	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// certifiedFleet begins with no key in common. FERNMOOR_GATEWAYS overrides its size.
func certifiedFleet(t *testing.T, seed uint64, size int) (fleet, []*Node) {
	t.Helper()
	t.Parallel()
	_, _ = fmt.Sscan(os.Getenv("FERNMOOR_GATEWAYS"), &size)
	f, nodes := newFleet(t, Settings{Seed: seed, Certificates: true}, size)
	for _, n := range nodes {
		n.Start(nodes[0].Address(), nodes[size/2].Address())
	}
	f.mustSettle(nodes)
	f.RunFor(time.Minute)
	f.mustShareOneKey(nodes)
	return f, nodes
}

func keysOf(n *Node) []wire.Key {
	_, keys := n.Keyring()
	return keys
}

func (f fleet) mustShareOneKey(nodes []*Node) {
	f.t.Helper()
	for _, n := range nodes {
		if keys := keysOf(n); len(keys) != 1 || keys[0] != keysOf(nodes[0])[0] {
			f.t.Fatalf("%v accepts %.4x, and %v %.4x", n.ID(), keys, nodes[0].ID(), keysOf(nodes[0]))
		}
	}
}

// mustAll runs until something holds of all nodes, and logs how long after a time that was.
func (f fleet) mustAll(nodes []*Node, since, limit time.Duration, what string, holds func(*Node) bool) {
	f.t.Helper()
	lacking := func(n *Node) bool { return !holds(n) }
	if !f.RunUntil(since+limit-f.Now(), func() bool { return !slices.ContainsFunc(nodes, lacking) }) {
		f.t.Fatalf("%s: not at %v within %v", what, nodes[slices.IndexFunc(nodes, lacking)].ID(), limit)
	}
	f.t.Logf("%s: after %v", what, f.Now()-since)
}

// load has the nodes ask about each other, one request a second for three of them. A tenth are ranges.
func (f fleet) load(nodes []*Node, period time.Duration) (calls []*Call) {
	gap := 3 * time.Second / time.Duration(len(nodes))
	for i := range int(period / gap) {
		target := nodes[i*7919%len(nodes)].ID()
		call := LookupCall(target)
		if i%10 == 0 {
			call = RangeCall(skipplus.Range{From: target, To: target + 10*idSpacing})
		}
		nodes[i%len(nodes)].Ask(f.Now()+time.Duration(i)*gap, call)
		calls = append(calls, call)
	}
	return calls
}

// mustAnswer wants every call that is not about some gateways to find its first id.
func (f fleet) mustAnswer(calls []*Call, except ...*Node) {
	f.t.Helper()
	for _, call := range f.finish(calls) {
		a := call.Answer
		right := a.Outcome == search.Found || a.Outcome == search.Complete && len(a.Members) > 0 && a.Members[0].ID == call.Range.From
		if !right && !slices.ContainsFunc(except, func(n *Node) bool { return call.Range.Contains(n.ID()) }) {
			f.t.Fatalf("%v asked for %v at %v: %+v", call.Origin.ID(), call.Range, call.Began, a)
		}
	}
}

func (f fleet) revoke(through, stolen *Node) {
	through.Revoke(f.Authority.Revocation(stolen.Config.Credentials.Number))
}

// mustShutOut holds the fleet to the limits of a revocation, from now on.
func (f fleet) mustShutOut(others []*Node, known []wire.Key, stolen ...*Node) {
	f.t.Helper()
	began := f.Now()
	for _, s := range stolen {
		f.mustAll(others, began, 10*time.Second, "the revocation is known", func(n *Node) bool {
			table, _ := n.Keyring()
			return table.Get(skipplus.ID(s.Config.Credentials.Number)).Version > 0
		})
	}
	for _, s := range stolen {
		f.mustAll(others, began, 10*time.Second, "it is nobody's neighbor", func(n *Node) bool { return !holdsID(n, s.ID()) })
	}
	f.mustAll(others, began, time.Minute, "the old keys are useless", func(n *Node) bool {
		return !slices.ContainsFunc(keysOf(n), func(key wire.Key) bool { return slices.Contains(known, key) })
	})
}

func holdsID(n *Node, id skipplus.ID) bool {
	for _, neighbor := range n.Status().Neighbors {
		if neighbor.ID == id {
			return true
		}
	}
	return false
}

func TestARevocationShutsOutOneGatewayAndNoOther(t *testing.T) {
	f, nodes := certifiedFleet(t, 1, 100)
	stolen, stale, empty := nodes[40], nodes[70], nodes[71]
	stale.Stop()
	empty.Stop()
	f.RunFor(30 * time.Second)
	empty.SetDisk(nil)
	others, old := allBut(f.Up(), stolen), keysOf(stolen)
	calls := f.load(others, time.Minute)
	f.revoke(nodes[3], stolen)
	f.mustShutOut(others, old, stolen)
	f.mustAnswer(calls, stolen)
	f.mustNeverGet(search.Found, f.keepAsking(3*time.Second, others, stolen.ID()))

	stolen.PowerCut()
	stolen.SetDisk(nil)
	for _, n := range []*Node{stale, empty, stolen} {
		n.Start(nodes[0].Address(), stale.Address())
	}
	f.mustJoin(stale)
	f.mustJoin(empty)
	f.mustWarn(stolen, base.WarnRevoked)
	f.mustShareOneKey(append(others, stale, empty))
	if slices.Contains(keysOf(stolen), keysOf(stale)[0]) {
		t.Fatal("it has the new key")
	}

	stolen.Config.Credentials = f.Authority.Enroll(stolen.ID())
	stolen.Start(nodes[0].Address())
	f.mustJoin(stolen)
	f.mustFind(nodes[39], stolen)
}

func TestRevocationsOnBothSidesOfACutMerge(t *testing.T) {
	f, nodes := certifiedFleet(t, 2, 90)
	third := len(nodes) / 3
	heal, west, east := f.Partition(nodes[:third]), nodes[5], nodes[2*third]
	f.RunFor(30 * time.Second)
	f.revoke(nodes[1], east)
	f.revoke(nodes[third], west)
	f.RunFor(time.Minute)
	known, others := slices.Concat(keysOf(west), keysOf(east)), allBut(nodes, west, east)
	calls := slices.Concat(f.load(others[:third-1], time.Minute), f.load(others[third-1:], time.Minute))
	heal()
	// No protocol knows of a heal before a datagram has crossed.
	f.RunUntil(repairLimit, func() bool {
		return slices.ContainsFunc(others, func(n *Node) bool { table, _ := n.Keyring(); return table.Summary().Len == 2 })
	})
	f.mustShutOut(others, known, west, east)
	f.mustAnswer(calls, west, east)
	f.mustSettle(others)
	f.mustFind(nodes[1], nodes[third])
}

func TestTheNextKeyCrossesABridge(t *testing.T) {
	f, nodes := certifiedFleet(t, 4, 30)
	site, rest := nodes[:4], nodes[5:]
	f.Block(site, rest)
	f.Block(rest, site)
	f.RunFor(time.Minute)
	calls, old := f.load(nodes, time.Minute), keysOf(nodes[0])
	for _, call := range calls {
		call.Timeout = 10 * time.Second // With only a key too, one in a thousand takes over 3 s across a bridge.
	}
	rest[0].Revoke(f.Authority.Revocation(1))
	f.mustAll(nodes, f.Now(), 5*time.Second, "the next key is accepted", func(n *Node) bool { return len(keysOf(n)) > 1 })
	f.mustShutOut(nodes, old)
	f.mustAnswer(calls)
}

func TestAGatewayWithNoKeyFileKnowsThatOthersHaveOne(t *testing.T) {
	f, nodes := convergedFleet(t, 12)
	f.Authority = issuer.New("fleet")
	first, second := nodes[10], nodes[11]
	for i, n := range append(nodes, second) {
		n.Stop()
		f.RunFor(time.Second)
		if n == first || n == second {
			n.Config.Keys = nil
		}
		n.Config.Credentials = cmp.Or(n.Config.Credentials, f.Authority.Enroll(n.ID()))
		n.Start(nodes[min(max(i-1, 1), 10)].Address())
		f.mustJoin(n)
		if n.current().KeyFileUse(nil).State != keyring.KeyFileShown {
			t.Errorf("start %d knows of none", i)
		}
	}
}

func TestAStreamOfRevocationsFailsNoRequest(t *testing.T) {
	f, nodes := certifiedFleet(t, 3, 60)
	calls := f.load(nodes, 5*time.Minute)
	// Some come just as the last one's key begins to seal.
	for i := range 40 {
		nodes[i].Revoke(f.Authority.Revocation(credential.Number(i + 1)))
		f.RunFor([...]time.Duration{12900 + 30*time.Duration(i), 300, 2000, 9000}[i%4] * time.Millisecond)
	}
	f.mustAnswer(calls)
	f.mustShareOneKey(nodes)
	nodes[7].PowerCut()
	nodes[7].SetDisk(nil)
	nodes[7].Start(nodes[0].Address())
	f.mustJoin(nodes[7])
}

func TestAFleetMovesToCertificatesWhileItRuns(t *testing.T) {
	f, nodes := convergedFleet(t, 40)
	f.Authority = issuer.New("fleet")
	laggard, moved := nodes[20], allBut(nodes, nodes[20])
	for i, n := range moved {
		calls := f.load(allBut(nodes, n), 4*time.Second)
		n.Stop()
		f.RunFor(time.Second)
		n.Config.Credentials = f.Authority.Enroll(n.ID())
		n.Start(moved[(i+1)%len(moved)].Address())
		f.mustJoin(n)
		f.mustAnswer(calls, n)
		f.mustFind(laggard, n)
		f.mustFind(n, laggard)
		f.mustWarn(n, base.WarnFleetKey)
	}
	calls := f.load(moved, time.Minute)
	moved[0].Revoke(f.Authority.Revocation(credential.FleetKey))
	f.mustShutOut(moved, []wire.Key{FleetKey})
	f.mustAnswer(calls, laggard)
	f.mustNeverGet(search.Found, f.keepAsking(3*time.Second, moved, laggard.ID()))
	f.mustWarn(laggard, base.WarnWrongKey)

	laggard.Config.Credentials = f.Authority.Enroll(laggard.ID())
	laggard.Start(moved[0].Address())
	f.mustJoin(laggard)
	f.mustFind(moved[0], laggard)
}

func TestAFleetWithCertificatesRecoversFromJunk(t *testing.T) {
	for seed := range uint64(6) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			f, nodes := certifiedFleet(t, seed, 30)
			stolen, others := nodes[9], allBut(nodes, nodes[9])
			f.revoke(nodes[0], stolen)
			f.RunFor(time.Duration(seed) * 10 * time.Second)
			f.RunFor(time.Second)
			stolen.PowerCut()
			stolen.SetDisk(nil)
			for i, n := range others {
				if seed%2 == 0 || i%3 == 0 {
					n.Scramble([]wire.Pointer{stolen.Pointer(), nodes[i].Pointer(), nodes[(i+5)%len(nodes)].Pointer()})
				}
			}
			stolen.Start(nodes[0].Address(), nodes[3].Address())
			f.mustSettle(others)
			f.RunFor(time.Minute)
			f.mustShareOneKey(others)
			f.mustShutOut(others, keysOf(stolen), stolen)
			f.mustAnswer(f.load(others, 10*time.Second))
		})
	}
}

func allBut(nodes []*Node, some ...*Node) []*Node {
	return slices.DeleteFunc(slices.Clone(nodes), func(n *Node) bool { return slices.Contains(some, n) })
}
