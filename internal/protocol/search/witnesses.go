package search

import (
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/known"
	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/safety"
	"fernmoor.example/fernmoor/internal/protocol/tenure"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

const (
	// A keeper copies a query to sharedWith of its subject's other neighbors.
	sharedWith = 3
	// An older release passes a copy on as a query of its own, which could be copied again. That ends after sharedHops.
	sharedHops = 5
)

// share copies a query to other keepers of its subject. Each dates its waits by its own tries and views, so the first may deny
// seconds before the last, and a range would wait for the last of many. A copy is judged as the origin's next try would be there.
func (k keepers) share(s *search, q *wire.Query) {
	if q.Hops > sharedHops || !k.onlyWaits(s) || k.Table.Spares(q.Subject) || k.Pacer.AmongChannels() || !k.Pacer.Afford(sharedWith) {
		return
	}
	gateways := known.In(k.Self, k.Table)
	others := slices.DeleteFunc(gateways.LikelyNeighbors(gateways.Subject(q.Subject)), func(other wire.Pointer) bool {
		return k.Table.PaceOf(other.ID) != overlay.Usual || q.Passed&q.Mark(other.ID) != 0
	})
	copied := *q
	copied.Shared, copied.Way, copied.Doubt, copied.Twice, copied.Careful = true, wire.ByKin, true, false, false
	for _, i := range k.Self.Random.Perm(len(others))[:min(sharedWith, len(others))] {
		k.Forward(&copied, others[i])
	}
}

// onlyWaits reports whether this keeper cannot deny its subject yet, and has no word that it runs.
// In the first seconds of a silence, word of a block may have come here and not yet to the others.
func (k keepers) onlyWaits(s *search) bool {
	id, vetoes := s.want.From, &k.Tenure.Vetoes
	if vetoes.Names(id) || k.Tenure.Expects(id) || vetoes.Tied() || vetoes.SeesBlock() || vetoes.Bridging() {
		return false
	}
	return k.silence(s) >= safety.Verdict && k.Tenure.Judge(id, s.age) == tenure.Vetoed
}

// silence is how long a keeper's subject is known to have been missed. It is zero for a neighbor that is not presumed dead.
func (k keepers) silence(s *search) base.Time {
	asked := k.Self.Now - max(s.began, s.entries[0].aliveAt)
	switch n := k.Table.Neighbors.Find(s.want.From); {
	case n == nil:
		return max(asked, time.Duration(k.SilentMs(s.want.From))*time.Millisecond)
	case n.PresumedDead() && !n.Helper().IsValid():
		return max(asked, k.Self.Now-n.SilentSince())
	}
	return 0
}
