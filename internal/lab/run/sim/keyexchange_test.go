package sim

import (
	"fmt"
	"net/netip"
	"os"
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/lab/judge/record"
	"fernmoor.example/fernmoor/internal/protocol/coretest/issuer"
	"fernmoor.example/fernmoor/internal/protocol/credential"
	"fernmoor.example/fernmoor/internal/protocol/keyring"
	"fernmoor.example/fernmoor/internal/protocol/register"
	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// rsaChainBytes is a gateway's certificate and its issuer's, both signed with RSA 4096.
const rsaChainBytes = 2400

func isJoined(n *Node) bool { return n.Status().Joined }

// revokeOthers revokes certificates that no gateway has.
func (f fleet) revokeOthers(through *Node, count int) {
	entries := make([]register.Entry, count)
	for i := range entries {
		entries[i] = f.Authority.Revocation(credential.Number(uint64(f.Now())+uint64(i)) * 0x9e3779b97f4a7c15)
	}
	through.Revoke(entries...)
}

// FERNMOOR_CROWD overrides the gateways, the revocations and the bytes of a chain, as in "1000 1000 2400".
func TestACrowdGetsTheKeyFromOneSeed(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ size, revoked, chain int }{"long chains": {300, 0, rsaChainBytes}, "old revocations": {100, 600, 0}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			_, _ = fmt.Sscan(os.Getenv("FERNMOOR_CROWD"), &c.size, &c.revoked, &c.chain)
			f := fleet{NewWorld(Settings{Seed: 1, Certificates: true}), t}
			f.Authority.ChainBytes = c.chain
			for i := range c.size + 6 {
				f.Add(skipplus.ID((i+1)*idSpacing), FieldLink)
			}
			members, crowd := f.Nodes()[:6], f.Nodes()[6:]
			for _, n := range members {
				n.Start(members[0].Address())
			}
			f.mustSettle(members)
			f.revokeOthers(members[3], c.revoked)
			f.RunFor(time.Minute)
			for _, n := range crowd {
				n.Start(members[0].Address())
			}
			calls := f.load(members, 30*time.Second)
			for _, call := range calls {
				call.Timeout = record.Patience
			}
			f.mustAll(crowd, f.Now(), 45*time.Second, "it has joined", isJoined)
			// Each range takes in gateways that are joining, and may be refused during that repair.
			f.mustAnswer(slices.DeleteFunc(f.finish(calls), func(c *Call) bool { return c.Range.From < c.Range.To && c.Answer.Outcome == search.Retry }))
			f.mustKeepBudget()
		})
	}
}

// oldKey names one that is accepted a minute after it was first seen.
func (f fleet) oldKey(firstSeen map[wire.Key]time.Duration) error {
	for _, n := range f.Up() {
		for _, key := range keysOf(n) {
			if _, seen := firstSeen[key]; !seen {
				firstSeen[key] = f.Now()
			} else if f.Now()-firstSeen[key] > time.Minute {
				return fmt.Errorf("%v still accepts a key of %v ago", n.ID(), f.Now()-firstSeen[key])
			}
		}
	}
	return nil
}

// It came back with only the next key, which the second revocation then had all others drop.
func TestAGatewayThatRestartsBetweenTwoRevocationsStaysIn(t *testing.T) {
	f, nodes := certifiedFleet(t, 1, 20)
	f.revokeOthers(nodes[0], 1)
	f.mustAll(nodes[7:8], f.Now(), 5*time.Second, "the next key is accepted", func(n *Node) bool { return len(keysOf(n)) > 1 })
	f.RunFor(100 * time.Millisecond)
	nodes[7].Start(nodes[0].Address())
	f.mustJoin(nodes[7])
	f.revokeOthers(nodes[0], 1)
	f.mustAnswer(f.keepAsking(20*time.Second, nodes, nodes[7].ID()))
}

func TestAStreamOfRevocationsKeepsNoKeyInUse(t *testing.T) {
	t.Parallel()
	for gap, each := range map[time.Duration]int{300: 1, 1400: 1, 7000: 20, 8000: 1} {
		t.Run(fmt.Sprint(gap*time.Millisecond), func(t *testing.T) {
			f, nodes := certifiedFleet(t, 1, 30)
			calls, firstSeen := f.load(nodes[1:], 100*time.Second), map[wire.Key]time.Duration{}
			nodes[0].Stop()
			for i, began := 0, f.Now(); f.Now()-began < 100*time.Second; i++ {
				f.must(f.oldKey(firstSeen))
				if !nodes[0].Up() && f.Now()-began > time.Minute {
					nodes[0].SetDisk(nil)
					nodes[0].Start(nodes[1].Address())
				}
				f.revokeOthers(nodes[1+i*7%(len(nodes)-1)], each)
				f.RunFor(gap * time.Millisecond)
			}
			if !isJoined(nodes[0]) {
				t.Error("a newcomer has not joined meanwhile")
			}
			f.mustAnswer(calls)
			f.RunFor(time.Minute)
			f.mustShareOneKey(nodes)
		})
	}
}

