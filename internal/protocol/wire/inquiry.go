package wire

import (
	"crypto/sha256"
	"encoding/binary"
	"net/netip"

	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// Inquiry asks the gateway with id To for its Condition.
type Inquiry struct {
	To    skipplus.ID
	Nonce uint32
}

func (m *Inquiry) fields(c *codec) {
	c.id(&m.To)
	integer(c, &m.Nonce, 4)
}

// Condition is how a gateway is doing, for an operator at another.
type Condition struct {
	Nonce          uint32
	Joined, Stable bool
	// SeedsSilent says that it has never counted its fleet, and most of its seeds have not answered.
	SeedsSilent bool
	Neighbors   uint16
	// Reachable is how many gateways it reaches, and Remembered how many it once did.
	Reachable, Remembered uint32
	Version               string
	// Keys are the fingerprints of those it accepts, the sealing key first.
	Keys     []uint32
	Troubles []Trouble
}

// Trouble is a warning. Its code travels as text, so that a build can pass on one that it does not know.
type Trouble struct {
	Code string
	Peer netip.AddrPort
}

func (m *Condition) fields(c *codec) {
	integer(c, &m.Nonce, 4)
	c.flags(&m.Joined, &m.Stable, &m.SeedsSilent)
	integer(c, &m.Neighbors, 2)
	integer(c, &m.Reachable, 4)
	integer(c, &m.Remembered, 4)
	c.label(&m.Version)
	for i := range count(c, &m.Keys) {
		integer(c, &m.Keys[i], 4)
	}
	for i := range count(c, &m.Troubles) {
		c.label(&m.Troubles[i].Code)
		c.address(&m.Troubles[i].Peer)
	}
}

// Progress tells the origin of a traced lookup how far a later try has come, in case no answer follows.
type Progress struct {
	Nonce uint64
	Path  []skipplus.ID
}

func (m *Progress) fields(c *codec) {
	integer(c, &m.Nonce, NonceBytes)
	c.ids(&m.Path)
}

// maxLabelBytes keeps a Condition within a datagram. A longer label is cut.
const maxLabelBytes = 64

// label moves a one-byte length and that much text.
func (c *codec) label(text *string) {
	bytes := []byte((*text)[:min(len(*text), maxLabelBytes)])
	count(c, &bytes)
	if c.raw(bytes); c.reading {
		*text = string(bytes)
	}
}

// KeyFingerprint names a key without giving it away, so that operators can compare gateways.
func KeyFingerprint(key Key) uint32 {
	sum := sha256.Sum256(append([]byte("fernmoor key fingerprint\x00"), key[:]...))
	return binary.BigEndian.Uint32(sum[:])
}
