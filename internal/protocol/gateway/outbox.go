package gateway

import (
	"net/netip"
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/wire"
)

const (
	// outboxRounds is how many rounds of budget an outbox holds. A message that
	// waited longer would arrive after its origin had sent another.
	outboxRounds = 2
	// maxChores lets the repair lane hold a message for every neighbor, however small the budget.
	maxChores = 128
	// packingReach is how far back a message looks for a datagram to share.
	packingReach = 64
)

// parcel is the messages waiting for one address.
type parcel struct {
	to      netip.AddrPort
	payload []byte
}

// outbox queues parcels in order. Those sent are kept past the end of the slice for their buffers.
type outbox struct{ parcels []parcel }

func (o *outbox) len() int { return len(o.parcels) }

// post queues a message, and reports false if it had to be shed.
func (g *Gateway) post(o *outbox, to netip.AddrPort, message wire.Message) bool {
	if !usable(to) {
		return false
	}
	encoded := g.port.encoder.Append(g.port.outgoing[:0], message)
	for i := len(o.parcels) - 1; i >= max(0, len(o.parcels)-packingReach); i-- {
		if p := &o.parcels[i]; p.to == to && len(p.payload)+len(encoded) <= maxMessageBytes {
			p.payload = append(p.payload, encoded...)
			return true
		}
	}
	if len(o.parcels) >= outboxRounds*g.config.Budget && (o == &g.queries || len(o.parcels) >= maxChores) {
		g.counters.Shed++
		g.warn(WarnOverBudget, netip.AddrPort{})
		return false
	}
	o.parcels = slices.Grow(o.parcels, 1)[:len(o.parcels)+1]
	p := &o.parcels[len(o.parcels)-1]
	p.to, p.payload = to, append(p.payload[:0], encoded...)
	return true
}

// drain sends parcels while the share lasts.
func (g *Gateway) drain(o *outbox, share share) {
	sent := 0
	for ; sent < len(o.parcels) && g.gate.admits(g.now, share); sent++ {
		g.begin()
		g.port.payload = append(g.port.payload, o.parcels[sent].payload...)
		g.send(o.parcels[sent].to, share)
	}
	if sent == 0 {
		return
	}
	for i := sent; i < len(o.parcels); i++ {
		o.parcels[i-sent], o.parcels[i] = o.parcels[i], o.parcels[i-sent]
	}
	o.parcels = o.parcels[:len(o.parcels)-sent]
}
