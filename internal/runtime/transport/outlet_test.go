package transport

import (
	"net/netip"
	"slices"
	"testing"
	"time"
)

var farPeer, lanPeer = netip.MustParseAddrPort("10.9.0.2:7470"), netip.MustParseAddrPort("192.168.1.11:7470")

const modem, lan, backup = 2, 3, 4

// threeWays is a machine with a modem, a LAN and a backup, of which some have no carrier.
func threeWays(dark ...int) *Network {
	n := &Network{addresses: map[netip.Addr]bool{}}
	for i, text := range []string{"10.1.0.2/30", "192.168.1.10/24", "10.2.0.2/24"} {
		address, index := netip.MustParsePrefix(text), modem+i
		n.Interfaces = append(n.Interfaces, Interface{Index: index, Carrier: !slices.Contains(dark, index), Addresses: []netip.Prefix{address}})
		n.addresses[address.Addr()] = true
	}
	return n
}

func newOutlet() *Outlet {
	o := NewOutlet(threeWays())
	o.lookUp = func(peer netip.Addr, way Way) int {
		switch {
		case way.Index == backup:
			return backup
		case peer == lanPeer.Addr():
			return lan
		case way.Index == lan:
			return 0
		}
		return modem
	}
	return &o
}

func TestNothingLeavesByAnInterfaceThatHasJustLostItsCarrier(t *testing.T) {
	o := newOutlet()
	sends := func(now time.Duration, to netip.AddrPort) bool {
		_, send := o.Plan(now, to)
		return send
	}
	if o.SetNetwork(0, threeWays(modem)) || sends(time.Second, farPeer) || !sends(time.Second, lanPeer) {
		t.Error("the wrong datagrams are held")
	}
	if !sends(holdFor, farPeer) {
		t.Error("a carrier that is reported wrongly would mute the gateway")
	}
	o.SetNetwork(holdFor, threeWays(modem, lan))
	if !o.SetNetwork(holdFor+time.Second, threeWays(modem)) || !sends(holdFor+time.Second, lanPeer) {
		t.Error("the carrier's return is not heeded")
	}
}

func TestOnlyAFreshSignOfThatPeerConfirmsItsNextHop(t *testing.T) {
	o := newOutlet()
	confirms := func(now time.Duration, to netip.AddrPort) bool {
		options, _ := o.Plan(now, to)
		return options.Confirm
	}
	if o.Reached(0, farPeer); confirms(0, lanPeer) || !confirms(time.Second, farPeer) || confirms(time.Second, farPeer) {
		t.Error("a sign must confirm one datagram to its peer")
	}
	if o.Reached(0, farPeer); confirms(confirmFor, farPeer) {
		t.Error("an old sign confirms")
	}
}

func TestUplinksAreTriedInTurn(t *testing.T) {
	o := newOutlet()
	for _, want := range []Way{{backup, netip.MustParseAddr("10.2.0.2")}, {}, {backup, netip.MustParseAddr("10.2.0.2")}} {
		o.NextUplink(farPeer, netip.Addr{})
		if options, _ := o.Plan(0, farPeer); options.Way != want {
			t.Fatalf("it sends by %v, want %v", options.Way, want)
		}
	}
	if options, _ := o.Plan(0, netip.MustParseAddrPort("10.1.0.2:7480")); options.Way != (Way{}) {
		t.Error("a datagram for this machine leaves it")
	}
	o.SetUplink(Way{})
	o.SetNetwork(0, threeWays(backup))
	if o.NextUplink(farPeer, netip.Addr{}); o.Uplink().Index != 0 {
		t.Error("it tries one with no carrier")
	}
}

func TestLinksAreTheSubnetsThatHoldOtherMachines(t *testing.T) {
	at := netip.MustParsePrefix
	got := linksOf([]Interface{
		{Addresses: []netip.Prefix{at("192.168.1.10/24"), at("169.254.3.3/16")}},
		{Addresses: []netip.Prefix{at("10.8.0.2/24"), at("10.8.0.3/24"), at("10.7.0.1/32")}},
		{Addresses: []netip.Prefix{at("172.17.0.1/16")}},
		{Addresses: []netip.Prefix{at("10.1.0.2/30")}},
	})
	if want := []netip.Prefix{at("10.1.0.0/30"), at("10.8.0.0/24"), at("192.168.1.0/24"), at("172.17.0.0/16")}; !slices.Equal(got, want) {
		t.Errorf("got %v", got)
	}
}
