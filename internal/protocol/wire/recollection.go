package wire

import (
	"net/netip"

	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// Troubles tells another gateway the sender's warnings, for an operator who asks once the sender is gone.
type Troubles struct{ Codes []string }

func (m *Troubles) fields(c *codec) { c.labels(&m.Codes) }

// Recollection is what one gateway remembers of another, which may be absent.
type Recollection struct {
	// Given is false if the gateway that was asked is of a release that remembers nothing.
	Given bool
	// Revoked: so is the certificate that the other had at its last [Sign] as a neighbor or leaf.
	Revoked bool
	Signs   []Sign
	// LostWith are gateways of the range asked about that were lost at about the same time.
	LostWith []skipplus.ID
	// Silences are the others of that range that were lost with no goodbye, the latest first.
	Silences []Silence
	// Seeds are some of the sender's. A gateway near it is likely to call the same ones.
	Seeds []netip.AddrPort
	// By is the sender's id, which travels in the header.
	By skipplus.ID
}

// Silence has how long ago a neighbor was last heard, and was given up.
type Silence struct {
	ID              skipplus.ID
	HeardMs, LostMs uint64
}

// SignKind says what was seen of a gateway.
type SignKind uint8

// The kinds of sign.
const (
	// SignHeard is its last word as a neighbor or leaf, unless that was a SignGoodbye or a SignLastGasp.
	SignHeard SignKind = iota
	SignGoodbye
	SignLastGasp
	// SignCall: it has called as a stranger, under the fleet's key.
	SignCall
	// SignTroubles: it has sent its [Troubles].
	SignTroubles
	// The rest only claim to be its own. The first is a request for the group key that it has signed, or a recording of one. The others were refused.
	SignGreeting
	SignWrongKey
	SignUntrusted
	SignRevoked
)

// Claim reports whether anybody could have caused such a sign.
func (k SignKind) Claim() bool { return k >= SignGreeting }

// Sign is the last of some signs that were alike.
type Sign struct {
	Kind    SignKind
	Address netip.AddrPort
	// Boot is zero in a claim.
	Boot uint64
	// It came AgeMs ago, and ForMs after the first.
	AgeMs, ForMs uint64
	// Loss is the percentage of tries that the gateway said it was losing, and Warnings are the codes of what else it said.
	Loss     uint8
	Warnings []string
}

func (c *codec) recollection(m *Recollection) {
	c.flags(&m.Given, &m.Revoked)
	for i := range count(c, &m.Signs) {
		sign := &m.Signs[i]
		integer(c, &sign.Kind, 1)
		c.address(&sign.Address)
		integer(c, &sign.Boot, BootBytes)
		c.varying(&sign.AgeMs)
		c.varying(&sign.ForMs)
		integer(c, &sign.Loss, 1)
		c.labels(&sign.Warnings)
	}
	c.ids(&m.LostWith)
	for i := range count(c, &m.Silences) {
		c.id(&m.Silences[i].ID)
		c.varying(&m.Silences[i].HeardMs)
		c.varying(&m.Silences[i].LostMs)
	}
	for i := range count(c, &m.Seeds) {
		c.address(&m.Seeds[i])
	}
}

func (c *codec) labels(texts *[]string) {
	for i := range count(c, texts) {
		c.label(&(*texts)[i])
	}
}
