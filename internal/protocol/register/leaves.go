package register

import (
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// maxOfLeaves is how many of a host's sightings may be of leaves. The rest are for its neighbors.
const maxOfLeaves = maxSightings / 2

// KeepLeaf has the disk keep that a leaf ran at a time, as it does for a neighbor. The oldest of the leaves makes room.
func (r *Retirements) KeepLeaf(id skipplus.ID, at base.Time, isLeaf func(skipplus.ID) bool) {
	seen := sighting{Sighting: Sighting{ID: id, Moment: r.timeline.momentOf(at)}, at: r.tickAt(at)}
	seen.check = seen.hash()
	if s := r.sightingOf(id); s == nil {
		r.makeRoomForLeaf(isLeaf)
		r.addSighting(seen)
	} else if seen.at > s.at {
		*s = seen
	}
	r.Self.Notice(base.Event{Kind: base.EventRegisterChanged})
}

func (r *Retirements) makeRoomForLeaf(isLeaf func(skipplus.ID) bool) {
	oldest, count := 0, 0
	for i, s := range r.sightings {
		if !isLeaf(s.ID) {
			continue
		}
		if count == 0 || s.at < r.sightings[oldest].at {
			oldest = i
		}
		count++
	}
	if count >= maxOfLeaves {
		r.sightings = slices.Delete(r.sightings, oldest, oldest+1)
	}
}
