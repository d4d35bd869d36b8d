package sim

import (
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/coretest/issuer"
	"fernmoor.example/fernmoor/internal/protocol/credential"
	"fernmoor.example/fernmoor/internal/protocol/register"
	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
	"fernmoor.example/fernmoor/internal/runtime/link"
)

func (f fleet) install(n *Node, by *issuer.Authority, trust *credential.Trust) {
	f.t.Helper()
	n.PowerCut()
	n.Install(by.Issue(n.ID()).Under(trust))
	n.Start(f.Nodes()[0].Address(), f.Nodes()[1].Address())
	f.mustAll([]*Node{n}, f.Now(), 25*time.Second, "it has joined", isJoined)
}

// handOver takes a fleet through step 4 of replacing the authority, and returns the new one.
func (f fleet) handOver() *issuer.Authority {
	next := issuer.New("new")
	for _, by := range []*issuer.Authority{f.Authority, next} {
		for _, n := range f.Nodes() {
			f.install(n, by, next.Trust(f.Authority))
		}
	}
	f.Nodes()[0].Revoke(next.Renewal(register.Table{}.All())...)
	f.RunFor(time.Minute)
	return next
}

// Release 0.6.0 counts it, and a newcomer must have it before it may hand the key on.
func TestKeysFollowTheOldAuthorityUntilAGatewayDropsIt(t *testing.T) {
	f, nodes := certifiedFleet(t, 1, 12)
	next := f.handOver()
	f.revokeOthers(nodes[0], 1)
	f.mustShutOut(nodes, keysOf(nodes[0]))

	// A stranger says that one has, and tries to make a member say so.
	public := wire.NewSealer(skipplus.DefaultNetwork, []wire.Key{{}})
	for _, m := range []wire.Message{&wire.Digest{Topic: 2}, &wire.Excerpt{Topic: 1, Entries: []wire.AgedEntry{{Entry: wire.Entry{Key: 1, Version: 1}}}}} {
		nodes[3].Inject(nodes[4].Address(), public.Seal(nil, wire.Header{Sender: 1, Boot: 1}, new(wire.Encoder).Append(nil, m)))
	}
	f.RunFor(time.Minute)
	f.mustAll(nodes, f.Now(), 0, "nothing is set aside", func(n *Node) bool { return n.current().Keyring().Aside.Summary().Len == 0 })

	f.install(nodes[7], next, next.Trust())
	f.RunFor(time.Minute)
	f.mustShareOneKey(nodes)
}

func TestANewcomerInStepFiveGivesNoKeyToAThiefWhoseRevocationLapses(t *testing.T) {
	f, nodes := certifiedFleet(t, 1, 12)
	next := f.handOver()
	thief, newcomer := f.Add(1, FieldLink), nodes[11]
	thief.Install(f.Authority.Issue(thief.ID()).Under(next.Trust(f.Authority)))
	f.revoke(nodes[0], thief)
	f.revokeOthers(nodes[0], 19)
	nodes[0].Revoke(next.Lapse(20))
	f.RunFor(time.Minute)
	for _, n := range nodes[:11] {
		f.install(n, next, next.Trust())
	}
	f.RunFor(time.Minute)
	newcomer.PowerCut()
	newcomer.SetDisk(nil)
	f.install(newcomer, next, next.Trust(f.Authority))
	thief.Start(newcomer.Address())
	if f.RunUntil(time.Minute, func() bool { return slices.Contains(keysOf(thief), keysOf(nodes[0])[0]) }) {
		t.Error("the thief has the key")
	}
	f.mustShareOneKey(nodes)

	// That count says nothing of the certificates that the next change replaces.
	both := issuer.New("third").Trust(next)
	for _, n := range nodes {
		f.install(n, next, both)
	}
}

// The handover changed the key, and came to them only after all the new signatures.
func TestSlowGatewaysStayInWhileTheyFetchARenewal(t *testing.T) {
	f, nodes := certifiedFleet(t, 1, 12)
	next := issuer.New("new")
	trust := next.Trust(f.Authority)
	for _, n := range nodes {
		f.install(n, f.Authority, trust)
	}
	f.revokeOthers(nodes[0], 2500)
	f.RunFor(3 * time.Minute)
	f.Degrade(nodes[10:], link.Profile{KbitS: 64, QueueMs: 200})
	f.RunFor(time.Minute)
	calls := f.load(nodes, 3*time.Minute)
	held, old := nodes[0].Keyring()
	for request := range slices.Chunk(next.Renewal(held.All()), 1024) {
		f.RunFor(5 * time.Second)
		nodes[0].Revoke(request...)
	}
	f.mustShutOut(nodes, old)
	f.mustNeverGet(search.NotFound, f.finish(calls))
}

func TestTheOldAuthoritysKeyEndsHoweverItsLastFriendGoes(t *testing.T) {
	t.Parallel()
	for name, returns := range map[string]bool{"it loses its disk": true, "it dies": false} {
		t.Run(name, func(t *testing.T) {
			f, nodes := certifiedFleet(t, 1, 12)
			next, last := f.handOver(), nodes[11]
			for _, n := range nodes[:11] {
				f.install(n, next, next.Trust())
			}
			f.RunFor(5 * time.Minute)
			givenAway := keysOf(last)[0] // to any gateway of the old authority that has asked it
			last.PowerCut()
			if returns {
				last.Install(next.Enroll(last.ID()))
				last.SetDisk(nil)
				last.Start(nodes[0].Address())
			}
			f.RunFor(3 * time.Minute)
			if slices.Contains(keysOf(nodes[0]), givenAway) {
				t.Fatal("the fleet still takes that key")
			}
			f.RunFor(time.Minute)
			settled := keysOf(nodes[0])
			f.RunFor(5 * time.Minute)
			if f.mustShareOneKey(f.Up()); !slices.Equal(keysOf(nodes[0]), settled) {
				t.Error("the key goes on changing")
			}
		})
	}
}
