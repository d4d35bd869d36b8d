// Package layout decides where a scenario's gateways run: on which machine,
// in which process, and on which endpoint. It goes by the scenario and the list
// of hosts alone, so every machine of a run works out the same layout by itself.
package layout

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"net/netip"

	"fernmoor.example/fernmoor/internal/lab/run/scenario"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// Site says which endpoints a run owns.
type Site struct {
	// Block, if valid, is for one machine, and gives each slot its own address.
	Block netip.Prefix
	// Hosts is for many machines, and gives each slot a port of its machine.
	Hosts []netip.Addr
	// BasePort is the first port used.
	BasePort uint16
	// Scatter deals gateways to the machines in turn. Otherwise each machine
	// takes a stretch of the fleet, so that losing one takes out a district.
	Scatter bool
	// Zones, if above zero, lies between the two. The hosts form that many groups, in their
	// order. Each group takes a stretch of the fleet, and deals it to its machines in turn.
	Zones int `json:",omitempty"`
}

func (s Site) zones() int {
	if s.Scatter {
		return 1
	}
	return cmp.Or(s.Zones, len(s.Hosts), 1)
}

// Layout maps a scenario onto a site.
type Layout struct {
	// Machines holds each machine's share, in the order of Site.Hosts.
	Machines []Share
	// Monitors holds, in a run on many machines, the UDP endpoint that each one's lab has for itself.
	Monitors []netip.AddrPort

	endpoints []netip.AddrPort
	slots     map[netip.AddrPort]scenario.Slot
	apis      map[skipplus.ID]netip.AddrPort
}

// New lays a scenario out.
func New(s *scenario.Scenario, site Site) (*Layout, error) {
	for _, g := range s.Fleet {
		if s.Links[g.Link].Shared {
			return nil, fmt.Errorf("link %q is shared, and real gateways each shape their own link: run this scenario with --sim", g.Link)
		}
	}
	if s.Machines.Gateways > 0 {
		return nil, errors.New(`the manifest has "machines", and real gateways run on the cores that there are: run this scenario with --sim`)
	}
	if site.Zones < 0 || site.Zones > len(site.Hosts) {
		return nil, fmt.Errorf("%d hosts cannot form %d zones", len(site.Hosts), site.Zones)
	}
	l := &Layout{
		Machines:  divide(unitsOf(s), max(len(site.Hosts), 1), site.zones()),
		endpoints: make([]netip.AddrPort, s.Slots),
		slots:     make(map[netip.AddrPort]scenario.Slot, s.Slots),
		apis:      make(map[skipplus.ID]netip.AddrPort, len(s.Fleet)),
	}
	assign := l.assignPorts
	if site.Block.IsValid() {
		assign = l.assignAddresses
	}
	if err := assign(site); err != nil {
		return nil, err
	}
	for slot, endpoint := range l.endpoints {
		if _, taken := l.slots[endpoint]; taken {
			return nil, fmt.Errorf("the host list names %s twice", endpoint.Addr())
		}
		l.slots[endpoint] = scenario.Slot(slot)
	}
	l.assignAPIs(site)
	return l, nil
}

// assignAddresses leaves out the block's first address, which holds the claim to it.
//
// It spreads the slots over ports too. For a datagram to a dead gateway, Linux
// walks every socket that has the same port, whatever its address.
func (l *Layout) assignAddresses(site Site) error {
	const slotsPerPort = 16
	address, ports := site.Block.Addr(), len(l.endpoints)/slotsPerPort+1
	for slot := range l.endpoints {
		if address = address.Next(); !site.Block.Contains(address) {
			return fmt.Errorf("the scenario has %d address slots: the most on one machine is %d", len(l.endpoints), slot)
		}
		l.endpoints[slot] = netip.AddrPortFrom(address, site.BasePort+uint16(slot%ports))
	}
	return nil
}

func (l *Layout) assignPorts(site Site) error {
	if len(site.Hosts) == 0 || site.BasePort == 0 {
		return errors.New("a run on many machines needs at least one host, and a base port above 0")
	}
	used := make([]int, len(site.Hosts))
	assign := func(slot scenario.Slot, machine int) {
		l.endpoints[slot] = netip.AddrPortFrom(site.Hosts[machine], site.BasePort+uint16(used[machine]))
		used[machine]++
	}
	for machine, share := range l.Machines {
		for _, unit := range share {
			for _, slot := range unit.Slots {
				assign(slot, machine)
			}
		}
	}
	for slot, endpoint := range l.endpoints {
		if silent := !endpoint.IsValid(); silent {
			assign(scenario.Slot(slot), slot%len(site.Hosts))
		}
	}
	for machine, ports := range used {
		if int(site.BasePort)+ports > math.MaxUint16 {
			return fmt.Errorf("%s needs %d ports, which do not fit from %d up: lower the base port or add machines",
				site.Hosts[machine], ports+1, site.BasePort)
		}
		l.Monitors = append(l.Monitors, netip.AddrPortFrom(site.Hosts[machine], site.BasePort+uint16(ports)))
	}
	return nil
}

// assignAPIs goes by gateway, not by slot, so that an API stays put when its gateway moves.
func (l *Layout) assignAPIs(site Site) {
	for machine, share := range l.Machines {
		address := site.Block.Addr()
		for i, id := range share.IDs() {
			port := site.BasePort + uint16(i)
			switch {
			case site.Block.IsValid():
				address, port = address.Next(), site.BasePort
			case site.Hosts[machine].IsLoopback():
				address = site.Hosts[machine]
			default:
				address = netip.AddrFrom4([4]byte{127, 0, 0, 1})
			}
			l.apis[id] = netip.AddrPortFrom(address, port)
		}
	}
}

// API returns the loopback TCP endpoint of a gateway's HTTP API, on its machine.
func (l *Layout) API(id skipplus.ID) netip.AddrPort { return l.apis[id] }

// Endpoint returns the UDP endpoint of a slot.
func (l *Layout) Endpoint(slot scenario.Slot) netip.AddrPort { return l.endpoints[slot] }

// Slot returns the slot that maps to an endpoint, or scenario.NoSlot.
func (l *Layout) Slot(endpoint netip.AddrPort) scenario.Slot {
	if slot, ok := l.slots[endpoint]; ok {
		return slot
	}
	return scenario.NoSlot
}
