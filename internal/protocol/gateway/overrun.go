package gateway

import (
	"net/netip"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/session"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// A gateway that is far behind cannot serve all that has piled up. To drop it all unseen would turn its lag, which trials allow for,
// into loss, which they do not. So it still takes in its neighbors' word and the echoes that it has asked for, and concludes nothing from silence meanwhile.

// BriefTurn is the most datagrams that such a gateway reads in full in one turn.
const BriefTurn = 32

// Overrun reports that this turn is cut short, since other gateways of the process have waited long for theirs, or are foreseen to.
// It returns how many datagrams the turn has time for. The later the turns come, the shorter they are, so that all
// get theirs well within a verdict's time. Their first datagrams then say why they are slow.
func (g *Gateway) Overrun(now, foreseen base.Time) (datagrams int) {
	g.setClock(now)
	g.self.ForeseeLag(foreseen)
	g.detector.Own.NoteOverrun()
	share := float64(base.LongPause) / float64(max(g.self.Lag, base.LongPause))
	g.pacer.Ration(int(share * float64(g.self.Budget)))
	return int(share * BriefTurn)
}

// Depth says how far a datagram was read.
type Depth uint8

// The depths. A gateway that is not skimming is at the first.
const (
	Unopened Depth = iota
	// Opened held nothing that could not be dropped.
	Opened
	// Heeded held a neighbor's word.
	Heeded
)

// Skim is Receive for a datagram that the driver has no time for.
func (g *Gateway) Skim(now base.Time, source netip.AddrPort, datagram []byte) Depth {
	g.setClock(now)
	g.detector.Own.NoteSkipped()
	from := base.Unmapped(source)
	if _, known := g.table.Neighbors.LastHeader(from); !known && !g.contacts.Awaits(from) {
		g.Dropped(1)
		return Unopened
	}
	g.skimmed = Opened
	g.receive(source, datagram)
	return g.skimmed
}

// skips reports whether a message is left out. What stays are tries and echoes, and word of who may be denied.
func (g *Gateway) skips(from *session.Sender, message wire.Message) bool {
	if g.skimmed == Unopened || message == nil {
		return false
	}
	heeds := false
	switch m := message.(type) {
	case *wire.Sync:
		heeds = !g.repeatsTry(from, m)
	case *wire.Standing:
		heeds = g.skimmed == Heeded
	case *wire.Relay:
		heeds = !m.To.IsValid() // lag has neighbors try through others, and its messages are then looked at in turn
	case *wire.Veto, *wire.Tie, *wire.Verdict, *wire.Goodbye:
		heeds = true
	case *wire.Direct:
		heeds = true // a relay that lag has brought in would pass for a block
	case *wire.Bulletin, *wire.Noted, *wire.Extend, *wire.Stretch:
		heeds = true // others' rosters wait for these, and their senders would only try again
	}
	if heeds {
		g.skimmed = Heeded
	}
	return !heeds
}

// repeatsTry reports whether a Sync only asks again for an echo that is owed already.
func (g *Gateway) repeatsTry(from *session.Sender, m *wire.Sync) bool {
	n := g.table.Neighbors.At(from.Pointer)
	return n != nil && n.Echo != 0 && m.Echo == 0 && n.Echo&^base.TryMask == m.Nonce&^base.TryMask
}
