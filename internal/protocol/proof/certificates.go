package proof

import (
	"cmp"
	"errors"
	"net/netip"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/credential"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// ErrNotShown says that a certificate has not come whole.
var ErrNotShown = errors.New("the certificate has not been shown")

// Certificates are those of other gateways. One is checked only when a signature names it, and then only once.
type Certificates struct {
	self *base.Self
	own  *credential.Credentials

	holders fleetCache[credential.Number, holder]
	// chains are kept to be passed on.
	chains Cache[credential.Number, []byte]
	// lastAt has the certificate that was last shown at an address.
	lastAt  Cache[netip.AddrPort, holding]
	partial Chains
}

// holder has a check, since junk under a true number would keep its certificate from being read again.
type holder struct {
	id     skipplus.ID
	key    credential.PublicKey
	issued credential.Second
	check  uint32
	root   credential.Root
}

func (h holder) sum() uint32 {
	sum := uint32(len(h.key)) + uint32(h.issued) + uint32(h.root)
	for _, next := range []byte(h.key) {
		sum = sum*31 + uint32(next)
	}
	return sum ^ base.Fingerprint(wire.Pointer{ID: h.id})
}

// Take takes in a piece.
func (c *Certificates) Take(from netip.AddrPort, m *wire.Certificate) { c.partial.Take(from, m) }

// Holder returns what a certificate says, but for its issuer, if it has been checked and is still trusted.
func (c *Certificates) Holder(number credential.Number) (credential.Holder, bool) {
	if number == c.own.Number {
		return c.own.Holder, true
	}
	h, found := c.holders.Get(number, wholeFleet)
	return credential.Holder{ID: h.id, Number: number, Key: h.key, Issued: h.issued, Root: h.root}, found && h.check == h.sum() && c.own.Trust.Has(h.root)
}

// known returns the key of a certificate that has been checked.
func (c *Certificates) known(id skipplus.ID, number credential.Number) (credential.PublicKey, bool) {
	h, found := c.Holder(number)
	return h.Key, found && h.ID == id
}

// Shown reports whether [Certificates.KeyOf] has anything to go by.
func (c *Certificates) Shown(id skipplus.ID, number credential.Number, from netip.AddrPort) bool {
	_, found := c.known(id, number)
	return found || c.shown(id, from) != nil
}

// KeyOf returns the key of a trusted certificate, if that is known or has just come whole from an address. It may be revoked.
func (c *Certificates) KeyOf(id skipplus.ID, number credential.Number, from netip.AddrPort) (credential.PublicKey, error) {
	return c.keyOf(id, number, from, nil)
}

func (c *Certificates) keyOf(id skipplus.ID, number credential.Number, from netip.AddrPort, ahead *Check) (credential.PublicKey, error) {
	if key, found := c.known(id, number); found {
		return key, nil
	}
	chain := c.shown(id, from)
	if chain == nil {
		return "", ErrNotShown
	}
	h, err := ahead.checkChain(c.own.Trust, id, chain)
	if err == nil {
		// Even if another was asked for, or one proof with a wrong number would use up each copy of the true certificate.
		checked := holder{id: id, key: h.Key, issued: h.Issued, root: h.Root}
		checked.check = checked.sum()
		c.holders.Put(h.Number, checked, wholeFleet)
	}
	if err != nil || h.Number != number {
		c.partial.Put(wire.Pointer{ID: id, Address: from}, nil, aFew)
		return "", cmp.Or(err, ErrNotShown)
	}
	return h.Key, nil
}

// SeenAt notes where the holder of a checked certificate is, so that its long chain is not asked for again.
func (c *Certificates) SeenAt(holder wire.Pointer, number credential.Number) {
	if c.self.LongChain {
		c.lastAt.Put(holder.Address, holding{holder.ID, number}, aPage)
	}
}

// shown returns the chain that has come from an address, or nil if it is not whole.
func (c *Certificates) shown(id skipplus.ID, from netip.AddrPort) []byte {
	return c.partial.Whole(wire.Pointer{ID: id, Address: from})
}

// keep remembers the chain that has come from an address, to pass it on. Its next receiver checks it.
func (c *Certificates) keep(id skipplus.ID, number credential.Number, from netip.AddrPort) {
	if chain := c.shown(id, from); chain != nil {
		c.chains.Put(number, chain, c.chainsKept(chain))
	}
}

func (c *Certificates) chainsKept(like []byte) int {
	if IsLong(like) {
		return aFew
	}
	return aPage
}

// Pieces returns a chain as messages, or none if it is not kept.
func (c *Certificates) Pieces(id skipplus.ID, number credential.Number) []wire.Message {
	chain := c.own.Chain
	if number != c.own.Number {
		chain, _ = c.chains.Get(number, c.chainsKept(chain))
	}
	return PiecesOf(id, chain)
}
