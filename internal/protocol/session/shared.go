package session

import (
	"net/netip"
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// A subnet's number is only a guess at how far it reaches. Two machines that have one address at once prove that it is shared:
// it exists at several sites. That makes it narrower than any other, so gateways compare addresses wherever the guess would allow one.
//
// A link is only split if a peer has the same subnet, and does not reach this machine there. So would a broken cable.
// That decides between links that rank alike, and confines nobody.

const (
	// After a burst for a join, claims are claimEvery apart, so that a hub spends little on them.
	claimEvery, claimBurst = 250 * time.Millisecond, 24
	// splitMisses is how often a claim that fails to come back is repeated.
	splitMisses = 2
)

// poster queues a message.
type poster = func(to netip.AddrPort, message wire.Message)

// marks is a set of links, the newest first. Junk is no link's mark.
type marks [maxMarked]uint32

func markOf(link netip.Prefix) uint32 {
	return fingerprint(netip.AddrPortFrom(link.Addr(), uint16(link.Bits())))
}

func markVia(link netip.Prefix, peer netip.AddrPort) uint32 {
	return markOf(link) + 2*fingerprint(peer)
}

func (m *marks) has(mark uint32) bool { return slices.Contains(m[:], mark) }

func (m *marks) add(mark uint32) {
	if !m.has(mark) {
		copy(m[1:], m[:])
		m[0] = mark
	}
}

// onSharedLink leaves out a link that is also reached from beyond, as one of those that are numbered alike may be.
func (p *Port) onSharedLink(address netip.AddrPort) bool {
	_, width := p.linkOf(address)
	return width > narrowest && width < unshared
}

// Compare takes in any message, even a confined sender's, and posts what helps to find the shared links.
func (p *Port) Compare(from *Sender, message wire.Message, post poster) {
	switch m := message.(type) {
	case *wire.Claim:
		p.onClaim(from, m, post)
		if from.Boot == p.Boot() {
			p.noteReturned(m)
		}
	case *wire.Sync:
		p.testOwnAddress(from, m, post)
		p.noteWitness()
		switch {
		case p.onSharedLink(from.Address) && !p.onSharedLink(p.address.current):
			post(p.source, &wire.Claim{Address: from.Address, Shared: true}) // to the sender, or to a relay that bridges its link
		case from.Via.IsValid():
		case from.Source != from.Address && p.onSplitLink(from.Address):
			post(from.Source, &wire.Claim{Address: from.Address, Tried: true}) // it will see for itself
		case !m.Neighbor || !p.SameLink(p.address.current, from.Source) && (p.self.Now-p.address.changedAt).Abs() < pinWithin:
			p.claim(from.Source, post)
		}
	}
}

func (p *Port) onClaim(from *Sender, m *wire.Claim, post poster) {
	link, _ := p.linkOf(m.Address)
	switch r := &p.reach; {
	case !link.IsValid():
	case from.Boot == p.Boot():
		r.returned.add(markVia(link, m.Via))
	case m.Tried:
		p.onTried(from.Source, link, m.Misses, post)
	case m.Shared:
		r.shared.add(markOf(link))
	default:
		if p.machine.Owns(m.Address) {
			r.shared.add(markOf(link))
		}
		// A relay is told in the claimant's place, whose address may be this very one.
		if shared := r.shared.has(markOf(link)); shared || !from.Via.IsValid() {
			post(p.source, &wire.Claim{Address: m.Address, Shared: shared, Tried: !shared, Misses: m.Misses})
		}
	}
	if (p.onSharedLink(m.Address) || p.onSplitLink(m.Address)) && p.wider(p.source, m.Address) {
		if p.reach.witness = p.source; p.SameLink(m.Address, p.address.current) {
			p.UnpinAddress()
		}
	}
}

// noteWitness takes the last hop of the datagram being read, if that is wider than a shared link. The proof may have come from a site mate.
func (p *Port) noteWitness() {
	if p.reach.shared == (marks{}) {
		return
	}
	for _, link := range p.machine.Links() {
		if host := hostOn(link); p.onSharedLink(host) && p.wider(p.source, host) {
			p.reach.witness = p.source
		}
	}
}

// widened returns the address to take in place of one on a shared or split link: that which the witness reaches.
func (p *Port) widened(address netip.AddrPort) netip.AddrPort {
	if base.Routable(p.reach.witness) && (p.onSharedLink(address) || p.onSplitLink(address)) {
		if own := p.machine.SourceFor(p.reach.witness); base.Routable(own) && p.wider(own, address) {
			return own
		}
	}
	return address
}

// onTried repeats a claim that has not come back, until its link counts as split.
func (p *Port) onTried(peer netip.AddrPort, link netip.Prefix, misses uint8, post poster) {
	switch r := &p.reach; {
	case r.split.has(markOf(link)) || r.returned.has(markVia(link, peer)):
	case misses >= splitMisses:
		r.split.add(markOf(link))
	default:
		p.claimOn(link, peer, misses+1, post)
	}
}

// claim shows a stranger, and whoever has the same address at its site, each address that could be taken before the one that it reaches.
func (p *Port) claim(peer netip.AddrPort, post poster) {
	if (p.reach.claimedAt-p.self.Now).Abs() < claimEvery || base.Local(peer) {
		return
	}
	for _, link := range p.machine.Links() {
		if host := hostOn(link); !link.Contains(peer.Addr()) && !p.onSharedLink(host) && p.rivals(host, peer) {
			p.claimOn(link, peer, 0, post)
		}
	}
}

func (p *Port) claimOn(link netip.Prefix, peer netip.AddrPort, misses uint8, post poster) {
	if own := p.machine.SourceFor(hostOn(link)); link.Contains(own.Addr()) {
		p.reach.claimedAt = min(max(p.reach.claimedAt, p.self.Now-claimBurst*claimEvery)+claimEvery, p.self.Now)
		post(peer, p.Wrap(own, &wire.Claim{Address: own, Via: peer}))
		post(peer, &wire.Claim{Address: own, Misses: misses})
	}
}

// hostOn returns an address on a link, to which nothing is sent.
func hostOn(link netip.Prefix) netip.AddrPort { return netip.AddrPortFrom(link.Addr().Next(), 1) }

// rivals reports whether the link of an address is not known to reach far, and would yet be no side link beside a peer's.
func (p *Port) rivals(address, peer netip.AddrPort) bool {
	_, width := p.linkOf(address)
	return width != widest && address.Addr().Is4() == peer.Addr().Is4() && (!p.wider(peer, address) || p.onSplitLink(address) || p.Translated())
}

func (p *Port) onSplitLink(address netip.AddrPort) bool {
	link, _ := p.linkOf(address)
	return link.IsValid() && p.reach.split.has(markOf(link))
}

// Translated reports whether this gateway's address is not its machine's.
func (p *Port) Translated() bool {
	return base.Routable(p.address.current) && !p.machine.Owns(p.address.current)
}
