package gateway

import (
	"net/netip"
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/pacer"
	"fernmoor.example/fernmoor/internal/protocol/safety"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// maxDepartures is about all the neighbors of a gateway.
const maxDepartures = 32

// departures are the neighbors' goodbyes of late, the oldest first. A joiner may hold a gateway that had yet to hold it,
// and so gets no goodbye. It would keep that one's next run waiting for a whole verdict.
type departures []departure

type departure struct {
	wire.Pointer
	boot uint64
	at   base.Time
}

func (d *departures) add(gone departure) {
	*d = append((*d)[max(len(*d)+1-maxDepartures, 0):], gone)
}

// audit drops those that no trial can still be waiting for.
func (d *departures) audit(now base.Time) {
	*d = append(departures(nil), slices.DeleteFunc(*d, func(gone departure) bool { return gone.at > now || gone.at < now-safety.Patience })...)
}

// repeatGoodbyes tells a gateway that misses another of the runs that have left. The missed one's address is not valid if it was not named.
// One that is back at its address is vouched for instead. Once it is acknowledged elsewhere, nothing waits for the old run's end.
func repeatGoodbyes(g *Gateway, to netip.AddrPort, missed wire.Pointer) {
	for _, gone := range g.departures {
		meant := gone.Pointer == missed || gone.ID == missed.ID && !missed.Address.IsValid()
		if next := g.table.Neighbors.Find(gone.ID); meant && (next == nil || next.Joining && next.Address != gone.Address) {
			g.pacer.Post(pacer.Chores, to, &wire.Gone{ID: gone.ID, Boot: gone.boot})
		}
	}
}

// onGone drops a neighbor whose goodbye this gateway has missed.
func onGone(g *Gateway, m *wire.Gone) {
	if n := g.table.Neighbors.Find(m.ID); n != nil && n.Boot == m.Boot {
		g.table.Remove(n, overlay.Departed)
	}
}
