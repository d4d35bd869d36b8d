package contact

import (
	"net/netip"
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/pacer"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

const (
	// At 30% loss each way, half of all knocks fail. With a candidate's own try, retrialKnocks miss under one living gateway in a million.
	retrialKnocks = 20
	// Whatever silenced a peer may soon end, so it gets vigilKnocks, one in each wholePass. One that is recalled from the disk gets recallKnocks.
	// To keep that up for ever would let old addresses fill a narrow link.
	vigilKnocks, recallKnocks = 60, 3
)

// retrial is a lost peer that has had too few tries to be forgotten, and is owed so many more.
type retrial struct {
	peer wire.Pointer
	owed uint8
}

// backlog holds the peers that were lately pushed out of the lost ones, until they go to the reserve, where a turn may take hours.
// Those that a hub loses amid garbage may have missed only one try, so they first get the rest of a whole trial, in quicker rounds.
type backlog struct {
	// retrials are in order of the next knock. The last was at knockedAt.
	retrials  []retrial
	knockedAt base.Time
	// excess is the most by which the table has been over its cap. Only a fault can put it there, and those pointers keep their room.
	excess int
}

// onTrial reports whether it has yet to miss as many tries as a living gateway all but never does.
func (r retrial) onTrial() bool { return r.owed > vigilKnocks }

// setAside keeps a peer for which the lost peers have no room.
func (t *table) setAside(peer wire.Pointer) {
	b := &t.backlog
	if t.room() < 0 {
		b.excess = max(b.excess, len(t.active))
	}
	if len(t.active) > hubCandidates || len(b.retrials) > 0 && b.retrials[len(b.retrials)-1].onTrial() {
		t.owe(peer, retrialKnocks+vigilKnocks)
	} else {
		t.owe(peer, vigilKnocks)
	}
}

// owe puts a peer in the backlog, for so many knocks.
func (t *table) owe(peer wire.Pointer, knocks uint8) {
	t.takeFromReserve(peer.Address)
	t.backlog.retrials = append(t.backlog.retrials, retrial{peer, knocks})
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

// knockOnBacklog makes a round last wholePass, or minKnock in a trial, or as long as half the budget needs. It waits until the candidates are drained.
func (ks *Knocks) knockOnBacklog(share pacer.Share) {
	t, b, now := ks.candidates, &ks.candidates.backlog, ks.self.Now
	for len(b.retrials) > 0 && len(t.active) <= hubCandidates {
		round := wholePass
		if b.retrials[0].onTrial() {
			round = minKnock
		}
		if len(ks.table.Neighbors) == 0 {
			round = min(round, isolatedReserveKnock*base.Time(len(b.retrials)))
		}
		every := max(round/base.Time(len(b.retrials)), 2*ks.self.Round/base.Time(ks.self.Budget))
		b.knockedAt = min(max(b.knockedAt, now-max(every, ks.self.Round)), now)
		if !ks.pacer.MaySend(b.knockedAt+every, share) {
			return
		}
		next := b.retrials[0]
		b.retrials, b.knockedAt = b.retrials[1:], b.knockedAt+every
		if !base.Usable(next.peer.Address) {
			continue
		}
		if next.onTrial() || next.owed > 1 && len(b.retrials) < t.room() {
			b.retrials = append(b.retrials, retrial{next.peer, min(next.owed, retrialKnocks+vigilKnocks) - 1})
		} else {
			t.putInReserve(next.peer)
		}
		ks.knockAt(next.peer.Address, share)
	}
	if len(b.retrials) == 0 {
		*b = backlog{}
	}
}
