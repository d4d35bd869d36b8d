package sim

import (
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/coretest/issuer"
	"fernmoor.example/fernmoor/internal/protocol/credential"
	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// outlastsItsRevoker replaces the revoker under a utility's own CA, and reports whether a revocation that step 3 has missed still holds.
// The old key signs it either beyond a cut before that step, or after all gateways know of the step.
// If it is listed, step 3 goes by the authority's folder. Otherwise it goes by the agent, as in release 0.6.1.
func outlastsItsRevoker(t *testing.T, beyondACut, listed bool) bool {
	const renewed, missed = 1, 2
	f, nodes := newFleet(t, Settings{Seed: 1}, 12)
	ca := issuer.NewCA(0)
	old, next := ca.Revoker("old"), ca.Revoker("new")
	for _, n := range nodes {
		n.Config.Keys, n.Config.Credentials = nil, ca.Issue(n.ID()).Under(next.Trust(old))
	}
	f.must(f.Converge(nodes))
	revoke := func(n *Node, number credential.Number) {
		n.Revoke(old.Revocation(number))
		f.RunFor(time.Minute)
	}
	revoke(nodes[0], renewed)
	heal := f.Partition(nodes[9:])
	if beyondACut {
		revoke(nodes[9], missed)
	}
	held, _ := nodes[0].Keyring()
	renewal := next.Renewal(held.All())
	if listed && beyondACut {
		renewal = append(renewal, next.Revocation(missed))
	}
	if listed {
		renewal = append(renewal, next.Lapse(0))
	}
	nodes[0].Revoke(renewal...)
	f.RunFor(time.Minute)
	heal()
	f.RunFor(2 * time.Minute)
	if !beyondACut {
		revoke(nodes[9], missed)
	}
	for _, n := range nodes {
		f.install(n, ca, next.Trust())
	}
	f.RunFor(time.Minute)
	f.mustSettle(nodes)
	f.mustShareOneKey(nodes)
	held, _ = nodes[0].Keyring()
	f.mustAll(nodes, f.Now(), 0, "it has the renewed revocation, and agrees on the missed one", func(n *Node) bool {
		own, _ := n.Keyring()
		return next.Trust().Admits(own.Get(renewed)) && own.Get(missed) == held.Get(missed)
	})
	return held.Get(missed).Version != 0
}

func TestARevocationFromBeyondACutOutlastsItsRevoker(t *testing.T) {
	for _, listed := range []bool{false, true} {
		if !outlastsItsRevoker(t, true, listed) {
			t.Errorf("it is lost (listed: %t)", listed)
		}
	}
}

func TestAStolenRevokersWorkLapses(t *testing.T) {
	if outlastsItsRevoker(t, false, true) {
		t.Error("it still revokes after step 5")
	}
}

func TestGatewaysThatMissedADropAreBackWithTheRightFiles(t *testing.T) {
	f, nodes := newFleet(t, Settings{Seed: 1}, 12)
	ca := issuer.NewCA(0)
	old, next := ca.Revoker("old"), ca.Revoker("new")
	certificates := map[*Node]issuer.Certificate{}
	for _, n := range nodes {
		certificates[n] = ca.Issue(n.ID())
		n.Config.Keys, n.Config.Credentials = nil, certificates[n].Under(next.Trust(old))
	}
	f.must(f.Converge(nodes))
	victim, bystander, stolen := nodes[5], nodes[7], nodes[9]
	nodes[0].Revoke(old.Revocation(victim.Config.Credentials.Number), old.Revocation(stolen.Config.Credentials.Number))
	f.RunFor(time.Minute)
	bystander.Stop()
	renewed := old.Revocation(stolen.Config.Credentials.Number)
	nodes[0].Revoke(append(next.Renewal(slices.Values([]wire.Entry{renewed})), next.Lapse(0))...)
	f.RunFor(time.Minute)
	for _, n := range except(nodes, victim, bystander, stolen) {
		n.SetCredentials(certificates[n].Under(next.Trust()))
	}
	f.RunFor(time.Minute)
	victim.SetCredentials(certificates[victim].Under(next.Trust()))
	stolen.SetCredentials(certificates[stolen].Under(next.Trust()))
	bystander.Install(certificates[bystander].Under(next.Trust()))
	bystander.Start(nodes[0].Address())
	f.mustAll([]*Node{victim, bystander}, f.Now(), time.Minute, "it is found", func(n *Node) bool {
		return nodes[0].Lookup(n.ID()).Outcome == search.Found
	})
	f.RunFor(time.Minute)
	f.mustShareOneKey(except(nodes, stolen))
	if !warns(stolen, base.WarnRevoked) {
		t.Errorf("the one whose revocation was renewed warns %v", stolen.Status().Warnings)
	}
}
