package session

import (
	"net/netip"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// These are the port's hooks for a gateway with a certificate.

// Notary is shown each datagram's messages as it leaves, and returns them with up to so many bytes appended. It must not use the port's datagram.
// It may also return another sealer to use.
type Notary func(to netip.AddrPort, messages []byte, room int) ([]byte, *wire.Sealer)

// SetNotary sets that.
func (p *Port) SetNotary(notary Notary) { p.notary = notary }

// Notarized reports whether this gateway's datagrams carry proofs.
func (p *Port) Notarized() bool { return p.notary != nil }

// notarize returns the sealer for the datagram under way. No relay could open one under another than the port's own.
func (p *Port) notarize(to netip.AddrPort) (sealer *wire.Sealer) {
	if p.bareSealer != nil {
		return p.bareSealer
	}
	if p.notary != nil {
		p.payload, sealer = p.notary(to, p.payload, p.RoomTo(to)-len(p.payload))
	}
	if sealer == nil {
		return p.sealer
	}
	p.Via(to)
	return sealer
}

// Holds reports whether an address is this gateway's on nobody's word but its operator's or its machine's.
func (p *Port) Holds(address netip.AddrPort) bool {
	return base.Usable(address) && (address == p.advertise || p.machine.Owns(address))
}

// Unread returns the rest of the datagram being taken in. It is valid until the next is opened.
func (p *Port) Unread() []byte { return p.unread }

// Reopen starts to take in messages that have been held back.
func (p *Port) Reopen(from *Sender, messages []byte) {
	if p.source, p.unread, p.senderStates = from.Source, messages, from.Source != from.Address; from.Via.IsValid() {
		p.source = from.Via
	}
}

// OpenedWith returns the key of the last datagram that has opened.
func (p *Port) OpenedWith() wire.Key { return p.sealer.OpenedWith() }
