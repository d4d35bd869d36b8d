package leafkey

import (
	"math/rand/v2"
	"testing"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/coretest/issuer"
	"fernmoor.example/fernmoor/internal/protocol/hostid"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

const leafID, leafBoot = 7, 99

// keyWith returns the key that one side has with another's badge, if it takes that.
func (o *own) keyWith(id skipplus.ID, chain []byte, badge wire.Badge) (wire.Key, bool) {
	self := base.NewSelf(0, o.credentials.ID, skipplus.DefaultNetwork, base.DefaultRound, base.DefaultBudget,
		new(rand.ChaCha8), func(base.Event) {})
	_, key, ok := o.agree(&self, wire.Pointer{ID: id}, chain, &badge)
	return key, ok
}

func TestOnlyTheTwoHaveTheirKey(t *testing.T) {
	authority := issuer.New("fleet")
	host := newOwn(authority.Enroll(hostid.Reserved.From), 0, [32]byte{1: 1})
	leaf := newOwn(authority.Enroll(leafID), leafBoot, [32]byte{1: 2})
	atHost, ok := host.keyWith(leafID, leaf.credentials.Chain, leaf.badge)
	if atLeaf, both := leaf.keyWith(host.credentials.ID, host.credentials.Chain, host.badge); !ok || !both || atHost != atLeaf {
		t.Fatalf("they agree on no key: %t, %t", ok, both)
	}

	thief := newOwn(authority.Enroll(leafID+1), leafBoot, [32]byte{1: 3})
	otherRun, otherKey, signedAnew := leaf.badge, leaf.badge, thief.badge
	otherRun.Boot++
	otherKey.Public = thief.badge.Public
	signedAnew.Signature = thief.credentials.Sign(thief.statement(leafID, &signedAnew))
	for name, badge := range map[string]wire.Badge{"run": otherRun, "key": otherKey, "signer": signedAnew} {
		for _, chain := range [][]byte{leaf.credentials.Chain, thief.credentials.Chain, nil} {
			if _, ok := host.keyWith(leafID, chain, badge); ok {
				t.Errorf("the host takes the leaf's badge with another %s", name)
			}
		}
	}

	copied := leaf.badge
	copied.Signature = thief.credentials.Sign(thief.statement(thief.credentials.ID, &copied))
	if key, _ := host.keyWith(thief.credentials.ID, thief.credentials.Chain, copied); key == atHost {
		t.Error("the leaf's datagrams would pass for those of one that has signed its public key")
	}
}

// This is what each leaf costs a host that has restarted.
func BenchmarkCheckingABadge(b *testing.B) {
	authority := issuer.New("fleet")
	host := newOwn(authority.Enroll(hostid.Reserved.From), 0, [32]byte{1: 1})
	leaf := newOwn(authority.Enroll(leafID), leafBoot, [32]byte{1: 2})
	for b.Loop() {
		host.keyWith(leafID, leaf.credentials.Chain, leaf.badge)
	}
}
