package wire

import (
	"encoding/binary"

	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// KeyingStep says what a Keying is.
type KeyingStep uint8

// The steps. All but the first travel under the public key.
const (
	// Offer tells a neighbor of a new group key.
	Offer KeyingStep = iota
	// Hello asks for a better group key than the sender's. HelloBack is one that answers a Hello.
	Hello
	HelloBack
	// Handout answers either.
	Handout
	// Refusal does so with the revocation of the asker's certificate, or with nothing if that is not trusted.
	Refusal
	// Referral does so with the address of another to ask, or asks for the certificate.
	Referral
	// Hail has the Fleet of a knock that went unanswered, perhaps since its receiver could not read it.
	Hail
	// LastStep says that some gateway no longer trusts the authority that has been replaced.
	LastStep
	keyingSteps
)

// KeyName tells a group key from others, and says which of two is the better.
type KeyName struct {
	// Set is the digest of the revocations that it was made after, and Count how many they are.
	Set   uint64
	Count uint32
	Rank  uint8
	ID    uint64
}

func (n *KeyName) fields(c *codec) {
	integer(c, &n.Set, 8)
	integer(c, &n.Count, 3)
	integer(c, &n.Rank, 1)
	integer(c, &n.ID, 8)
}

// Keying is a step of the exchange in which a certified gateway is given the group key.
type Keying struct {
	Step KeyingStep
	// Key is the sender's best.
	Key KeyName
	// Set is the digest of the revocations that the sender has. Sum and Weight are their register's.
	Set    uint64
	Sum    uint32
	Weight uint64
	// Lenient: the sender has a key file, and admits gateways with no certificate.
	Lenient bool
	// Sender and Number name its certificate. A Refusal's Number is the one that is revoked, unless that is the asker's.
	Sender skipplus.ID
	Number uint64
	// Content is a Hello's public key for HPKE, a Handout's sealed keys if it has any, or a Refusal's signature, whose version is in Weight.
	// A Referral's is the start of the asker's public key, and then the address. A Hail's is a sealed datagram, and a LastStep's the signer that has taken over.
	Content   []byte
	Signature []byte
}

// Greets reports whether it asks for a key.
func (m *Keying) Greets() bool { return m.Step == Hello || m.Step == HelloBack }

func (m *Keying) fields(c *codec) {
	integer(c, &m.Step, 1)
	c.failed = c.failed || m.Step >= keyingSteps
	m.Key.fields(c)
	integer(c, &m.Set, 8)
	integer(c, &m.Sum, 4)
	c.varying(&m.Weight)
	c.flags(&m.Lenient)
	c.id(&m.Sender)
	c.blob(&m.Content, PackedBytes)
	c.blob(&m.Signature, maxSignatureBytes)
	// Trailing zeros are left out. If the signature came last, the size would vary with HPKE's random bytes, and no simulated run could be replayed.
	integer(c, &m.Number, 8)
}

var fleetKind = new(Encoder).Append(nil, new(Fleet))[0]

// FleetIn returns the framed Fleet of a payload that has been made here, or nil. It decodes nothing, so it can be shown every datagram.
func FleetIn(payload []byte) []byte {
	for len(payload) > 0 {
		length, lengthBytes := binary.Uvarint(payload[1:])
		end := int(min(uint64(1+max(lengthBytes, 0))+min(length, MaxPayloadBytes), uint64(len(payload))))
		if payload[0] == fleetKind {
			return payload[:end]
		}
		payload = payload[end:]
	}
	return nil
}
