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
	"fernmoor.example/fernmoor/internal/protocol/credential"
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
	t.Parallel()
	for _, chain := range []int{0, rsaChainBytes} {
		t.Run(fmt.Sprint(chain), func(t *testing.T) {
			f, nodes := certifiedFleet(t, 1, 12)
			var site []*Node
			for f.Authority.ChainBytes = chain; len(site) < 4; site[len(site)-1].Start(site[0].Address()) {
				site = append(site, f.Add(nodes[5].ID()+skipplus.ID(len(site)+1), FieldLink))
			}
			f.mustSettle(site)
			f.RunFor(time.Minute)
			unblock := f.Block(nodes, site)
			site[3].Start(nodes[0].Address())
			for i := range 100 {
				f.RunFor(3 * time.Second)
				f.must(unmarkedDenial(nodes[i%len(nodes)], site[i%len(site)]))
			}
			if answer := nodes[1].Lookup(nodes[9].ID() + 1); answer.Outcome != search.NotFound || answer.Partitioned {
				t.Errorf("an id of no site gets %+v", answer)
			}
			f.mustFind(nodes[1], nodes[9])
			unblock()
			f.mustSettle(f.Nodes())
		})
	}
}

// The command has the old authority sign it, unless that one's key is lost.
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
	f.RunFor(30 * time.Second)
	for i := range 300 {
		if i == 100 {
			trustBoth(nodes[i%11])
		}
		f.must(unmarkedDenial(nodes[i%11], straggler))
		f.RunFor(5 * time.Second)
	}
	if answer := nodes[0].Lookup(straggler.ID() - 1); answer.Outcome != search.NotFound || answer.Partitioned {
		t.Errorf("an absent id gets %+v", answer)
	}
	var excluded error
	if nodes[0].Lookup(straggler.ID()).Outcome != search.Found {
		excluded = errors.New("it is kept out")
	}
	knownbug.Always(t, "r121-authority-change-splits-the-fleet", excluded)
	trustBoth(straggler)
	f.mustSettle(nodes)
	straggler.PowerCut()
	if f.RunFor(2 * time.Minute); unmarkedDenial(nodes[0], straggler) == nil {
		t.Error("the mark outlasts its cause")
	}
}

func TestAnEndedKeyFileAdmitsNobodyAtAGatewayThatHasLostItsDisk(t *testing.T) {
	f, nodes := certifiedFleet(t, 1, 12)
	nodes[0].Revoke(f.Authority.Revocation(credential.FleetKey))
	f.RunFor(time.Minute)
	filer, thief := nodes[11], f.Add(1, FieldLink)
	heal := f.Partition([]*Node{filer, thief})
	filer.PowerCut()
	filer.SetDisk(nil)
	filer.Config.Keys, thief.Config.Keys, thief.Config.Credentials = []wire.Key{FleetKey}, []wire.Key{FleetKey}, nil
	filer.Start(nodes[0].Address())
	thief.Start(filer.Address())
	isFound := func(after time.Duration) error {
		if f.RunFor(after); filer.Lookup(thief.ID()).Outcome == search.Found {
			return errors.New("a gateway with only the ended key is found")
		}
		return nil
	}
	knownbug.Always(t, "r040-old-copies-miss-revocations", isFound(time.Minute))
	heal()
	f.must(isFound(3 * time.Minute))
}

func TestSixRevocationsASecondKeepNoKeyInUse(t *testing.T) {
	f, nodes := certifiedFleet(t, 1, 30)
	firstSeen := map[wire.Key]time.Duration{}
	for second := range 120 {
		if second%5 == 0 {
			f.revokeOthers(nodes[second/5*7%len(nodes)], 30)
		}
		f.RunFor(time.Second)
		f.must(f.oldKey(firstSeen))
	}
	f.RunFor(repairLimit)
	f.mustShareOneKey(nodes)
}

// flooded returns an error if 8,000 datagrams a second keep a newcomer from its seed. They have each step, a chain's piece and a true greeting.
func flooded(t *testing.T, chain int, source func(i uint16) netip.AddrPort, knowsAuthority bool) error {
	t.Helper()
	f, nodes := certifiedFleet(t, 1, 12)
	seed, overheard := nodes[0], f.Add(2, FieldLink)
	recorded := tap(overheard)
	overheard.Start(seed.Address())
	f.mustJoin(overheard)
	overheard.OnSend, f.Authority.ChainBytes = nil, chain
	newcomer, encoder, public := f.Add(1, FieldLink), new(wire.Encoder), wire.NewSealer(skipplus.DefaultNetwork, []wire.Key{{}})
	greetings := slices.DeleteFunc(recorded.datagrams, func(datagram []byte) bool {
		_, _, err := public.Open(nil, datagram)
		return err != nil
	})
	if knowsAuthority {
		public.WithPass(seed.Config.Credentials.Secrets[0])
	}
	for i := range uint16(48_000) {
		if i == 8000 {
			newcomer.Start(seed.Address())
		}
		var junk []byte
		id := skipplus.ID(i) << 32
		for _, m := range []wire.Message{&wire.Keying{Step: wire.Refusal}, &wire.Certificate{ID: id}, &wire.Keying{Step: wire.Hello, Sender: id, Number: uint64(i)}} {
			junk = encoder.Append(junk, m)
		}
		seed.Inject(source(i), public.Seal(nil, wire.Header{Sender: id, Boot: 1}, junk))
		seed.Inject(source(i), slices.Clone(greetings[0]))
		f.RunFor(time.Millisecond / 4)
	}
	defer f.mustJoin(newcomer)
	if !isJoined(newcomer) {
		return errors.New("it has not joined in 10 s")
	}
	return nil
}

