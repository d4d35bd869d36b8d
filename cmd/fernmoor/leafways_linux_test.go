package main

import (
	"testing"
	"time"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/internal/protocol/hostid"
)

// One fleet serves all steps, since its first leaves wait for over half a minute.
func TestLeavesFindAWayToTheirHost(t *testing.T) {
	t.Parallel()
	needs(t, "nft")
	const limit, forLeaves = 3 * time.Minute, "10.2.0.102:7470"
	key := fernmoor.NewKey()
	router, fleet := routedFleet(t, key, 1, firstAsSeed...)
	host, hidden, twice := newMachine(t), newMachine(t), newMachine(t)
	host.uplink(router, 2)
	host.sh("ip addr add 10.2.0.102/24 dev wan2")
	host.start(hostid.Reserved.From, key, append([]string{"--host", "--host-address", forLeaves}, firstAsSeed...)...)
	translate := func(outer string) {
		router.sh("nft flush chain ip n o; nft add rule ip n o iifname p40 snat to %s", outer)
	}
	router.sh(`nft 'table ip n { chain o { type nat hook postrouting priority 100; }; chain i { type filter hook forward priority 0; oifname p40 ct state new drop; }; }'`)
	translate("10.200.0.1")
	hidden.uplink(router, 40)
	twice.uplink(router, 50)
	twice.uplink(router, 60)
	for i, m := range []*machine{hidden, twice} {
		m.start(fernmoor.ID(0x9900+i), key, "--leaf", "--keepalive", "10s", "--seed", forLeaves)
	}
	within(t, limit, "a join behind NAT, at the host's second address", func() bool { return hidden.agent.hasLogged(`"joined"`) })
	fleet.awaitAt(limit, twice.id, "10.50.0.2:7470")

	translate("10.200.0.2")
	host.sh("ip route add blackhole 10.200.0.1")
	router.sh("ip rule add iif p50 blackhole; ip route add blackhole 10.50.0.2")
	fleet.awaitAt(limit, twice.id, "10.60.0.2:7470")
	fleet.awaitAt(limit, hidden.id, "")

	router.sh("ip rule del iif p50 blackhole; ip route del blackhole 10.50.0.2")
	fleet.awaitAt(limit, twice.id, "10.50.0.2:7470")
}
