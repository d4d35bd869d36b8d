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
// A link of this machine that is narrower than the one with its own address is a side link, until the machine has been
// reached on it from beyond. A gateway gives no address on a side link as its own, and hears no gateway that has only such a one.

const (
	// beyondLasts is how long word of another machine shows that the fleet is wider than the side links.
	beyondLasts = time.Hour
	// maxMarked is more links than a gateway's machine has.
	maxMarked = 8
	// testEvery is the least time between tests of a side link.
	testEvery = time.Second
)

// How wide a link is. The guesses of widthOf lie below unshared, which is added unless the link is known to be shared.
const narrowest, unshared, widest = 0, 1 << 16, math.MaxInt

// reused are the ranges that are numbered alike at site after site, the likeliest first.
var reused = []netip.Prefix{netip.MustParsePrefix("192.168.0.0/16"), netip.MustParsePrefix("172.16.0.0/12")}

// widthOf guesses how far a link reaches. It goes by nothing but the subnet, so that machines which share two links agree.
func widthOf(link netip.Prefix) int {
	const perRange = 129 // over the size of any subnet
	class := slices.IndexFunc(reused, func(r netip.Prefix) bool { return r.Contains(link.Addr()) })
	if class < 0 {
		class = len(reused)
	}
	return class*perRange + link.Addr().BitLen() - link.Bits()
}

