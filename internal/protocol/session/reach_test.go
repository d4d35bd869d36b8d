package session

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/coretest"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

var at = netip.MustParseAddrPort

// The addresses of a machine with an uplink and a LAN, and of some others.
var (
	onUplink, onLAN, onLoopback = at("10.1.0.2:7470"), at("192.168.1.10:7470"), at("127.0.0.1:7470")
	onUplinkToo, mate, far      = at("10.1.0.3:7470"), at("192.168.1.11:7470"), at("10.2.0.2:7470")
	translated                  = at("172.17.0.1:7470")
)

func twoLinks() (*end, *coretest.Machine) {
	e, machine := newEnd(1, netip.AddrPort{}), coretest.NewMachine("10.1.0.2/24", "192.168.1.10/24")
	e.listen = at("[::]:7470")
	e.RunOn(machine)
	e.ForgetAddress()
	return e, machine
}

func direct(address netip.AddrPort) *Sender {
	return &Sender{Pointer: wire.Pointer{ID: 2, Address: address}, Source: address}
}

func TestAGatewayTakesTheWidestAddressThatItsMachineHas(t *testing.T) {
	for name, c := range map[string]struct {
		told         []netip.AddrPort
		want         netip.AddrPort
		stated, mute []netip.AddrPort
	}{
		"on one machine":      {[]netip.AddrPort{onLoopback}, onLoopback, nil, []netip.AddrPort{mate, far}},
		"on one LAN":          {[]netip.AddrPort{onLoopback, onLAN, onLoopback}, onLAN, []netip.AddrPort{onLoopback}, []netip.AddrPort{mate, far}},
		"in turn":             {[]netip.AddrPort{onLAN, onUplink, onLAN, onUplink, onLAN}, onUplink, []netip.AddrPort{mate}, []netip.AddrPort{onUplinkToo, far}},
		"translated at first": {[]netip.AddrPort{translated, onUplink}, onUplink, []netip.AddrPort{far}, nil},
		"translated later":    {[]netip.AddrPort{onUplink, translated, onUplink, translated}, onUplink, []netip.AddrPort{far}, nil},
		"at another port":     {[]netip.AddrPort{at("10.1.0.2:1024"), onUplink}, onUplink, []netip.AddrPort{far}, nil},
	} {
		e, _ := twoLinks()
		for _, address := range c.told {
			e.sender = *direct(far)
			e.LearnAddress(address)
		}
		untold := func(to netip.AddrPort) bool { return e.stated(to) != c.want }
		told := func(to netip.AddrPort) bool { return e.stated(to).IsValid() }
		if e.Address() != c.want || slices.ContainsFunc(c.stated, untold) || slices.ContainsFunc(c.mute, told) {
			t.Errorf("%s: %+v", name, e.address)
		}
		for _, address := range c.told {
			if e.Disowns(address) == (address == c.want) {
				t.Errorf("%s: is %v disowned? %v", name, address, e.Disowns(address))
			}
		}
	}
}

func TestATranslationIsTakenOnlyIfItMapsOneToOne(t *testing.T) {
	type word struct {
		from, named netip.AddrPort
		states      bool
	}
	other, otherPort := at("10.3.0.2:7470"), at("172.17.0.1:1024")
	for name, c := range map[string]struct {
		words          []word
		taken, toldFar bool
	}{
		"one peer, twice":        {words: []word{{far, translated, false}, {at("10.2.0.2:7480"), translated, false}}},
		"two peers":              {words: []word{{far, translated, false}, {other, translated, false}}, taken: true},
		"two port forwards":      {words: []word{{other, translated, true}, {far, translated, true}}, toldFar: true},
		"another port":           {words: []word{{far, otherPort, false}, {other, otherPort, false}}, toldFar: true},
		"a third sees it itself": {words: []word{{far, translated, false}, {other, translated, false}, {onUplinkToo, onUplink, false}}, toldFar: true},
	} {
		e, _ := twoLinks()
		for _, w := range c.words {
			e.sender, e.senderStates = *direct(w.from), w.states
			e.LearnAddress(w.named)
		}
		named := c.words[0].named
		if (e.Address() == named) != c.taken || e.Disowns(named) == c.taken || (e.stated(far) == onUplink) != c.toldFar {
			t.Errorf("%s: it is at %v, and states %v", name, e.Address(), e.stated(far))
		}
	}
}

func TestAnAddressIsGivenUpWithTheMachines(t *testing.T) {
	e, machine := twoLinks()
	e.LearnAddress(onUplink)
	*machine = *coretest.NewMachine("10.1.0.3/24")
	if e.ReviewAddress(); e.Address() != e.listen || !e.Disowns(onUplink) {
		t.Fatalf("it keeps %v", e.Address())
	}
	if e.LearnAddress(onUplink) || !e.LearnAddress(onUplinkToo) || e.stated(far).IsValid() {
		t.Errorf("a view that is behind the move leads to %+v", e.address)
	}
}

