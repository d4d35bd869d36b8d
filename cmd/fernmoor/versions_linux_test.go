package main

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor"
)

func TestASiteWhoseUplinkLosesOneIPVersionUsesTheOther(t *testing.T) {
	t.Parallel()
	needs(t, "nft")
	const first = 50
	key := fernmoor.NewKey()
	router, others := routedFleet(t, key, 6, firstAsSeed...)
	site := machines{newMachine(t), newMachine(t)}
	pass := func(rules string) {
		router.sh("nft 'flush ruleset; table inet f { chain f { type filter hook forward priority 0; %s; }; }'", rules)
	}
	pass("meta nfproto ipv6 drop")
	for i, m := range site {
		m.uplink(router, first+i)
		m.start(fernmoor.ID(0x280+i), key, "--seed", "10.1.0.2:7470", "--seed", "[fd00:1::2]:7470", "--seed", "[fd00:2::2]:7470", "--seed", "[fd00:3::2]:7470")
	}
	append(others, site...).awaitJoins()
	pass("ip saddr { 10.50.0.2, 10.51.0.2 } ip daddr { 10.50.0.2, 10.51.0.2 } accept; ip saddr 10.50.0.0/15 drop; ip daddr 10.50.0.0/15 drop")
	for i, m := range site {
		others.awaitAt(2*time.Minute, m.id, fmt.Sprintf("[fd00:%d::2]:7470", first+i))
	}
}

func TestASiteThatIsMostOfItsFleetLeavesADeadIPVersion(t *testing.T) {
	t.Parallel()
	needs(t, "nft")
	const first, size = 64, 4
	key := fernmoor.NewKey()
	router, others := routedFleet(t, key, 3, firstAsSeed...)
	pass := func(rules string) {
		router.sh("nft 'flush ruleset; table inet f { chain f { type filter hook forward priority 0; %s; }; }'", rules)
	}
	pass("meta nfproto ipv6 drop")
	var site machines
	for i := range size {
		m := newMachine(t)
		m.uplink(router, first+i)
		m.start(fernmoor.ID(0x280+i), key, "--seed", "10.1.0.2:7470", "--seed", "[fd00:1::2]:7470", "--seed", "[fd00:2::2]:7470")
		site = append(site, m)
	}
	slices.Concat(others, site).awaitJoins()
	pass("ip saddr 10.64.0.0/11 ip daddr 10.64.0.0/11 accept; ip saddr 10.64.0.0/11 drop; ip daddr 10.64.0.0/11 drop")
	for i, m := range site {
		others.awaitAt(2*time.Minute, m.id, fmt.Sprintf("[fd00:%d::2]:7470", first+i))
	}
}
