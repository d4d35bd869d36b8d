package sim

import (
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/base/knownbug"
	"fernmoor.example/fernmoor/internal/protocol/coretest/issuer"
	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

func unmarkedDenial(origin, target *Node) error {
	if answer := origin.Lookup(target.ID()); answer.Outcome == search.NotFound && !answer.Partitioned {
		return fmt.Errorf("%v is denied with no mark", target.ID())
	}
	return nil
}

func TestASiteWithCertificatesThatIsHeardOneWayIsNotDenied(t *testing.T) {
	f, nodes := certifiedFleet(t, 1, 12)
	var site []*Node
	for i := range 4 {
		site = append(site, f.Add(nodes[5].ID()+skipplus.ID(i+1), FieldLink))
		site[i].Start(site[0].Address())
	}
	f.mustSettle(site)
	f.RunFor(time.Minute)
	f.Block(nodes, site)
	site[3].Start(nodes[0].Address())
	f.RunFor(30 * time.Second)
	knownbug.Always(t, "n-heard-site-with-certificates-is-denied", unmarkedDenial(nodes[1], site[0]))
	f.mustFind(nodes[1], nodes[9])
}

func TestARevocationDuringStepTwoSparesThoseBeyondACut(t *testing.T) {
	f, nodes := certifiedFleet(t, 1, 12)
	next, straggler := issuer.New("new"), nodes[11]
	heal := f.Partition(nodes[11:])
	trustBoth := func(n *Node) {
		n.PowerCut()
		n.Install(f.Authority.Issue(n.ID()).Under(next.Trust(f.Authority)))
		n.Start(nodes[0].Address(), nodes[1].Address())
		f.mustJoin(n)
	}
	for _, n := range nodes[:11] {
		trustBoth(n)
	}
	nodes[0].Revoke(next.Revocation(1))
	heal()
	f.RunFor(2 * time.Minute)
	knownbug.Always(t, "r121-authority-change-splits-the-fleet", unmarkedDenial(nodes[0], straggler))
	trustBoth(straggler)
	f.mustSettle(nodes)
}

func TestSixRevocationsASecondKeepNoKeyInUse(t *testing.T) {
	f, nodes := certifiedFleet(t, 1, 30)
	var shown error
	firstSeen := map[wire.Key]time.Duration{}
	for second := range 120 {
		if second%5 == 0 {
			f.revokeOthers(nodes[second/5*7%len(nodes)], 30)
		}
		if f.RunFor(time.Second); shown == nil {
			shown = f.oldKey(firstSeen)
		}
	}
	knownbug.Sometimes(t, "r152-revocations-in-a-row-keep-the-key", shown)
	f.RunFor(repairLimit)
	f.mustShareOneKey(nodes)
}

func TestStrangersCannotKeepANewcomerFromItsSeed(t *testing.T) {
	f, nodes := certifiedFleet(t, 1, 12)
	seed, newcomer, encoder := nodes[0], f.Add(1, FieldLink), new(wire.Encoder)
	junk := wire.NewSealer(skipplus.DefaultNetwork, []wire.Key{{}}).Seal(nil, wire.Header{Sender: 2, Boot: 1},
		encoder.Append(encoder.Append(nil, &wire.Keying{Step: wire.Refusal}), &wire.Keying{Step: wire.Hello, Sender: 2, Number: 2}))
	newcomer.Start(seed.Address())
	for range 40_000 {
		seed.Inject(netip.MustParseAddrPort("192.0.2.1:7470"), slices.Clone(junk))
		f.RunFor(time.Millisecond / 4)
	}
	var shown error
	if !isJoined(newcomer) {
		shown = errors.New("it has not joined in 10 s")
	}
	knownbug.Sometimes(t, "r092-strangers-crowd-out-newcomers", shown)
	f.mustJoin(newcomer)
}

func TestARotationDuringAMoveEndsTheKeyOfAThiefThatRuns(t *testing.T) {
	f, nodes := certifiedFleet(t, 1, 12)
	filers, borrowers, key := nodes[:7], nodes[7:], wire.Key{2}
	for _, n := range filers {
		n.Config.Keys = []wire.Key{FleetKey}
		n.Start(borrowers[0].Address())
	}
	f.RunFor(repairLimit)
	for _, keys := range [][]wire.Key{{FleetKey, key}, {key, FleetKey}, {key}} {
		for _, n := range filers[:6] {
			n.SetKeys(keys...)
		}
		f.RunFor(time.Minute)
	}
	var shown error
	if slices.ContainsFunc(borrowers, func(n *Node) bool { return slices.Contains(keysOf(n), FleetKey) }) {
		shown = errors.New("a gateway with no key file still accepts the retired key")
	}
	knownbug.Sometimes(t, "r122-rotation-strands-a-gateway", shown)
	f.mustAll(borrowers, f.Now(), 0, "it accepts the new key", func(n *Node) bool { return slices.Contains(keysOf(n), key) })
	f.mustNeverGet(search.NotFound, f.finish(f.load(allBut(nodes, filers[6]), time.Minute)))
}
