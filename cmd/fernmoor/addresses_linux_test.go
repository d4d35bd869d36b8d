package main

import (
	"fmt"
	"testing"
	"time"

	"fernmoor.example/fernmoor"
)

// neverAt looks gateways up from every agent for a while, and fails if any is found at an address with a prefix.
func (fleet machines) neverAt(period time.Duration, prefix string, sought machines) {
	if err := fleet.foundAt(period, prefix, sought); err != nil {
		fleet[0].t.Fatal(err)
	}
}

// The seed sees every caller at its container's bridge.
func TestAPortForwardGivesNoCallerAnotherAddress(t *testing.T) {
	t.Parallel()
	needs(t, "nft")
	key, router, seed := fernmoor.NewKey(), newRouter(t), newMachine(t)
	seed.uplink(router, 99)
	router.sh(`ip addr add 10.200.0.1/32 dev lo; nft 'table ip n {
		chain i { type nat hook prerouting priority -100; ip daddr 10.200.0.1 udp dport 7470 dnat to 10.99.0.2; }
		chain o { type nat hook postrouting priority 100; ip saddr 10.99.0.2 snat to 10.200.0.1; ct status dnat masquerade; }
	}'`)
	seed.start(0x280, key, "--advertise", "10.200.0.1:7470")
	var callers machines
	for i := 1; i <= 4; i++ {
		m := newMachine(t)
		m.uplink(router, i)
		m.start(fernmoor.ID(i<<8), key, "--seed", "10.200.0.1:7470")
		callers = append(callers, m)
	}
	all := append(machines{seed}, callers...)
	all.neverAt(10*time.Second, "10.99.", callers)
	all.awaitJoins()
	for i, m := range callers {
		all.awaitAt(10*time.Second, m.id, fmt.Sprintf("10.%d.0.2:7470", i+1))
	}
}

// site has a head with an uplink, and two more machines that know only the head's address on the LAN. One has an uplink too.
func site(t *testing.T, key fernmoor.Key, router *machine, subnet int, lan string) (head, second, inner *machine) {
	head, second, inner = newRouter(t), newMachine(t), newMachine(t)
	for i, m := range []*machine{head, second, inner} {
		m.plug("lan", fmt.Sprintf("%s.%d/24", lan, 10+i), router, fmt.Sprint("site", subnet), fmt.Sprint("s", subnet, "-", i))
	}
	head.uplink(router, subnet)
	second.uplink(router, subnet+1)
	inner.sh("ip route add default via %s.10", lan)
	head.start(fernmoor.ID(subnet<<8), key, firstAsSeed...)
	second.start(fernmoor.ID(subnet<<8+1), key, "--seed", lan+".10:7470")
	inner.start(fernmoor.ID(subnet<<8+2), key, "--seed", lan+".10:7470")
	return head, second, inner
}

func TestAnAddressOnALANThatSitesShareIsNeverGivenOut(t *testing.T) {
	t.Parallel()
	key := fernmoor.NewKey()
	router, fleet := routedFleet(t, key, 2, firstAsSeed...)
	var inner machines
	for _, subnet := range []int{10, 20} {
		head, second, confined := site(t, key, router, subnet, "192.168.1")
		fleet, inner = append(fleet, head, second), append(inner, confined)
	}
	fleet.awaitJoins()
	fleet.neverAt(5*time.Second, "192.168.", append(inner, fleet...))
	fleet.awaitAt(10*time.Second, 10<<8+1, "10.11.0.2:7470")
	for _, m := range inner {
		fleet.awaitAt(10*time.Second, m.id, "not_found")
		if !m.warns("unreachable_address") {
			t.Errorf("%v does not say why it is out: %s", m.id, m.get("/v1/status"))
		}
	}
	for _, m := range fleet {
		if m.warns("unreachable_address") {
			t.Errorf("%v warns, though it is reached", m.id)
		}
	}
}

// flatSites starts sites whose LANs are all 10.0.0.0/24, with hosts from these numbers on. Three of each site's four are also on a flat uplink.
func flatSites(t *testing.T, uplink string, firstHosts ...int) (fleet, inner machines) {
	key, switches := fernmoor.NewKey(), newMachine(t)
	for site, first := range firstHosts {
		for i := range 4 {
			m, seed := newMachine(t), fmt.Sprintf("10.0.0.%d:7470", first)
			m.plug("lan", fmt.Sprintf("10.0.0.%d/24", first+i), switches, fmt.Sprint("site", site), fmt.Sprint("s", site, "-", i))
			if i == 0 {
				seed = uplink + ".1:7470"
			}
			if i < 3 {
				fleet = append(fleet, m)
				m.plug("wan", fmt.Sprintf("%s.%d/24", uplink, len(fleet)), switches, "uplinks", fmt.Sprint("u", len(fleet)))
			} else {
				inner = append(inner, m)
			}
			m.start(fernmoor.ID((site+1)<<8+i), key, "--seed", seed)
		}
	}
	return fleet, inner
}

