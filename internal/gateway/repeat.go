package gateway

import (
	"net/netip"
	"slices"

	"fernmoor.example/fernmoor/internal/skipplus"
	"fernmoor.example/fernmoor/internal/wire"
)

const (
	// heavyLoss is the share of round trips lost above which queries and reports are sent twice.
	// No retry does as well then, and a range would hardly ever finish.
	heavyLoss = 0.1
	// repeatsKept is plenty, since a repeat leaves right behind the first.
	repeatsKept = 8
)

// queryKey tells a query from all others but its repeat.
type queryKey struct {
	nonce      uint64
	from       skipplus.ID
	copy, hops uint8
}

// lossy reports heavy loss that a slow link does not explain. If it does, sending more would make it worse.
func (g *Gateway) lossy() bool { return g.timing.loss > heavyLoss && !g.onSlowLink() }

// postQuery queues a message of the lookup lane, in two datagrams if asked to and there is room to spare.
func (g *Gateway) postQuery(lane *outbox, to netip.AddrPort, m wire.Message, twice bool) bool {
	spare := twice && !g.flooded() && g.gate.room(g.now) > g.queries.len()+g.gate.budget()/8
	if !g.post(lane, to, m) {
		return false
	}
	if spare {
		lane.parcels = append(lane.parcels, parcel{to, g.port.encoder.Append(nil, m)})
	}
	return true
}

// isRepeat reports whether a query that was sent twice has been here already.
func (g *Gateway) isRepeat(q *wire.Query) bool {
	if !q.Lossy {
		return false
	}
	key := queryKey{q.Nonce, q.Range.From, q.Copy, q.Hops}
	if slices.Contains(g.repeats, key) {
		return true
	}
	g.repeats = append(g.repeats[max(0, len(g.repeats)-repeatsKept+1):], key)
	return false
}
