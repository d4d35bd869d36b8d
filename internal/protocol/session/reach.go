package session

import (
	"math"
	"net/netip"
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// An address holds only as far as it is reached from. Loopback, a link-local subnet and a site's LAN exist again
// at every other machine or site, where the same address means somebody else. So one rule covers them all:
//
// A link of this machine that is narrower than the one with its own address is a side link, until an address on it has been
// reached from beyond. A gateway gives no address on a side link as its own, and hears no gateway that has only such a one.

const (
	// beyondLasts is how long word of another machine shows that the fleet is wider than the side links.
	beyondLasts = time.Hour
	// maxRouted is more links than a gateway's machine has.
	maxRouted = 8
	// testEvery is the least time between tests of a side link.
	testEvery = time.Second
)

// How wide a link is. Between these two come the machine's other links, in its own order.
const narrowest, widest = 0, math.MaxInt

// Machine is what the operating system knows of a gateway's addresses. It must not call the gateway.
type Machine interface {
	// Links returns the subnets that the machine is on, the likeliest to reach a whole fleet first.
	Links() []netip.Prefix
	// Owns reports whether an address is the socket's, with no translation on the way.
	Owns(netip.AddrPort) bool
	// SourceFor returns the address that a datagram to a peer leaves from. It is not valid if there is no route.
	SourceFor(peer netip.AddrPort) netip.AddrPort
	// Reached is told of each sign that datagrams get through to a peer.
	Reached(peer netip.AddrPort)
}

// unknownMachine leaves only the peers' word.
type unknownMachine struct{}

func (unknownMachine) Links() []netip.Prefix                   { return nil }
func (unknownMachine) Owns(netip.AddrPort) bool                { return true }
func (unknownMachine) SourceFor(netip.AddrPort) netip.AddrPort { return netip.AddrPort{} }
func (unknownMachine) Reached(netip.AddrPort)                  {}

// reach is what has been seen of how far the machine's links are reached from.
type reach struct {
	// routed has the marks of the links that are no side links, the newest first. Junk is no link's mark.
	routed [maxRouted]uint32
	// beyondAt is when another machine was last heard of, that is on no side link.
	beyondAt, testedAt base.Time
	// turnedAway is this gateway's address, if a peer has taken that to be on a side link, and nothing has come from beyond since.
	turnedAway netip.AddrPort
}

func markOf(link netip.Prefix) uint32 {
	return base.Fingerprint(wire.Pointer{Address: netip.AddrPortFrom(link.Addr(), uint16(link.Bits()))}) | 1
}

// RunOn tells the port of its machine. Nil is one of which nothing is known.
func (p *Port) RunOn(machine Machine) {
	if machine == nil {
		machine = unknownMachine{}
	}
	p.machine = machine
}

// linkOf returns the link that an address lies on, which is not valid if it is on none, and how wide that is.
func (p *Port) linkOf(address netip.AddrPort) (link netip.Prefix, width int) {
	if base.Local(address) {
		return link, narrowest
	}
	links := p.machine.Links()
	for i, link := range links {
		if !link.Contains(address.Addr()) {
			continue
		}
		if slices.Contains(p.reach.routed[:], markOf(link)) {
			return link, widest
		}
		return link, len(links) - i
	}
	return link, widest
}

// wider compares the links of two addresses. Those of different IP versions may well be one wire.
func (p *Port) wider(a, b netip.AddrPort) bool {
	_, aWidth := p.linkOf(a)
	_, bWidth := p.linkOf(b)
	return aWidth > bWidth && (bWidth == narrowest || a.Addr().Is4() == b.Addr().Is4())
}

// onSideLink reports whether an address lies on a link that is narrower than that of this gateway's own.
func (p *Port) onSideLink(address netip.AddrPort) bool {
	own := p.address.current
	link, width := p.linkOf(address)
	switch {
	case width == widest || !base.Routable(own):
		return false
	case width == narrowest:
		return true
	case link.Contains(own.Addr()) || !p.machine.Owns(own):
		return false // behind a port forward, every caller may seem to be on the link
	}
	chosen := p.advertise.IsValid() || base.Usable(p.listen)
	return chosen && link.Addr().Is4() == own.Addr().Is4() || p.wider(own, address)
}

// Beyond reports whether an address is another machine's, and on no side link.
func (p *Port) Beyond(address netip.AddrPort) bool {
	return base.Routable(address) && address.Addr() != p.address.current.Addr() && !p.onSideLink(address)
}

// NoteGateway takes in an address at which some gateway is said to run.
func (p *Port) NoteGateway(address netip.AddrPort) {
	if (p.self.Now-p.reach.beyondAt).Abs() > time.Minute && base.Routable(p.address.current) && p.Beyond(address) {
		p.reach.beyondAt = p.self.Now
	}
}

func (p *Port) confines(address netip.AddrPort) bool {
	return p.onSideLink(address) && (p.self.Now-p.reach.beyondAt).Abs() < beyondLasts
}

// Confined reports whether a sender has no address but on a side link, in a fleet that reaches beyond that.
func (p *Port) Confined(from *Sender) bool {
	return p.confines(from.Address) && (base.Local(from.Address) || p.onSideLink(from.Source))
}

// Misleads reports whether another gateway's word of an address would send this gateway's clients to their own machine or link.
func (p *Port) Misleads(gateway wire.Pointer) bool {
	return base.Local(gateway.Address) && p.confines(gateway.Address)
}

// CalledOnSideLink reports whether a call was sent to an address that this gateway does not use, so its sender may yet do better.
func (p *Port) CalledOnSideLink(m *wire.Sync) bool { return p.onSideLink(m.At) }

// MayTest reports whether a sender's side link is due a try from beyond it, and counts that as made.
func (p *Port) MayTest(from *Sender) bool {
	if base.Local(from.Address) || (p.self.Now-p.reach.testedAt).Abs() < testEvery {
		return false
	}
	p.reach.testedAt = p.self.Now
	return true
}

// TrustLinkOf makes the link of an address no side link, for the rest of this run.
func (p *Port) TrustLinkOf(address netip.AddrPort) {
	if link, width := p.linkOf(address); link.IsValid() && width != widest {
		copy(p.reach.routed[1:], p.reach.routed[:])
		p.reach.routed[0] = markOf(link)
	}
}

// SameLink reports whether two addresses lie on one link of this machine.
func (p *Port) SameLink(a, b netip.AddrPort) bool {
	link, _ := p.linkOf(a)
	return link.Contains(b.Addr()) || base.Local(a) && base.Local(b)
}

// TurnedAway reports whether a peer has said that this gateway's address holds only on their common link.
func (p *Port) TurnedAway() bool {
	return p.reach.turnedAway.IsValid() && p.reach.turnedAway == p.address.current
}

// noteSource takes in where a datagram has come from.
func (p *Port) noteSource() {
	if p.NoteGateway(p.source); p.TurnedAway() && !p.SameLink(p.source, p.address.current) {
		p.reach.turnedAway = netip.AddrPort{}
	}
}

// noteReach takes in what a message shows of how far addresses are reached from.
func (p *Port) noteReach(from *Sender, message wire.Message) {
	relayed := from.Via.IsValid()
	switch m := message.(type) {
	case *wire.Query:
		p.NoteGateway(m.Origin)
	case *wire.Heard:
		if from.Source != from.Address && p.SameLink(from.Source, p.address.current) {
			p.reach.turnedAway = p.address.current
		}
	case *wire.Sync:
		switch {
		case relayed && m.Echo != 0 && p.Beyond(from.Via) && !p.SameLink(from.Via, from.Address):
			p.TrustLinkOf(from.Address)
		case !relayed && m.At.IsValid() && p.wider(from.Source, m.At) && !p.SameLink(from.Source, m.At) && p.machine.Owns(m.At):
			p.TrustLinkOf(m.At)
		}
		// A neighbor begins a new probe only once its last has been echoed.
		if !relayed && (m.Echo != 0 && (m.Neighbor || from.Source == from.Address) || m.Neighbor && m.Nonce != 0 && m.Nonce&base.TryMask == 0) {
			p.machine.Reached(from.Source)
		}
	}
}
