package wire

import "fernmoor.example/fernmoor/internal/protocol/skipplus"

// maxSignatureBytes is more than any key's.
const maxSignatureBytes = 128

// Certificate is one piece of a gateway's chain.
type Certificate struct {
	ID skipplus.ID
	// Piece counts from 0 to Last.
	Piece, Last uint8
	Bytes       []byte
}

// MaxPieces is the most that a chain is cut into.
const MaxPieces = 16

func (m *Certificate) fields(c *codec) {
	c.id(&m.ID)
	packed := m.Piece*MaxPieces + m.Last%MaxPieces
	integer(c, &packed, 1)
	m.Piece, m.Last = packed/MaxPieces, packed%MaxPieces
	c.blob(&m.Bytes, PackedBytes)
}

// ProofStep says what a Proof is.
type ProofStep uint8

// The steps. The first three are signed by the gateway that they are about.
const (
	// Located: the address is that gateway's. Anybody may pass it on.
	Located ProofStep = iota
	// Answered: that gateway has had the Token, at that address and in that run.
	Answered
	// Left: that run has said goodbye. Anybody may pass it on.
	Left
	// Challenge asks for an Answered to go with the echo of Nonce. Number is that of a certificate that need not be sent.
	Challenge
	// Demand asks for one at once or, with no Nonce, for a Located.
	Demand
	// Known goes with a call, and says that the answer needs no Located.
	Known
	proofSteps
)

// Token is a challenge that nobody else can foresee.
type Token [12]byte

// Proof is a gateway's signed word, or a request for it. Each step has only the fields that it needs.
type Proof struct {
	Step ProofStep
	Pointer
	// Number names the signer's certificate.
	Number    uint64
	Boot      uint64
	Nonce     uint32
	Token     Token
	Signature []byte
}

func (m *Proof) fields(c *codec) {
	integer(c, &m.Step, 1)
	c.failed = c.failed || m.Step >= proofSteps
	c.address(&m.Address)
	optional(c, m.Step != Located && m.Step != Left, &m.Nonce, 4, 0)
	if m.Step >= Challenge {
		c.raw(m.Token[:])
	} else {
		m.Token = Token{}
	}
	c.id(&m.ID)
	integer(c, &m.Number, 8)
	c.blob(&m.Signature, maxSignatureBytes)
	integer(c, &m.Boot, BootBytes)
}
