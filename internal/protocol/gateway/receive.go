package gateway

import (
	"net/netip"

	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/pacer"
	"fernmoor.example/fernmoor/internal/protocol/session"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// Receive takes in one datagram. It may overwrite the bytes, and does not keep them.
func (g *Gateway) Receive(now Time, source netip.AddrPort, datagram []byte) {
	g.setClock(now)
	if g.pacer.MeterInbound(len(datagram)) {
		g.detector.NoteFlood()
	}
	from, err := g.port.Open(source, datagram)
	var synced *overlay.Neighbor
	for err == nil && g.port.HasNext() && !g.farewell.begun {
		var message wire.Message
		if message, err = g.port.Next(&from); message != nil && (!g.contacts.Twin.Yielded() || from.ID == g.self.ID) && !g.dispatchLookup(&from, message) {
			synced = g.dispatchRepair(&from, synced, message)
		}
	}
	if err == nil {
		g.detector.HeardFrom(&from)
	} else if g.port.Reject(from.Source, len(datagram), err) && g.pacer.Admits(pacer.Lookups) {
		g.port.BeginProtest()
		g.pacer.Send(from.Source, pacer.Lookups)
	}
}

// dispatchLookup hands on a message of the lookups, and reports whether it was one.
func (g *Gateway) dispatchLookup(from *session.Sender, message wire.Message) bool {
	switch m := message.(type) {
	case *wire.Query:
		g.onQuery(from, m)
	case *wire.Report:
		g.onReport(m)
	case *wire.Receipt:
		g.onReceipt(m)
	case *wire.Bundle:
		g.onBundle(m)
	case *wire.Shield:
		g.onShield(from, m)
	default:
		return false
	}
	return true
}

// dispatchRepair hands on a message of repair. synced is the neighbor whose newest Sync the datagram has held so far, or nil.
func (g *Gateway) dispatchRepair(from *session.Sender, synced *overlay.Neighbor, message wire.Message) *overlay.Neighbor {
	switch m := message.(type) {
	case *wire.Sync:
		synced = g.exchange.OnSync(from, m)
	case *wire.Gap:
		g.onGap(from, synced, m)
	case *wire.Refer:
		g.contacts.OnRefer(m)
	case *wire.Suspect:
		for _, id := range m.IDs {
			g.contacts.Discredit(id)
		}
		g.detector.OnSuspect(m)
	case *wire.Handoff:
		g.contacts.Courier.OnHandoff(from, m)
	case *wire.Taken:
		g.endGrant(m.Nonce)
		g.contacts.Courier.OnTaken(m)
	case *wire.Goodbye:
		g.onGoodbye(from, m)
	case *wire.Twin:
		g.contacts.Twin.OnTwin(m)
	case *wire.Inquiry:
		g.inquiries.OnInquiry(from, m)
	case *wire.Condition:
		g.inquiries.OnCondition(from, m)
	case *wire.Heard:
		g.self.Warn(WarnUnreachableAddress, from.Address)
	}
	g.self.RepairSoon()
	return synced
}
