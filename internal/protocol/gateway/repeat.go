package gateway

import (
	"net/netip"
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/pacer"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// repeatsKept is plenty, since a repeat leaves right behind the first.
const repeatsKept = 8

// queryKey tells a query from all others but its repeat.
type queryKey struct {
	nonce      uint64
	from       skipplus.ID
	copy, hops uint8
}

// lossy reports whether queries and reports are to be sent twice. Under heavy loss no retry does as well,
// and a range would hardly ever finish. But if a slow link explains the loss, sending more makes it worse.
func (g *Gateway) lossy() bool { return g.pacer.Lossy() && !g.pacer.OnSlowLink() }

// postQuery queues a message, in two datagrams if asked to and there is room to spare.
func (g *Gateway) postQuery(lane pacer.Lane, to netip.AddrPort, m wire.Message, twice bool) bool {
	spare := twice && !g.pacer.Flooded() && g.pacer.Room() > g.pacer.Waiting(pacer.Queries)+g.pacer.Waiting(pacer.Notices)+g.pacer.Budget()/8
	if !g.pacer.Post(lane, to, m) {
		return false
	}
	if spare {
		g.pacer.PostApart(lane, to, m)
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