// The knock that began the exchange was not repeated for over a minute.
func TestAHealGoesOnAsSoonAsTheKeyHasCome(t *testing.T) {
	t.Parallel()
	for bothSides, limit := range map[bool]time.Duration{false: 3 * time.Second, true: 25 * time.Second} {
		t.Run(fmt.Sprint("both sides revoke: ", bothSides), func(t *testing.T) {
			f, nodes := certifiedFleet(t, 1, 120)
			site, rest := nodes[60:62], allBut(nodes, nodes[60:62]...)
			kept := f.At(site[1].Status().Neighbors[0].Address)
			heal := f.Partition(site)
			f.RunFor(10 * time.Second)
			if f.revokeOthers(rest[0], 2); bothSides {
				site[0].Revoke(f.Authority.Revocation(1))
			}
			// Only the site can knock, and only one of its knocks gets through.
			for i, n := range site {
				n.Readdress(f.Address(len(nodes) + i))
				n.Start(site[0].Address())
			}
			f.Block(site[:1], rest)
			f.Block(site[1:], allBut(rest, kept))
			f.RunFor(4 * time.Minute)
			if heal(); !holdsID(site[1], site[0].ID()) {
				t.Fatal("the site has fallen apart")
			}
			f.mustAll(site[1:], f.Now(), repairLimit, "a knock has crossed", func(n *Node) bool { table, _ := n.Keyring(); return table.Summary().Len >= 2 })
			f.mustAll(site[1:], f.Now(), limit, "it has met the fleet", func(n *Node) bool { return len(n.Status().Neighbors) > 1 })
		})
	}
}

func TestGatewaysWithNoKeyFileFollowItsRotation(t *testing.T) {
	t.Parallel()
	f, nodes := newFleet(t, Settings{Seed: 1}, 40)
	f.Authority = issuer.New("fleet")
	filers, borrowers := nodes[:15], nodes[15:]
	for _, group := range [][]*Node{filers, borrowers} {
		for _, n := range group {
			if n.Config.Credentials = f.Authority.Enroll(n.ID()); slices.Contains(borrowers, n) {
				n.Config.Keys = nil
			}
			n.Start(nodes[0].Address())
		}
		f.mustSettle(f.Up())
	}
	old := FleetKey
	for turn := range byte(4) {
		key := wire.Key{turn + 2}
		for _, keys := range [][]wire.Key{{old, key}, {key, old}, {key}} {
			calls := f.load(nodes, 40*time.Second)
			for _, n := range filers {
				n.SetKeys(keys...)
				f.RunFor(time.Duration(turn) * time.Second)
			}
			f.mustAnswer(calls)
		}
		f.mustAll(nodes, f.Now(), time.Minute, "only the new key counts", func(n *Node) bool { return slices.Equal(keysOf(n), []wire.Key{key}) })
		// One returns with the file that it had before.
		filers[9].SetKeys(old)
		f.RunFor(15 * time.Second)
		f.mustShareOneKey(borrowers)
		filers[9].SetKeys(key)
		f.mustSettle(nodes)
		f.RunFor(30 * time.Second)
		old = key
	}
}

// An agent asked only its neighbors.
func TestAKeyFileIsKnownFarFromItsGateway(t *testing.T) {
	f, nodes := certifiedFleet(t, 1, 60)
	nodes[0].Config.Keys = []wire.Key{FleetKey}
	nodes[0].Start(nodes[1].Address())
	f.mustAll(nodes, f.Now(), repairLimit, "it would refuse a revocation", func(n *Node) bool {
		known := n.current().KeyFileUse(nil).State == keyring.KeyFileShown
		return known
	})
}

// They used up the one allowance for all that comes under the public key.
func TestStrangersCannotKeepTheNextKeyFromAGateway(t *testing.T) {
	f, nodes := certifiedFleet(t, 1, 20)
	victim, old := nodes[7], keysOf(nodes[7])[0]
	sealer := wire.NewSealer(skipplus.DefaultNetwork, []wire.Key{{}})
	junk := sealer.Seal(nil, wire.Header{Sender: 1, Boot: 1}, new(wire.Encoder).Append(nil, &wire.Keying{Step: wire.Refusal}))
	f.revokeOthers(nodes[0], 1)
	for range 10 * time.Second / time.Millisecond {
		victim.Inject(netip.MustParseAddrPort("192.0.2.1:7470"), slices.Clone(junk))
		f.RunFor(time.Millisecond / 4)
		victim.Inject(netip.MustParseAddrPort("192.0.2.1:7470"), slices.Clone(junk))
		f.RunFor(time.Millisecond / 4)
	}
	if slices.Equal(keysOf(victim), []wire.Key{old}) {
		t.Error("it has only the old key")
	}
}

