package contact

import (
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/peer"
	"fernmoor.example/fernmoor/internal/protocol/safety"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// A run at a new address gives no word until all hold it, and is not denied while any does. A gateway that keeps crashing would
// so be neither found nor denied. Once one run has died unacknowledged, the next must therefore last a while before it is held.

// diedJoining reports whether a neighbor has had its verdict, and said shortly before its trial that it was not acknowledged.
// A far one is heard only once a sweep, and may have long been.
func (p parts) diedJoining(n *overlay.Neighbor) bool {
	return p.self.Joined && n.Joining && n.State() == peer.Dead && n.HeardAt() > n.Challenge().FirstAt-safety.Verdict
}

// onProbation reports whether the last run with this id died joining, at another address than has answered since.
// One that most neighbors hold already cannot be denied, so to hold back would only keep it from giving its word.
func (t *table) onProbation(id skipplus.ID) bool {
	return 2*len(t.stable.Hints.WithID(id)) <= len(t.stable.Neighbors) && slices.ContainsFunc(t.lost, func(k *candidate) bool { return k.ID == id && k.shortLived })
}

func (t *table) setProbation(id skipplus.ID, on bool) {
	for _, k := range t.lost {
		if k.ID == id {
			k.shortLived = on
		}
	}
}
