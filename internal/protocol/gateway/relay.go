package gateway

import (
	"net/netip"

	"fernmoor.example/fernmoor/internal/protocol/pacer"
	"fernmoor.example/fernmoor/internal/protocol/safety"
	"fernmoor.example/fernmoor/internal/protocol/session"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// onRelay takes in messages that come through a relay, or is that relay.
func (g *Gateway) onRelay(from *session.Sender, m *wire.Relay) {
	if !m.To.IsValid() {
		busy := m.Busy
		g.pacer.HearReport(m.From.ID, busy)
		g.port.Unwrap(from, m, func(origin session.Sender) {
			if g.tenure.MayBeFresh(&origin) {
				g.tenure.Calls(origin.ID, busy, 0) // behind a block, its Syncs may be the last to get through
			}
			g.tenure.Vetoes.OnCarried(origin.Address, busy || origin.Waited > 0)
			g.tenure.Vetoes.OnRelayed(origin.Pointer, from.Pointer, origin.Waited.Duration())
			if g.read(&origin) != nil {
				g.self.Counters.Malformed++
			}
		})
		return
	}
	lane := pacer.Queries
	if m.Repair {
		lane = pacer.Chores
		// Repair that is passed on too late for its echo only begins another handshake by this way. With proofs, those keep the lane full for good.
		if g.identity != nil && g.pacer.Takes(g.pacer.Waiting(lane)) > 2*safety.LongestRoundTrip {
			g.self.Counters.Shed++
			return
		}
	}
	to, first := m.To, !m.From.Address.IsValid()
	if next, ok := g.port.PassOn(from, m); ok {
		if m.Repair {
			g.tenure.Vetoes.OnPassedOn(m.From.Address, to, !first || next != to, hasReturned(m))
		}
		m.Busy = m.Busy || g.pacer.Busy()
		g.pacer.Post(lane, next, m)
		if ends := g.tenure.Vetoes.Ends(); ends != nil && next == to {
			g.carryWatch(from, m, to, first, ends)
		}
	}
}

// hasReturned reports whether the sender of relayed repair says that its link has only just come back.
func hasReturned(m *wire.Relay) bool {
	sync, isSync := wire.First(m.Messages).(*wire.Sync)
	return isSync && sync.Returned
}

// carryWatch takes a watch across a tie. Neither end of a pair reaches both gateways, so a question also goes through the other end.
// That one notes the way back, as does the first when the answer comes.
func (g *Gateway) carryWatch(from *session.Sender, m *wire.Relay, to netip.AddrPort, first bool, ends []netip.AddrPort) {
	switch wire.First(m.Messages).(type) {
	case *wire.Subscribe, *wire.Update:
	default:
		return
	}
	if !first {
		if g.table.Neighbors.Find(m.From.ID) == nil {
			g.port.LearnSparePath(m.From, from.Address)
		}
		return
	}
	m.To = to
	for _, end := range ends {
		if end = g.port.NextHop(end); end != to && end != from.Address && g.port.Fits(m) {
			g.pacer.Post(pacer.Queries, end, m)
		}
	}
}