// A gateway that has moved is found only through its own knocks.
func TestAStrangersRefusalsKeepNoGatewayOut(t *testing.T) {
	const gap = 3 * time.Second
	f, nodes := certifiedFleet(t, 1, 20)
	victim := nodes[7]
	sealer := wire.NewSealer(skipplus.DefaultNetwork, []wire.Key{{}})
	refusal := sealer.Seal(nil, wire.Header{Sender: 1, Boot: 1}, new(wire.Encoder).Append(nil, &wire.Keying{Step: wire.Refusal}))
	refuseFor := func(period time.Duration) {
		for range period / gap {
			victim.Inject(netip.MustParseAddrPort("192.0.2.1:7470"), slices.Clone(refusal))
			f.RunFor(gap)
		}
	}
	heal := f.Partition([]*Node{victim})
	victim.PowerCut()
	victim.Readdress(f.Address(100))
	victim.Start(nodes[0].Address())
	refuseFor(3 * time.Minute)
	heal()
	refuseFor(30 * time.Second)
	if answer := nodes[0].Lookup(victim.ID()); answer.Outcome != search.Found {
		t.Errorf("30 s after the heal it gets %v", answer.Outcome)
	}
}

// mustKeepKeysInCommon runs for a period. Two gateways in a row may lack a common key only for the time of a greeting.
func (f fleet) mustKeepKeysInCommon(nodes []*Node, period time.Duration) {
	f.t.Helper()
	const longestApart = 4 * time.Second
	apart := make([]time.Duration, len(nodes))
	for range period / time.Second {
		f.RunFor(time.Second)
		for i, n := range nodes[1:] {
			apart[i] += time.Second
			if slices.ContainsFunc(keysOf(n), func(key wire.Key) bool { return slices.Contains(keysOf(nodes[i]), key) }) {
				apart[i] = 0
			}
			if apart[i] > longestApart {
				f.t.Fatalf("at %v, %v and %v have had no key in common for %v", f.Now(), nodes[i].ID(), n.ID(), apart[i])
			}
		}
	}
}

// The fleet sealed with a key that they could not get before they had fetched all.
func TestGatewaysStayInWhileTheyFetchManyRevocations(t *testing.T) {
	t.Parallel()
	for _, slow := range []int{2, 11} {
		t.Run(fmt.Sprint(slow, " are slow"), func(t *testing.T) {
			t.Parallel()
			f := fleet{NewWorld(Settings{Seed: 1, Certificates: true}), t}
			for i := range 12 {
				radio := FieldLink
				if i >= 12-slow {
					radio.KbitS = 64
				}
				f.Add(skipplus.ID((i+1)*idSpacing), radio)
			}
			nodes := f.Nodes()
			f.must(f.Converge(nodes))
			f.RunFor(time.Minute)
			calls := f.load(nodes, 4*time.Minute)
			f.revokeOthers(nodes[0], 3000)
			f.mustKeepKeysInCommon(nodes, 4*time.Minute)
			f.mustNeverGet(search.NotFound, f.finish(calls))
			f.mustAll(nodes, f.Now(), 15*time.Minute, "it has one key", func(n *Node) bool { return slices.Equal(keysOf(n), keysOf(nodes[0])[:1]) })
		})
	}
}

// Their echoes waited for chains, and the repeats of both kept their links full for minutes.
func TestSlowGatewaysWithLongChainsJoinInTime(t *testing.T) {
	t.Parallel()
	f := fleet{NewWorld(Settings{Seed: 1, Certificates: true}), t}
	f.Authority.ChainBytes = 700
	for i := range 100 {
		f.Add(skipplus.ID((i+1)*idSpacing), FieldLink)
	}
	nodes, radio := f.Nodes(), FieldLink
	f.must(f.Converge(nodes))
	f.RunFor(40 * time.Second)
	radio.KbitS = 64
	for i := range 6 {
		f.Add(skipplus.ID((50+i*100/13)*idSpacing+8), radio).Start(nodes[0].Address(), nodes[1].Address(), nodes[2].Address())
		f.RunFor(2 * time.Second)
	}
	if !f.RunUntil(repairLimit, f.Exact) {
		t.Error(f.Differences())
	}
}

// These once passed for word of an older release, so that any member could keep a stolen key in use.
func TestNoMembersWordKeepsAKeyInUseThroughAStream(t *testing.T) {
	f, nodes := certifiedFleet(t, 1, 30)
	old, began := keysOf(nodes[0]), f.Now()
	calls := f.load(nodes, 65*time.Second)
	member, neighbor, sealer := nodes[29], nodes[28], wire.NewSealer(skipplus.DefaultNetwork, old)
	word := new(wire.Encoder).Append(nil, &wire.Digest{Topic: 1})
	word = new(wire.Encoder).Append(word, &wire.Keying{Step: wire.Offer})
	for i := range uint32(65) {
		f.revokeOthers(nodes[0], 1)
		neighbor.Inject(member.Address(), sealer.Seal(nil, wire.Header{Sender: member.ID(), Boot: 1, Counter: i}, word))
		f.RunFor(time.Second)
	}
	f.must(f.oldKey(map[wire.Key]time.Duration{old[0]: began}))
	f.mustShutOut(nodes, old)
	f.mustAnswer(calls)
}