func TestASideLinkConfinesOnlyWhileTheFleetReachesBeyondIt(t *testing.T) {
	for _, side := range []netip.AddrPort{mate, at("127.0.0.1:7480"), at("169.254.1.1:7470")} {
		e, _ := twoLinks()
		e.LearnAddress(onUplink)
		for _, near := range []netip.AddrPort{side, mate, at("10.1.0.2:7480")} {
			e.NoteGateway(near)
		}
		if e.Confined(direct(side)) {
			t.Errorf("%v is confined in a fleet that ends here", side)
		}
		if e.noteReach(direct(side), &wire.Query{Origin: far}); !e.Confined(direct(side)) || e.Confined(direct(onUplinkToo)) || e.Confined(direct(far)) {
			t.Errorf("%v is not the one that is confined", side)
		}
		if stating := (&Sender{Pointer: wire.Pointer{Address: far}, Source: side}); e.Confined(stating) {
			t.Errorf("one that calls from %v is confined though it has a wider address", side)
		}
		if e.self.Now += beyondLasts; e.Confined(direct(side)) {
			t.Errorf("%v stays confined", side)
		}
	}
}

func TestALinkThatIsReachedFromBeyondIsNoSideLink(t *testing.T) {
	own, relayed := &Sender{Pointer: wire.Pointer{ID: 1, Address: onUplink}, Via: far}, &Sender{Pointer: direct(far).Pointer, Via: far}
	for name, c := range map[string]struct {
		from   *Sender
		source netip.AddrPort
		routed bool
	}{
		"its own test, from afar":           {own, far, true},
		"a far gateway's call":              {direct(far), far, true},
		"its own test, through a site mate": {own, mate, false},
		"a call from this machine":          {direct(far), at("10.1.0.2:7480"), false},
		"a call through a relay":            {relayed, far, false},
		"a call on the link":                {direct(mate), mate, false},
	} {
		e, _ := twoLinks()
		e.LearnAddress(onUplink)
		e.NoteGateway(far)
		e.source = c.source
		if e.noteReach(c.from, &wire.Sync{At: onLAN}); e.Confined(direct(mate)) == c.routed || e.Disowns(onLAN) == c.routed {
			t.Errorf("%s: %+v", name, e.reach)
		}
	}
}

func TestCallersThatAPortForwardPutsOnTheLinkAreHeard(t *testing.T) {
	e := newEnd(1, far)
	e.RunOn(coretest.NewMachine("172.17.0.2/16"))
	if e.NoteGateway(onUplink); e.Confined(direct(translated)) || e.Disowns(far) || !e.Disowns(at("172.17.0.2:7470")) {
		t.Errorf("%+v", e.reach)
	}
}

func TestAGatewayIsNoRelayForItsOwnAddressesOrASideLink(t *testing.T) {
	e, _ := twoLinks()
	e.LearnAddress(onUplink)
	e.NoteGateway(far)
	for to, want := range map[netip.AddrPort]bool{onUplink: false, onLAN: false, mate: false, onUplinkToo: true, at("10.1.0.2:7480"): true} {
		if _, ok := e.PassOn(direct(far), &wire.Relay{To: to}); ok != want {
			t.Errorf("is a relay to %v passed on? %v", to, ok)
		}
	}
}

func TestOnlyAnswersShowTheMachineThatAPeerIsReached(t *testing.T) {
	for name, c := range map[string]struct {
		m       wire.Sync
		via     netip.AddrPort
		reached bool
	}{
		"an echo":             {m: wire.Sync{Echo: 32}, reached: true},
		"a neighbor's probe":  {m: wire.Sync{Nonce: 32, Neighbor: true}, reached: true},
		"its second try":      {m: wire.Sync{Nonce: 33, Neighbor: true}},
		"a stranger's call":   {m: wire.Sync{Nonce: 32}},
		"an echo by a detour": {m: wire.Sync{Echo: 32}, via: mate},
	} {
		e, machine := twoLinks()
		from := direct(far)
		from.Via = c.via
		if e.noteReach(from, &c.m); slices.Contains(machine.Reachable, far) != c.reached {
			t.Errorf("%s: %v", name, machine.Reachable)
		}
	}
}

func TestOnlyAnAddressThatTheMachineUsesIsSaidToBeInUse(t *testing.T) {
	e, _ := twoLinks()
	six := at("[fd00::2]:7470")
	if e.inUse(onUplink, six) {
		t.Error("nobody has been heard by IPv4")
	}
	e.reach.lastSource[0].source, e.reach.lastSource[0].at = far, e.self.Now
	if !e.inUse(onUplink, six) || e.inUse(onUplink, far) || e.inUse(translated, six) {
		t.Error("only the machine's own address is in use, and only to a peer of the other version")
	}
}

