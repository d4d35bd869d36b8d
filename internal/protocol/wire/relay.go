package wire

import (
	"encoding/binary"
	"net/netip"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

const relayKind = 16

// Relay carries one gateway's messages to another through a third.
// On its way to a relay it has To, and on its way from one it has From.
type Relay struct {
	To netip.AddrPort
	// From, Boot, Counter and Revision stand in for the header and the source of the datagram that the messages began in.
	From    Pointer
	Boot    uint64
	Counter uint32
	// Revision has room for up to 15.
	Revision uint8
	// Repair: the messages must not wait behind lookups.
	Repair bool
	// Blocked: the direct way to the receiver has failed a test, and it has been heard since.
	Blocked bool
	// Busy: the messages have waited for the relay's budget.
	Busy     bool
	Messages []byte
	Queued
}

// Queued is part of word of a gateway that another passes on.
type Queued struct {
	// Waited is how long that one's queue has kept it.
	Waited Span
}

// Wait adds to that time.
func (q *Queued) Wait(d time.Duration) { q.Waited = SpanOf(q.Waited.Duration() + d) }

// MaxRelayBytes is the most that a Relay with only one of To and From adds to its messages.
const MaxRelayBytes = MaxFrameBytes + 1 + 1 + 8 + 19 + BootBytes + 4 + 2 + 1

func (m *Relay) fields(c *codec) {
	passed := m.From.Address.IsValid()
	c.flagsBelow(&m.Revision, &m.Repair, &passed, &m.Blocked, &m.Busy)
	c.address(&m.To)
	if passed {
		c.pointer(&m.From)
		integer(c, &m.Boot, BootBytes)
		integer(c, &m.Counter, 4)
	} else {
		m.From, m.Boot, m.Counter = Pointer{}, 0, 0
	}
	c.blob(&m.Messages, MaxPayloadBytes)
	integer(c, &m.Waited, 1)
}

// HoldsRelay reports whether one of some well-formed messages is a Relay.
func HoldsRelay(messages []byte) bool {
	for len(messages) > 0 && messages[0] != relayKind {
		length, lengthBytes := binary.Uvarint(messages[1:])
		messages = messages[1+lengthBytes+int(length):]
	}
	return len(messages) > 0
}

// First returns the first of some messages, or nil.
func First(messages []byte) Message {
	first, _, _ := new(Decoder).Next(messages)
	return first
}

// Direct tests whether two gateways that use a relay still need it. It never goes through one.
// Step 1 is answered with 2, and that with 3. Whoever gets 2 or 3 knows that both directions work.
type Direct struct{ Step uint8 }

func (m *Direct) fields(c *codec) { integer(c, &m.Step, 1) }

// Seek asks the receiver to send a Sought to each of these gateways.
type Seek struct {
	// Answering: the sender is the one that was missed. Otherwise they are.
	Answering bool
	// Poll: nobody is missed. The question is only whether the receiver and they reach each other.
	Poll     bool
	Pointers []Pointer
	// Overrun, unless zero, says that the sender's process has more work than time. It is that one's lag, as in a Sync.
	Overrun uint8
}

func (m *Seek) fields(c *codec) {
	c.flags(&m.Answering, &m.Poll)
	c.pointers(&m.Pointers)
	integer(c, &m.Overrun, 1)
}

// Sought says that the sender has just heard the gateway By, and so is a way to it. Unless Answering, By seeks the receiver.
type Sought struct {
	By        Pointer
	Answering bool
	// Stray: By seeks the receiver as a seed that has never answered it. So it may not be the run that the receiver holds.
	Stray bool
	// Direct: the sender has heard it with no relay.
	Direct bool
	// Poll is as in the Seek. Such a question is no word of the asker.
	Poll bool
	// Overrun is as in the Seek, which By has sent.
	Overrun uint8
	Queued
}

func (m *Sought) fields(c *codec) {
	c.pointer(&m.By)
	c.flags(&m.Answering, &m.Stray, &m.Direct, &m.Poll)
	integer(c, &m.Waited, 1)
	integer(c, &m.Overrun, 1)
}

// Dial comes through a relay, and asks for a Dial with Back both by that way and directly.
type Dial struct{ Back bool }

func (m *Dial) fields(c *codec) { c.flags(&m.Back) }

// Verdict tells a witness that the sender has just found one run of a gateway dead.
type Verdict struct {
	ID   skipplus.ID
	Boot uint64
	// Waited is how long the witnesses had to bring word of it.
	Waited Span
}

func (m *Verdict) fields(c *codec) {
	c.id(&m.ID)
	integer(c, &m.Boot, BootBytes)
	integer(c, &m.Waited, 1)
}
