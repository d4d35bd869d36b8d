package wire

import "net/netip"

// Claim says that the sender's socket has an address. If the receiver's has it too, its subnet exists at several sites.
type Claim struct {
	Address netip.AddrPort
	// Shared: it is no claim, but word that two machines have had one address in this one's subnet.
	Shared bool
	// Tried: it answers a claim. The sender has a link with that subnet too, and has passed the claim on there.
	Tried bool
	// Misses is how often the claim has failed to come back through this peer. The answer repeats it.
	Misses uint8
	// Via is the peer that was asked to pass it on, if any.
	Via netip.AddrPort
}

func (m *Claim) fields(c *codec) {
	c.address(&m.Address)
	c.flagsBelow(&m.Misses, &m.Shared, &m.Tried)
	c.address(&m.Via)
}
