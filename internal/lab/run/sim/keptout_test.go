package sim

import (
	"net/netip"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

func TestAThiefWithItsKeyKeepsNoGatewayOutAfterAHeal(t *testing.T) {
	f, nodes := certifiedFleet(t, 1, 20)
	victim, thief := nodes[7], netip.MustParseAddrPort("192.0.2.1:7470")
	header, refusal := wire.Header{Sender: 1, Boot: 1}, new(wire.Encoder).Append(nil, &wire.Keying{Step: wire.Refusal})
	stolen := keysOf(victim)[0]
	refuseFor := func(period time.Duration) {
		for range period / time.Second {
			// Once the victim has given the key up, that datagram draws a greeting, and the public key serves.
			for _, key := range []wire.Key{stolen, {}} {
				header.Counter++
				victim.Inject(thief, wire.NewSealer(skipplus.DefaultNetwork, []wire.Key{key}).Seal(nil, header, refusal))
			}
			f.RunFor(time.Second)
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

func TestANeighborThatMissesAReloadDoesNotDenyItOnceTheOldCertificateIsRevoked(t *testing.T) {
	f, nodes := certifiedFleet(t, 1, 20)
	n, old := nodes[7], nodes[7].Config.Credentials.Number
	others := allBut(nodes, n)
	f.Block([]*Node{n}, []*Node{nodes[6], nodes[8]})
	f.Block([]*Node{nodes[6], nodes[8]}, []*Node{n})
	n.SetCredentials(f.Authority.Enroll(n.ID()))
	calls := f.schedule(time.Minute, 10, others, *LookupCall(n.ID()))
	f.RunFor(2 * time.Second)
	nodes[0].Revoke(f.Authority.Revocation(old))
	f.mustNeverGet(search.NotFound, f.finish(calls))
}