func TestAPeerIsAnsweredByTheIPVersionAtWhichThisGatewayIsReached(t *testing.T) {
	e, six := newEnd(1, netip.AddrPort{}), at("[fd00::2]:7470")
	from := &Sender{Pointer: wire.Pointer{Address: far}, Source: six}
	e.noteAlias(from, true)
	if e.aliasOf(far) != six {
		t.Error("one whose IPv4 has failed could never answer")
	}
	if e.noteUse(far, true); e.aliasOf(far) != far {
		t.Error("one on IPv4 has no need of IPv6")
	}
	if e.LearnAddress(at("[fd00::1]:7470")); e.aliasOf(far) != six || e.aliasOf(mate) != mate {
		t.Errorf("one on IPv6 sends to %v and %v", e.aliasOf(far), e.aliasOf(mate))
	}
	if e.noteAlias(from, false); e.aliasOf(far) != far {
		t.Error("an address that nobody reaches would pass for proved")
	}
	e.noteAlias(from, true)
	e.self.Now += pathLife + time.Second
	if e.Audit(); e.aliases != nil {
		t.Errorf("it keeps %v", e.aliases)
	}
}

// A range that includes the gateway has it call itself, which works though its router passes nothing.
func TestOnlyADatagramFromBeyondShowsThatAnAddressIsInUse(t *testing.T) {
	six, housemate := at("[fd00::2]:7470"), netip.AddrPortFrom(onUplink.Addr(), 7472)
	for source, shows := range map[netip.AddrPort]bool{far: true, onUplink: false, housemate: false, onLoopback: false, mate: false} {
		e, _ := twoLinks()
		e.LearnAddress(onUplink)
		sender := newEnd(2, netip.AddrPort{})
		sender.listen = source
		sender.send(e, false, &wire.Taken{Nonce: 1})
		e.take(sender)
		if states, inUse := e.StatesAddress(six), e.inUse(onUplink, six); states != shows || inUse != shows {
			t.Errorf("after a datagram from %v, the address is stated: %v, and in use: %v", source, states, inUse)
		}
	}
}

func TestAGatewayOfTheSameMachineKeepsNoDeadIPVersionAlive(t *testing.T) {
	e, machine := twoLinks()
	*machine = *coretest.NewMachine("10.1.0.2/24", "fd00::1/128")
	own, peer := at("[fd00::1]:7470"), at("[fd01::2]:7470")
	e.LearnAddress(onUplink)
	e.PinAddress()
	if e.sender = *direct(peer); e.StatesAddress(peer) || !e.LearnAddress(own) {
		t.Fatalf("nothing comes by IPv4, and it keeps %+v", e.address)
	}
	if e.sender = *direct(netip.AddrPortFrom(onUplink.Addr(), 7472)); e.LearnAddress(onUplink) {
		t.Error("it has gone back to IPv4")
	}
	housemate := e.sender.Address
	for ends, want := range map[[2]netip.AddrPort]bool{{peer, housemate}: false, {housemate, peer}: false, {far, housemate}: true, {peer, far}: true} {
		if _, passed := e.PassOn(direct(ends[0]), &wire.Relay{To: ends[1]}); passed != want {
			t.Errorf("it relays from %v to %v: %v", ends[0], ends[1], passed)
		}
	}
}

// It forgets its address whenever its neighbors' views are behind, and a site mate may be the next to name one.
func TestASharedLinkStaysASideLinkWhileTheAddressIsForgotten(t *testing.T) {
	e, _ := twoLinks()
	e.LearnAddress(onUplink)
	e.NoteGateway(far)
	show := func(sender netip.AddrPort, m wire.Message) {
		e.source = sender
		e.Compare(direct(sender), m, func(netip.AddrPort, wire.Message) {})
	}
	show(mate, &wire.Claim{Address: onLAN, Shared: true})
	show(far, &wire.Sync{Neighbor: true})
	e.ForgetAddress()
	if _, relays := e.PassOn(direct(far), &wire.Relay{To: mate}); relays || !e.Confined(direct(mate)) {
		t.Error("it bridges the link")
	}
	if e.LearnAddress(onLAN); e.Address() != onUplink {
		t.Errorf("it takes %v", e.Address())
	}
}

func TestALANOfTheOtherIPVersionIsASideLinkUnlessItSharesTheUplinksWire(t *testing.T) {
	lan, lanMate := at("[fd99::10]:7470"), at("[fd99::11]:7470")
	for _, oneWire := range []bool{false, true} {
		e, machine := newEnd(1, netip.AddrPort{}), coretest.NewMachine("10.1.0.2/24", "fd99::10/64")
		e.listen, machine.OneWire = at("[::]:7470"), oneWire
		e.RunOn(machine)
		e.ForgetAddress()
		e.sender = *direct(lanMate)
		e.LearnAddress(lan)
		e.noteUse(lanMate, true)
		if stated := e.stated(far) == lan; stated != oneWire {
			t.Errorf("on one wire: %t, and a far peer is told of the LAN: %t", oneWire, stated)
		}
		e.sender, e.source = *direct(far), far
		e.noteReach(direct(far), &wire.Sync{At: onUplink})
		e.LearnAddress(onUplink)
		e.sender = *direct(lanMate)
		if e.LearnAddress(lan); (e.Address() == lan) != oneWire || e.Disowns(lan) == oneWire {
			t.Errorf("on one wire: %t, and it is at %v", oneWire, e.Address())
		}
	}
}