// No subnet's number says here which link is the sites' own.
func TestASharedLANIsToldFromAFlatUplink(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		uplink     string
		firstHosts []int
		// proved: two machines have one address. Otherwise the LANs could be one whose switches have lost touch.
		proved bool
	}{
		"that ranks alike":       {"10.9.0", []int{10, 10, 20}, true},
		"that ranks lower":       {"192.168.9", []int{10, 10, 20}, true},
		"if no address is twice": {"10.9.0", []int{10, 20, 30}, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			fleet, inner := flatSites(t, c.uplink, c.firstHosts...)
			if !c.proved {
				inner = nil
			}
			fleet.awaitJoins()
			fleet.neverAt(5*time.Second, "10.0.0.", append(inner, fleet...))
			for i, m := range fleet {
				fleet.awaitAt(10*time.Second, m.id, fmt.Sprintf("%s.%d:7470", c.uplink, i+1))
			}
			inner.awaitWarning("unreachable_address")
		})
	}
}

func (fleet machines) awaitWarning(code string) {
	for _, m := range fleet {
		within(m.t, 20*time.Second, "the warning of "+m.id.String(), func() bool { return m.warns(code) })
	}
}

// Each site's router forwards a port to the head, which has no link but the LAN, and could relay for the machine beside it.
func TestAHeadBehindAPortForwardDoesNotBridgeASharedLAN(t *testing.T) {
	t.Parallel()
	needs(t, "nft")
	key := fernmoor.NewKey()
	core, fleet := routedFleet(t, key, 2, firstAsSeed...)
	var inner machines
	for _, subnet := range []int{10, 20} {
		router, head, mate := newRouter(t), newMachine(t), newMachine(t)
		router.uplink(core, subnet)
		head.plug("lan", "192.168.1.10/24", router, "lan", "head")
		mate.plug("lan", "192.168.1.11/24", router, "lan", "mate")
		router.sh(`ip addr add 192.168.1.1/24 dev lan; nft 'table ip n {
			chain i { type nat hook prerouting priority -100; ip daddr 10.%d.0.2 udp dport 7470 dnat to 192.168.1.10; }
			chain o { type nat hook postrouting priority 100; ip saddr 192.168.1.10 oifname "wan%[1]d" masquerade; }
		}'`, subnet)
		head.sh("ip route add default via 192.168.1.1")
		mate.sh("ip route add default via 192.168.1.1")
		head.start(fernmoor.ID(subnet<<8), key, append(firstAsSeed, "--advertise", fmt.Sprintf("10.%d.0.2:7470", subnet))...)
		fleet, inner = append(fleet, head), append(inner, mate)
	}
	for i, m := range inner {
		m.start(fleet[2+i].id+1, key, "--seed", "192.168.1.10:7470")
	}
	fleet.awaitJoins()
	fleet.neverAt(15*time.Second, "192.168.", append(inner, fleet...))
	inner.awaitWarning("unreachable_address")
}

func TestAnAddressOnALANThatIsRoutedIsGivenOut(t *testing.T) {
	t.Parallel()
	key := fernmoor.NewKey()
	router, fleet := routedFleet(t, key, 2, firstAsSeed...)
	fleet.awaitJoins()
	head, second, inner := site(t, key, router, 10, "192.168.1")
	router.sh("ip route add 192.168.1.0/24 via 10.10.0.2")
	fleet = append(fleet, head, second, inner)
	fleet.awaitJoins()
	fleet.awaitAt(10*time.Second, inner.id, "192.168.1.12:7470")
	if inner.warns("unreachable_address") {
		t.Error("it warns, though it is reached")
	}
}

func TestAFleetOfTwoFollowsAMove(t *testing.T) {
	t.Parallel()
	_, fleet := routedFleet(t, fernmoor.NewKey(), 2, firstAsSeed...)
	fleet.awaitJoins()
	fleet[1].sh("sysctl -qw net.ipv4.conf.wan2.promote_secondaries=1; ip addr add 10.2.0.3/24 dev wan2; ip addr del 10.2.0.2/24 dev wan2")
	fleet.awaitAt(10*time.Second, fleet[1].id, "10.2.0.3:7470")
}
