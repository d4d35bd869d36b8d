package main

import (
	"strings"
	"testing"
	"time"

	"fernmoor.example/fernmoor"
)

// Verdicts on a steady gateway allow nothing for ARP. Its router still forgets it with the carrier, and another program sends meanwhile.
func TestASteadyGatewayOutlastsALostCarrier(t *testing.T) {
	t.Parallel()
	const size, fades = 4, 4
	key, router := fernmoor.NewKey(), newRouter(t)
	var fleet machines
	for i := 1; i <= size; i++ {
		m := newMachine(t)
		m.sh("sysctl -qw net.ipv4.conf.all.arp_evict_nocarrier=0 net.ipv6.conf.all.ndisc_evict_nocarrier=0")
		m.uplink(router, i)
		m.start(fernmoor.ID(i<<8), key, firstAsSeed...)
		fleet = append(fleet, m)
	}
	fleet.awaitJoins()
	fading := fleet[1]
	for range fades {
		found := make(chan string, 1)
		time.AfterFunc(50*time.Millisecond, func() { found <- fleet[0].find(fading.id) })
		time.AfterFunc(time.Second, func() { fading.sh("bash -c 'echo > /dev/udp/10.1.0.2/9'") })
		router.sh("ip link set p2 down; sleep 1.4; ip link set p2 up")
		if entry := fading.sh("ip neigh show 10.2.0.1"); !strings.Contains(entry, "lladdr") {
			t.Errorf("it has forgotten its router: %s", entry)
		}
		if answer := <-found; answer == "not_found" {
			t.Error("it was denied")
		}
		fleet.awaitAt(10*time.Second, fading.id, "10.2.0.2:7470")
		time.Sleep(2 * time.Second)
	}
}
