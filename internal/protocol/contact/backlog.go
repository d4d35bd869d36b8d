package contact

import (
	"net/netip"
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/pacer"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// At 30% loss each way, half of all knocks fail. With a candidate's own three tries, retrialKnocks miss under one living gateway in a million.
const retrialKnocks = 18

// retrial is a lost peer that has had too few tries to be forgotten, and is owed so many more.
type retrial struct {
	peer wire.Pointer
	owed uint8
}

// backlog holds what a hub loses amid garbage. Each has missed only a few tries, and the rest of the garbage would push it
// out of the reserve, or leave it there for hours. So all get the rest of a whole trial first, in rounds.
type backlog struct {
	// retrials are in order of the next knock. The last was at knockedAt.
	retrials  []retrial
	knockedAt base.Time
	// excess is the most by which the table has been over its cap. Only a fault can put it there, and those pointers keep their room.
	excess int
}

// setAside keeps a peer for which the lost peers have no room.
func (t *table) setAside(peer wire.Pointer) {
	b := &t.backlog
	if len(t.active) <= hubCandidates && len(b.retrials) == 0 {
		t.putInReserve(peer)
		return
	}
	if t.room() < 0 {
		b.excess = max(b.excess, len(t.active))
	}
	t.takeFromReserve(peer.Address)
	b.retrials = append(b.retrials, retrial{peer, retrialKnocks})
	t.trimReserve()
}

// take reports whether an address was there.
func (b *backlog) take(address netip.AddrPort) bool {
	count := len(b.retrials)
	b.retrials = slices.DeleteFunc(b.retrials, func(r retrial) bool { return r.peer.Address == address })
	return len(b.retrials) < count
}

// spare returns the reserve and the backlog, as far as the cap on pointers goes.
func (t *table) spare() []wire.Pointer {
	peers := slices.Clone(t.reserve)
	for _, r := range t.backlog.retrials {
		peers = append(peers, r.peer)
	}
	return peers[:min(len(peers), max(t.room(), 0))]
}

// knockOnBacklog makes a round last minKnock, or as long as half the budget needs. It waits until the candidates are drained.
func (ks *Knocks) knockOnBacklog(share pacer.Share) {
	t, b, now := ks.candidates, &ks.candidates.backlog, ks.self.Now
	for len(b.retrials) > 0 && len(t.active) <= hubCandidates {
		every := max(minKnock/base.Time(len(b.retrials)), 2*ks.self.Round/base.Time(ks.self.Budget))
		b.knockedAt = min(max(b.knockedAt, now-max(every, ks.self.Round)), now)
		if !ks.pacer.MaySend(b.knockedAt+every, share) {
			return
		}
		next := b.retrials[0]
		b.retrials, b.knockedAt = b.retrials[1:], b.knockedAt+every
		if !base.Usable(next.peer.Address) {
			continue
		}
		if next.owed > 1 {
			b.retrials = append(b.retrials, retrial{next.peer, min(next.owed, retrialKnocks) - 1})
		} else {
			t.putInReserve(next.peer)
		}
		ks.knockAt(next.peer.Address, share)
	}
	if len(b.retrials) == 0 {
		*b = backlog{}
	}
}
