package sim

import (
	"errors"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/base/knownbug"
	"fernmoor.example/fernmoor/internal/protocol/coretest/issuer"
	"fernmoor.example/fernmoor/internal/protocol/credential"
	"fernmoor.example/fernmoor/internal/protocol/register"
)

// outlastsItsRevoker replaces the revoker under a utility's own CA, and reports whether a revocation that step 3 has missed still holds.
// The old key signs it either beyond a cut before that step, or after all gateways know of the step.
func outlastsItsRevoker(t *testing.T, beyondACut bool) bool {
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
	nodes[0].Revoke(next.Renewal(held.All())...)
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
	return held.Get(missed) != register.Entry{}
}

func TestARevocationFromBeyondACutOutlastsItsRevoker(t *testing.T) {
	if !outlastsItsRevoker(t, true) {
		t.Error("it is lost")
	}
}

func TestAStolenRevokersWorkLapses(t *testing.T) {
	var shown error
	if outlastsItsRevoker(t, false) {
		shown = errors.New("it still revokes after step 5")
	}
	knownbug.Always(t, "n-stolen-revokers-work-stays", shown)
}
