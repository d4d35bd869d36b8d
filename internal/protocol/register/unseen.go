package register

import (
	"encoding/binary"
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// A center that is cut off may retire a gateway which runs beyond the cut. If that then loses power together with its neighbors,
// their disks say only that it still ran at their last save, which may be long before. No clock shows whether it ran past the retirement.
//
// So such a center also says since when it has not seen the gateway, in a second register, which is empty in most fleets.
// A neighbor whose last run ended with the gateway running later than that lists it again. Others, who saw it end, go by the order.
// No disk has this register: the center writes it again while it is cut off.

const (
	unseenTopic wire.Topic = 3
	// A note has the retirement's moment, and the second of that timeline from which its maker has not seen the gateway.
	unseenNote = 12
)

func newUnseen(parts Parts) Register {
	admits := func(e Entry) bool { return len(e.Note) == unseenNote && e.Version <= MaxVersion }
	return New(parts, Config{Topic: unseenTopic, Admits: admits}, Table{})
}

func noteOfUnseen(retired Moment, since uint32) wire.Note {
	note := binary.BigEndian.AppendUint32(nil, retired.Timeline)
	note = binary.BigEndian.AppendUint32(note, retired.Seconds)
	return wire.Note(binary.BigEndian.AppendUint32(note, since))
}

// Unseen takes in that this gateway, which is cut off, has not been able to see another since a time. That matters if it was retired later.
func (r *Retirements) Unseen(id skipplus.ID, since base.Time) {
	held, from := r.table.Get(id), r.timeline.momentOf(since)
	made, known := momentOf(held)
	if IsRetired(held.Version) && known && made.surelyAfter(from) && r.unseen.table.Get(id).Version < held.Version {
		r.unseen.Write(Entry{Key: id, Version: held.Version, Note: noteOfUnseen(made, from.Seconds)})
	}
}

// unseenSince returns what Unseen was told of a retirement, wherever that was.
func (r *Retirements) unseenSince(retirement Entry) (since Moment, known bool) {
	made, placed := momentOf(retirement)
	note := r.unseen.table.Get(retirement.Key).Note
	if !IsRetired(retirement.Version) || !placed || len(note) != unseenNote {
		return since, false
	}
	since = Moment{made.Timeline, binary.BigEndian.Uint32([]byte(note[unseenNote-4:]))}
	return since, note == noteOfUnseen(made, since.Seconds)
}

// mayStillRun reports whether this gateway has not seen the end of the run that a sighting is of.
func (r *Retirements) mayStillRun(s Sighting) bool {
	isNeighbor := slices.ContainsFunc(r.Overlay.Neighbors, func(n *overlay.Neighbor) bool { return n.ID == s.ID })
	return isNeighbor || slices.Contains(r.outlived, s)
}

// listUnseen undoes each retirement whose maker has missed a run that outlived one of this gateway's. All who do so write the same entry.
func (r *Retirements) listUnseen() {
	r.outlived = slices.DeleteFunc(r.outlived, func(seen Sighting) bool {
		s := r.sightingOf(seen.ID)
		return s == nil || s.Sighting != seen
	})
	for _, seen := range r.outlived {
		held := r.table.Get(seen.ID)
		since, known := r.unseenSince(held)
		if known && seen.surelyAfter(since) {
			r.Register.Write(unordered(Entry{Key: seen.ID, Version: Reversed(held.Version), Note: held.Note}))
		}
	}
}
