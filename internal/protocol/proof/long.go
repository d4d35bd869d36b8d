package proof

import (
	"net/netip"
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// A chain of several datagrams takes many times an echo's bytes, and the echo waits for it. On a slow link, the repeats of both would keep the queue full for minutes.
// A gateway takes the others' chains to be as long as its own.

// datagramsPerChain of the budget allow one chain to be on its way. Those of a whole feeder would overflow a field link's queue many times.
const datagramsPerChain = 6

// longChains paces the demands that bring one.
type longChains struct {
	// askedAt is when each address's chain was last asked for, and lastAt when any was.
	askedAt Cache[netip.AddrPort, base.Time]
	lastAt  base.Time
	// awaited are the addresses whose chains may be on their way.
	awaited []netip.AddrPort
}

// strained reports whether chains are long, and the link slow.
func (g *Guard) strained() bool { return g.Self.LongChain && g.Pacer.Slowed() }

// mobbed reports whether a crowd wants this seed's long chain. That would use up its budget for many seconds, and they can join elsewhere.
func (g *Guard) mobbed() bool { return g.Self.LongChain && g.Thronged() }

// mayAskForChain allows one demand at a time for each, however many messages wait for it, and a few in all. They get half of a slow link.
func (g *Guard) mayAskForChain(holder netip.AddrPort) bool {
	if !g.Self.LongChain || g.knownAt(holder) != 0 {
		return true
	}
	l, now, takes := &g.waiting.long, g.Self.Now, g.Pacer.AirTime(len(g.Own.Chain)+pieceBytes)
	underWay := func(address netip.AddrPort) bool {
		at, found := l.askedAt.Get(address, aPage)
		return found && (now-at).Abs() < g.Pacer.Timeout(0)+takes && g.knownAt(address) == 0
	}
	l.awaited = slices.DeleteFunc(l.awaited, func(address netip.AddrPort) bool { return !underWay(address) })
	if len(l.awaited) >= max(g.Self.Budget/datagramsPerChain, 1) || underWay(holder) || g.strained() && (now-l.lastAt).Abs() < 2*takes {
		return false
	}
	l.lastAt, l.awaited = now, append(l.awaited, holder)
	l.askedAt.Put(holder, now, aPage)
	return true
}

// inTurn returns what is held, the oldest first. But no lookup or echo waits for the long chains of a list.
func (g *Guard) inTurn() []held {
	if !g.Self.LongChain {
		return g.waiting.held
	}
	return slices.SortedStableFunc(slices.Values(g.waiting.held), func(a, b held) int { return min(len(a.needs), 2) - min(len(b.needs), 2) })
}

// declines reports whether the answer to a demand would leave only after its asker had asked again.
func (g *Guard) declines(asker netip.AddrPort) bool {
	queued := g.outbox.parcels
	behind := (g.strained() || g.mobbed()) && len(queued) >= g.Pacer.Budget()/2 || g.outbox.Room() < wire.MaxPieces
	return g.Self.LongChain && (behind || slices.ContainsFunc(queued, func(p parcel) bool { return p.to == asker }))
}

// holdsAnswer reports whether a nonce has been answered, and lacks only its proof.
func (g *Guard) holdsAnswer(from netip.AddrPort, nonce uint32) bool {
	return g.Self.LongChain && slices.ContainsFunc(g.waiting.held, func(h held) bool {
		return slices.ContainsFunc(h.needs, func(a answer) bool { return a.Address == from && a.nonce == nonce })
	})
}

// rotated begins with any piece, since a short queue drops the last of each burst.
func (g *Guard) rotated(pieces []wire.Message) []wire.Message {
	if len(pieces) <= 2 {
		return pieces
	}
	first := g.Self.Random.IntN(len(pieces))
	return slices.Concat(pieces[first:], pieces[:first])
}
