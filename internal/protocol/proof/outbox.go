package proof

import (
	"net/netip"
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/pacer"
	"fernmoor.example/fernmoor/internal/protocol/session"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// outboxRounds is how many rounds of the budget may wait. One long chain always may.
const outboxRounds = 2

// Outbox is a lane of its own, since the pacer's cannot be added to while a datagram is leaving.
type Outbox struct {
	self    *base.Self
	port    *session.Port
	pacer   *pacer.Pacer
	encoder *wire.Encoder
	parcels []parcel
	// takesTurns with queries, for now. hadTurn: it has sent since they last had a chance.
	takesTurns, hadTurn bool
}

type parcel struct {
	to      netip.AddrPort
	payload []byte
}

// NewOutbox returns an empty one.
func NewOutbox(self *base.Self, port *session.Port, link *pacer.Pacer) Outbox {
	return Outbox{self: self, port: port, pacer: link, encoder: new(wire.Encoder)}
}

// Post queues messages in as few datagrams as they take. What finds no room is lost.
func (o *Outbox) Post(to netip.AddrPort, messages ...wire.Message) {
	for _, m := range messages {
		encoded, last := o.encoder.Append(nil, m), len(o.parcels)-1
		for last >= 0 && o.parcels[last].to != to {
			last--
		}
		switch {
		case last >= 0 && len(o.parcels[last].payload)+len(encoded) <= session.MaxMessageBytes:
			o.parcels[last].payload = append(o.parcels[last].payload, encoded...)
		case base.Usable(to) && o.Room() > 0:
			o.parcels = append(o.parcels, parcel{to, encoded})
		}
	}
}

// Room is how many more datagrams may wait.
func (o *Outbox) Room() int { return outboxRounds*o.self.Budget + wire.MaxPieces - len(o.parcels) }

// crowded reports whether more waits than can go in a round.
func (o *Outbox) crowded() bool { return len(o.parcels) >= o.pacer.Budget() }

// TakeTurns has it send only every other datagram while queries wait, or go before them again.
func (o *Outbox) TakeTurns(on bool) { o.takesTurns = on }

// Drain sends what the budget allows, and returns when it is next needed.
func (o *Outbox) Drain() base.Time {
	for len(o.parcels) > 0 {
		if !o.pacer.Admits(pacer.Lookups) {
			return o.pacer.OpensAt(pacer.Lookups)
		}
		if o.hadTurn = !o.hadTurn || !o.takesTurns || o.pacer.Waiting(pacer.Queries) == 0; !o.hadTurn {
			return o.self.Now
		}
		next := o.parcels[0]
		o.parcels = slices.Delete(o.parcels, 0, 1)
		o.port.Begin()
		o.port.PutEncoded(next.payload)
		o.pacer.Send(next.to, pacer.Lookups)
	}
	return base.Never
}
