package gateway

import (
	"errors"
	"net/netip"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/wire"
)

const (
	// fromBytes is the room that every datagram leaves at its start for a wire.From.
	fromBytes       = 21
	maxMessageBytes = wire.PackedBytes - wire.SealBytes - fromBytes
)

// port turns messages into datagrams and back.
type port struct {
	*Workspace
	sealer *wire.Sealer
	header wire.Header
	// payload is the datagram being put together, in outgoing.
	payload []byte
	// mayProtestAt limits the replies to wrongly keyed datagrams.
	mayProtestAt Time
}

// sender is who a datagram came from.
type sender struct {
	wire.Pointer
	boot    uint64
	counter uint32
	// source differs from Address if the sender advertises.
	source netip.AddrPort
	// joined is from the datagram's Sync.
	joined bool
	// neighbor is set once the datagram's Sync has proved fresh, and from a neighbor.
	neighbor *neighbor
}

// SetKeys replaces Config.Keys.
func (g *Gateway) SetKeys(keys []wire.Key) { g.port.sealer.SetKeys(keys) }

// Receive takes in one datagram. It may overwrite the bytes, and does not keep them.
func (g *Gateway) Receive(now Time, from netip.AddrPort, datagram []byte) {
	g.setClock(now)
	g.counters.ReceivedDatagrams++
	g.counters.ReceivedBytes += uint64(len(datagram))
	g.meterInbound(len(datagram))
	from = unmapped(from)
	header, payload, err := g.port.sealer.Open(g.port.scratch[:], datagram)
	who := sender{Pointer: wire.Pointer{ID: header.Sender, Address: from}, boot: header.Boot, counter: header.Counter, source: from}
	for err == nil && len(payload) > 0 && !g.farewell.begun {
		var message wire.Message
		if message, payload, err = g.port.decoder.Next(payload); message != nil {
			g.dispatch(&who, message)
		}
	}
	if err != nil {
		g.reject(from, len(datagram), err)
		return
	}
	g.heardFrom(&who)
}

func (g *Gateway) dispatch(from *sender, message wire.Message) {
	if _, isFrom := message.(*wire.From); g.twin.yielded && from.ID != g.id && !isFrom {
		return
	}
	switch m := message.(type) {
	case *wire.Query:
		g.onQuery(from, m)
		return
	case *wire.Report:
		g.onReport(m)
		return
	case *wire.Receipt:
		g.onReceipt(m)
		return
	case *wire.Bundle:
		g.onBundle(m)
		return
	case *wire.Shield:
		g.onShield(from, m)
		return
	case *wire.From:
		from.Address = m.Address
		return
	case *wire.Sync:
		g.onSync(from, m)
	case *wire.Gap:
		g.onGap(from, m)
	case *wire.Refer:
		g.hearOf(m.Pointers, hearsay)
	case *wire.Suspect:
		g.onSuspect(m)
	case *wire.Handoff:
		g.onHandoff(from, m)
	case *wire.Taken:
		g.onTaken(m)
	case *wire.Goodbye:
		g.onGoodbye(from, m)
	case *wire.Twin:
		g.onTwin(m)
	case *wire.Heard:
		g.warn(WarnUnreachableAddress, from.Address)
	}
	g.repairSoon()
}

func (g *Gateway) reject(from netip.AddrPort, size int, err error) {
	switch {
	case errors.Is(err, wire.ErrTruncated):
		g.counters.Truncated++
	case errors.Is(err, wire.ErrOversized):
		g.counters.Oversized++
	case errors.Is(err, wire.ErrForeign):
		g.counters.Foreign++
	case errors.Is(err, wire.ErrDamaged):
		g.counters.Damaged++
	case errors.Is(err, wire.ErrOtherVersion):
		g.counters.OtherVersion++
		g.warn(WarnOtherVersion, from)
		g.protest(from, size)
	case errors.Is(err, wire.ErrRetiredKey):
		g.counters.RetiredKey++
		g.warn(WarnRetiredKey, from)
		g.protest(from, size)
	case errors.Is(err, wire.ErrWrongKey):
		g.counters.WrongKey++
		g.warn(WarnWrongKey, from)
		g.protest(from, size)
	default:
		g.counters.Malformed++
	}
}

// protest answers a datagram of another key or version with an empty one, which its sender
// cannot open either and so reports. It is too short to be answered in turn.
func (g *Gateway) protest(to netip.AddrPort, size int) {
	if size > wire.SealBytes && g.now >= g.port.mayProtestAt && g.gate.admits(g.now, lookups) {
		g.port.mayProtestAt = g.now + time.Second
		g.port.payload = nil
		g.send(to, lookups)
	}
}

// begin starts a datagram.
func (g *Gateway) begin() { g.port.payload = g.port.outgoing[fromBytes:fromBytes] }

// put adds a message to the datagram, or leaves it out if it does not fit.
func (g *Gateway) put(message wire.Message) {
	if longer := g.port.encoder.Append(g.port.payload, message); len(longer) <= maxMessageBytes {
		g.port.payload = longer
	}
}

// room returns how many bytes the datagram can still take.
func (g *Gateway) room() int { return maxMessageBytes - len(g.port.payload) }

// send is the only way out. The caller has asked the gate.
func (g *Gateway) send(to netip.AddrPort, share share) {
	p := &g.port
	p.header.Advance(&g.random)
	if len(p.payload) > 0 && g.address.mustBeStated(to) {
		from := p.encoder.Append(p.scratch[:0], &wire.From{Address: g.address.current})
		p.payload = p.outgoing[fromBytes-len(from) : fromBytes+len(p.payload)]
		copy(p.payload, from)
	}
	datagram := p.sealer.Seal(p.scratch[:], p.header, p.payload)
	g.gate.record(g.now, share, len(datagram))
	g.counters.SentDatagrams++
	g.counters.SentBytes += uint64(len(datagram))
	g.driver.Send(to, datagram)
}