func TestStrangersCannotKeepANewcomerFromItsSeed(t *testing.T) {
	t.Parallel()
	for _, chain := range []int{0, rsaChainBytes} {
		t.Run(fmt.Sprint(chain), func(t *testing.T) {
			if err := flooded(t, chain, func(i uint16) netip.AddrPort { return netip.AddrPortFrom(netip.MustParseAddr("192.0.2.1"), i+1) }, false); err != nil {
				t.Error(err)
			}
		})
	}
}

func forgedAddress(i uint16) netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte{198, 18, byte(i >> 8), byte(i)}), 7470)
}

func TestAFloodThatKnowsTheAuthorityKeepsNoNewcomerOut(t *testing.T) {
	knownbug.Always(t, "s-flood-with-ca-crt", flooded(t, 0, forgedAddress, true))
}

func TestAFloodFromForgedAddressesKeepsNoNewcomerOut(t *testing.T) {
	for _, chain := range []int{0, rsaChainBytes} {
		t.Run(fmt.Sprint(chain), func(t *testing.T) {
			if err := flooded(t, chain, forgedAddress, false); err != nil {
				t.Error(err)
			}
		})
	}
}

func TestARotationDuringAMoveEndsTheKeyOfAThiefThatRuns(t *testing.T) {
	t.Parallel()
	for seed := range uint8(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			f, nodes := certifiedFleet(t, uint64(seed)+1, 12)
			filers, thief, borrowers, key := nodes[:7], nodes[6], nodes[7:], wire.Key{2 + seed}
			for _, n := range filers {
				n.Config.Keys = []wire.Key{FleetKey}
				n.Start(borrowers[0].Address())
			}
			f.RunFor(repairLimit)
			for _, keys := range [][]wire.Key{{FleetKey, key}, {key, FleetKey}, {key}} {
				for _, n := range allBut(filers, thief) {
					n.SetKeys(keys...)
				}
				f.RunFor(time.Minute)
			}
			for range 2 {
				calls := f.load(allBut(nodes, thief), time.Minute)
				for range 60 {
					f.mustShareOneKey(allBut(nodes, thief))
					f.RunFor(time.Second)
				}
				f.mustAnswer(calls, thief)
				for _, n := range borrowers {
					n.Start(thief.Address(), filers[0].Address())
				}
				f.RunFor(repairLimit)
			}
		})
	}
}

func TestARotationThatIsCalledOffDuringACutStrandsNobody(t *testing.T) {
	f, nodes := certifiedFleet(t, 1, 8)
	filer, key := nodes[0], wire.Key{2}
	filer.Config.Keys = []wire.Key{FleetKey}
	filer.Start(nodes[1].Address())
	steps := func(files ...[]wire.Key) {
		for _, keys := range files {
			filer.SetKeys(keys...)
			f.RunFor(time.Minute)
		}
	}
	steps([]wire.Key{FleetKey}, []wire.Key{FleetKey, key}, []wire.Key{key, FleetKey})
	heal := f.Partition(nodes[5:])
	steps([]wire.Key{FleetKey, key}, []wire.Key{FleetKey})
	heal()
	f.mustSettle(nodes)
}

func TestNoRevocationTravelsUnderThePublicKey(t *testing.T) {
	f, nodes := certifiedFleet(t, 1, 12)
	public, shown := wire.NewSealer(skipplus.DefaultNetwork, []wire.Key{{}}), 0
	for _, n := range nodes {
		n.OnSend = func(_ netip.AddrPort, datagram []byte) {
			_, payload, _ := public.Open(nil, datagram)
			for message := range new(wire.Decoder).All(payload) {
				switch message.(type) {
				case *wire.Keying, *wire.Certificate:
				default:
					shown++
				}
			}
		}
	}
	heal := f.Partition(nodes[:4])
	f.revokeOthers(nodes[0], 20)
	f.RunFor(time.Second)
	f.revokeOthers(nodes[4], 30)
	f.RunFor(repairLimit)
	heal()
	nodes[7].PowerCut()
	nodes[7].SetDisk(nil)
	nodes[7].Start(nodes[4].Address())
	f.mustAll(nodes, f.Now(), repairLimit, "it has all", func(n *Node) bool { table, _ := n.Keyring(); return table.Summary().Len == 50 })
	if f.mustSettle(nodes); shown > 0 {
		t.Errorf("%d messages were not encrypted", shown)
	}
}
