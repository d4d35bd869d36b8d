package session

import (
	"net/netip"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// translationLasts is long, as a peer that is told the true address shows no more of the translation.
const translationLasts = 24 * time.Hour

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

// misnamedBy reports whether a peer may know this gateway by a translation that holds for no other.
func (p *Port) misnamedBy(peer netip.AddrPort) bool {
	t := &p.translation
	return (p.self.Now-t.namedAt).Abs() < translationLasts && (t.partial || peer == t.forwarded && t.agreed != fingerprint(p.address.current))
}
