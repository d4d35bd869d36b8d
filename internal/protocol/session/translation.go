package session

import (
	"net/netip"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

const (
	// translationLasts is long, as a peer that is told the true address shows no more of the translation.
	translationLasts = 24 * time.Hour
	// While peers name a translation, the machine's own address is tested every namedTestEvery, and later every takenTestEvery.
	namedTestEvery, takenTestEvery = 250 * time.Millisecond, 15 * time.Second
)

// translation is what peers have said of an address that the machine does not have.
//
// It is the gateway's only if it maps one to one: it keeps the port, two machines that are behind no port forward name it,
// and none reaches the machine's own. Any other holds only for its peer, which is then told where datagrams are really from.
type translation struct {
	// named was last named by witness, at namedAt. Agreed is the fingerprint of the last that two have named, which junk is not.
	named, witness netip.AddrPort
	namedAt        base.Time
	agreed         uint32
	// forwarded is the last peer to name one while it stated its own address, as one behind a port forward does.
	forwarded netip.AddrPort
	// partial: it does not map one to one.
	partial bool
	// testedAt is when the machine's own address was last tested.
	testedAt base.Time
}

func fingerprint(address netip.AddrPort) uint32 {
	return base.Fingerprint(wire.Pointer{Address: address}) | 1
}

// owns reports whether an address may be this gateway's.
func (p *Port) owns(address netip.AddrPort) bool {
	return p.machine.Owns(address) || !p.translation.partial && p.translation.agreed == fingerprint(address)
}

// noteNamed takes in an address at which the sender of the datagram being read holds this gateway.
func (p *Port) noteNamed(address netip.AddrPort) {
	t, from := &p.translation, &p.sender
	if !from.Source.IsValid() || from.Via.IsValid() || p.owns(address) && !p.machine.Owns(address) {
		return
	}
	if p.machine.Owns(address) {
		t.partial = t.partial || !p.machine.Owns(netip.AddrPortFrom(from.Source.Addr(), address.Port()))
		return
	}
	t.namedAt, t.partial = p.self.Now, t.partial || address.Port() != p.listen.Port()
	p.self.Warn(base.WarnUnreachableAddress, from.Source)
	switch {
	case p.senderStates:
		t.forwarded = from.Address
	case address == t.named && from.Source.Addr() != t.witness.Addr():
		t.agreed = fingerprint(address)
	default:
		t.named, t.witness = address, from.Source
	}
}

// testOwnAddress has a peer that may see a translation send to the machine's own address, which nobody else would try.
// If that arrives, the translation is a stale one in some router, or needless.
func (p *Port) testOwnAddress(from *Sender, m *wire.Sync, post poster) {
	t := &p.translation
	if t.partial || from.Via.IsValid() || p.advertise.IsValid() {
		return
	}
	named, since := base.Usable(m.At) && !p.owns(m.At), (p.self.Now - t.testedAt).Abs()
	due := named && since >= namedTestEvery
	overdue := since >= takenTestEvery && t.agreed == fingerprint(p.address.current)
	if !due && !overdue {
		return
	}
	t.testedAt = p.self.Now
	own := p.machine.SourceFor(from.Source)
	if base.Routable(own) && !p.SameLink(own, from.Source) {
		post(from.Source, p.Wrap(own, &wire.Claim{Address: own, Via: from.Source}))
	}
}

// noteReturned takes in a claim of this gateway's own that a peer has passed back.
func (p *Port) noteReturned(m *wire.Claim) {
	if !p.translation.partial && p.machine.Owns(m.Address) {
		p.RefuseTranslation(p.translation.named)
	}
}

// RefuseTranslation has the gateway give out only its machine's own address, if peers have named this other one.
func (p *Port) RefuseTranslation(address netip.AddrPort) {
	t := &p.translation
	if address.IsValid() && address == t.named {
		t.partial, t.namedAt = true, p.self.Now
		p.ReviewAddress()
	}
}

// Misnamed reports whether peers have lately seen this gateway at an address that is not its machine's.
func (p *Port) Misnamed() bool { return (p.self.Now - p.translation.namedAt).Abs() < translationLasts }

// misnamedBy reports whether a peer may know this gateway by a translation that holds for no other.
func (p *Port) misnamedBy(peer netip.AddrPort) bool {
	t := &p.translation
	if !p.Misnamed() {
		return false
	}
	forwards := peer == t.forwarded && t.agreed != fingerprint(p.address.current)
	return t.partial || forwards
}