// Machine is what the operating system knows of a gateway's addresses. It must not call the gateway.
type Machine interface {
	// Links returns the subnets that the machine shares with others, the smallest first.
	Links() []netip.Prefix
	// OnTwoWires reports whether two addresses lie on the machine's links, and not on one interface's.
	OnTwoWires(a, b netip.Addr) bool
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
func (unknownMachine) OnTwoWires(_, _ netip.Addr) bool         { return false }
func (unknownMachine) Owns(netip.AddrPort) bool                { return true }
func (unknownMachine) SourceFor(netip.AddrPort) netip.AddrPort { return netip.AddrPort{} }
func (unknownMachine) Reached(netip.AddrPort)                  {}

// reach is what has been seen of how far the machine's links are reached from.
type reach struct {
	// routed are the links that are no side links, and shared those that exist at other sites too.
	routed, shared marks
	// returned has the links and peers through which claims have come back, and split the links on which they have failed to.
	returned, split marks
	// witness is the last peer on a wider link to have shown one to be shared or split, or to have called since.
	witness netip.AddrPort
	// beyondAt is when another machine was last heard of, that is on no side link.
	beyondAt, testedAt, claimedAt base.Time
	// lastSource is that of the last datagram from beyond, for each IP version.
	lastSource [2]struct {
		source netip.AddrPort
		at     base.Time
	}
	// returns counts the gateway's own Syncs that others have passed back, for each IP version.
	returns base.Checked[[2]uint8]
	fall    base.Checked[fall]
	// turnedAway is this gateway's address when a peer last took that to be on a side link.
	turnedAway netip.AddrPort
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
	for _, link := range p.machine.Links() {
		if !link.Contains(address.Addr()) {
			continue
		}
		switch mark := markOf(link); {
		case p.reach.routed.has(mark):
			return link, widest
		case p.reach.shared.has(mark):
			return link, widthOf(link)
		case p.reach.split.has(mark):
			return link, unshared + 2*widthOf(link) - 1
		}
		return link, unshared + 2*widthOf(link)
	}
	return link, widest
}

// wider compares the links of two addresses. The guesses for different IP versions do not compare, so one of those must be known to be routed.
func (p *Port) wider(a, b netip.AddrPort) bool {
	_, aWidth := p.linkOf(a)
	_, bWidth := p.linkOf(b)
	return aWidth > bWidth && (bWidth == narrowest || versionOf(a) == versionOf(b) || aWidth == widest && p.machine.OnTwoWires(a.Addr(), b.Addr()))
}

// mayBeOnlyALAN reports whether this gateway's address is on a link that nobody has reached from beyond, while a peer is sent to by another interface.
func (p *Port) mayBeOnlyALAN(peer netip.AddrPort) bool {
	own := p.address.current
	_, width := p.linkOf(own)
	link, _ := p.linkOf(peer)
	return width != widest && !link.IsValid() && p.machine.OnTwoWires(own.Addr(), p.machine.SourceFor(peer).Addr())
}

// onSideLink reports whether an address lies on a link that is narrower than that of this gateway's own.
func (p *Port) onSideLink(address netip.AddrPort) bool {
	own := p.address.current
	switch _, width := p.linkOf(address); {
	case width == widest || !base.Routable(own):
		return false
	case width == narrowest:
		return true
	}
	// Behind a port forward, every caller may seem to be on the link.
	return p.wider(own, address) && p.machine.Owns(own)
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
	// A shared link is one even while this gateway has forgotten its address.
	aside := p.onSideLink(address) || p.reach.witness.IsValid() && p.onSharedLink(address) && p.widened(address) != address
	if !aside || (p.self.Now-p.reach.beyondAt).Abs() >= beyondLasts {
		return false
	}
	own, ownWidth := p.linkOf(p.address.current)
	side, sideWidth := p.linkOf(address)
	onlySplit := ownWidth == sideWidth+1 && widthOf(own) == widthOf(side)
	return !onlySplit
}

// Confined reports whether a sender's address is on a side link, in a fleet that reaches beyond that.
// A relay that hears it has judged that for itself, and may know the link to be routed.
func (p *Port) Confined(from *Sender) bool {
	if !from.Via.IsValid() && p.onSharedLink(from.Address) && p.Translated() {
		return true // a caller that a port forward puts on the link must state its own address
	}
	return (!from.Via.IsValid() || base.Local(from.Address)) && p.confines(from.Address)
}

// Misleads reports whether another gateway's word of an address would send this gateway's clients to their own machine or link.
func (p *Port) Misleads(gateway wire.Pointer) bool {
	return base.Local(gateway.Address) && p.confines(gateway.Address)
}

// CalledOnSideLink reports whether a call was sent to an address that this gateway does not use, so its sender may yet do better.
func (p *Port) CalledOnSideLink(m *wire.Sync) bool { return p.onSideLink(m.At) }

// TestOf returns a message for a neighbor beyond to pass to this machine's own address on a sender's side link, or nil if none is due.
// If it arrives from off that link, the link is routed.
func (p *Port) TestOf(from *Sender) *wire.Relay {
	if base.Local(from.Address) || (p.self.Now-p.reach.testedAt).Abs() < testEvery {
		return nil
	}
	p.reach.testedAt = p.self.Now
	if own := p.machine.SourceFor(from.Address); base.Routable(own) {
		return p.Wrap(own, &wire.Sync{At: own})
	}
	return nil
}

// TrustLinkOf makes the link of an address no side link, for the rest of this run.
func (p *Port) TrustLinkOf(address netip.AddrPort) {
	if link, width := p.linkOf(address); link.IsValid() && width != widest {
		p.reach.routed.add(markOf(link))
	}
}

// SameLink reports whether two addresses lie on one link of this machine.
func (p *Port) SameLink(a, b netip.AddrPort) bool {
	link, _ := p.linkOf(a)
	return link.Contains(b.Addr()) || base.Local(a) && base.Local(b)
}

// TurnedAway reports whether a peer has said that this gateway's address holds only on their common link.
func (p *Port) TurnedAway() bool {
	own := p.address.current
	_, width := p.linkOf(own)
	return width != widest && p.reach.turnedAway == own
}

// cameFromBeyond reports whether the datagram being taken in, which was sent to this address, is from another machine on a wider link.
func (p *Port) cameFromBeyond(at netip.AddrPort) bool {
	source := netip.AddrPortFrom(p.source.Addr(), at.Port())
	return versionOf(source) == versionOf(at) && p.wider(source, at) && p.machine.Owns(at) && !p.machine.Owns(source)
}

// bridgesVersions reports whether a relay would join a gateway of this machine to a peer of the other IP version.
// That gateway would be held at its address even where no other machine reaches that.
func (p *Port) bridgesVersions(from, to netip.AddrPort) bool {
	here := func(address netip.AddrPort) bool {
		return p.machine.Owns(netip.AddrPortFrom(address.Addr(), p.listen.Port()))
	}
	return versionOf(from) != versionOf(to) && here(from) != here(to)
}

// noteReach takes in what a message shows of how far addresses are reached from.
func (p *Port) noteReach(from *Sender, message wire.Message) {
	relayed := from.Via.IsValid()
	switch m := message.(type) {
	case *wire.Query:
		p.NoteGateway(m.Origin)
	case *wire.Heard:
		if m.Confined && !p.onSideLink(from.Source) {
			p.reach.turnedAway, p.translation.partial = p.address.current, true
		}
	case *wire.Sync:
		// Another's relayed call does not say where its last hop was sent.
		if m.At.IsValid() && (!relayed || from.ID == p.self.ID) && p.cameFromBeyond(m.At) {
			p.TrustLinkOf(m.At)
		}
		if relayed && from.ID == p.self.ID {
			p.noteReturn()
		}
		if !p.self.Joined && !relayed && p.hasNoRouteTo(from) {
			p.self.Warn(base.WarnUnreachableAddress, from.Source)
		}
		// A neighbor begins a new probe only once its last has been echoed.
		if !relayed && (m.Echo != 0 && (m.Neighbor || from.Source == from.Address) || m.Neighbor && m.Nonce != 0 && m.Nonce&base.TryMask == 0) {
			p.machine.Reached(from.Source)
		}
	}
}

// hasNoRouteTo reports whether a sender on one of the machine's links has stated an address that the machine cannot send to.
func (p *Port) hasNoRouteTo(from *Sender) bool {
	link, _ := p.linkOf(from.Source)
	return from.Source != from.Address && link.IsValid() && !p.machine.SourceFor(from.Address).IsValid()
}
