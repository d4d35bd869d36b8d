package main

import (
	"strings"
	"testing"
	"time"

	"fernmoor.example/fernmoor"
)

// A datagram that is sent without carrier has the kernel ask for the router in vain, and then wait a second before it asks again.
func TestAGatewayIsHeardAsSoonAsItsCarrierReturns(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ seed, router string }{"IPv4": {"10.1.0.2:7470", "10.2.0.1"}, "IPv6": {"[fd00:1::2]:7470", "fd00:2::1"}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			key := fernmoor.NewKey()
			router, fleet := routedFleet(t, key, 1, "--seed", c.seed)
			m, hub := newMachine(t), newMachine(t)
			router.plug("p2", "10.2.0.1/24", hub, "switch", "router")
			m.plug("wan", "10.2.0.2/24", hub, "switch", "port")
			router.sh("ip addr add fd00:2::1/64 dev p2")
			m.sh("ip addr add fd00:2::2/64 dev wan; ip route add default via 10.2.0.1; ip route add default via fd00:2::1")
			m.start(0x200, key, "--seed", c.seed)
			append(fleet, m).awaitJoins()

			for _, fade := range []time.Duration{1150 * time.Millisecond, 1300 * time.Millisecond, 1450 * time.Millisecond} {
				hub.sh("ip link set port down")
				time.Sleep(100 * time.Millisecond)
				during := make(chan string)
				go func() { during <- m.find(fleet[0].id) }()
				time.Sleep(fade - 100*time.Millisecond)
				if entry := m.sh("ip neigh show %s", c.router); strings.Contains(entry, "INCOMPLETE") {
					t.Errorf("it has sent without carrier: %s", entry)
				}
				hub.sh("ip link set port up")
				back := time.Now()
				if found := <-during; found != c.seed {
					t.Errorf("a lookup during the fade gives %s", found)
				}
				t.Logf("after a fade of %v, it had its answer in %v", fade, time.Since(back).Round(time.Millisecond))
				time.Sleep(time.Second)
			}
		})
	}
}

func TestAnIdleGatewayNeedsNoRecheckOfItsRouter(t *testing.T) {
	t.Parallel()
	needs(t, "nft")
	_, fleet := routedFleet(t, fernmoor.NewKey(), 2, firstAsSeed...)
	fleet.awaitJoins()
	// One end probes and the other echoes. Rechecks would come every few seconds.
	for i, m := range fleet {
		m.sh("sysctl -qw net.ipv4.neigh.wan%d.base_reachable_time_ms=1000", i+1)
		m.sh("nft 'table arp a { chain o { type filter hook output priority 0; arp operation request counter; }; }'")
	}
	time.Sleep(15 * time.Second)
	for _, m := range fleet {
		if rules := m.sh("nft list ruleset"); !strings.Contains(rules, "packets 0 ") {
			t.Errorf("%v has asked for its router:\n%s", m.id, rules)
		}
	}
}
