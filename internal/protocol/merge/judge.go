package merge

import (
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/safety"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// Verdict says how a list may be given out, for all that has been heard of other fleets.
type Verdict uint8

const (
	// Vouched means that it leaves out nobody of theirs.
	Vouched Verdict = iota
	// Marked means that it may leave out some of a fleet that has not merged. It is given with the mark of a partition.
	Marked
	// Withheld means that it may leave out some of a fleet that is merging, and must wait.
	Withheld
)

// Nobody is the list of a denial.
func Nobody(skipplus.ID) bool { return false }

// Judge weighs a list that is to stand for all the gateways of a range. Lookups, pages, streams and watches all go by it.
func (m *Merge) Judge(ids skipplus.Range, inList func(skipplus.ID) bool) (verdict Verdict) {
	if m.leavesOutOutsider(ids, inList) {
		verdict = Marked
	}
	if d := &m.inherited; m.unmerged(d) && d.leftOut(ids, inList) {
		verdict = max(verdict, m.weigh(d))
	}
	for i := range m.doubts {
		if d := &m.doubts[i]; d.listed != nil && d.leftOut(ids, inList) {
			verdict = max(verdict, m.weigh(d))
		}
	}
	return verdict
}

// weigh returns the verdict on a list that leaves out some of a doubt's fleet.
func (m *Merge) weigh(d *doubt) Verdict {
	// A large fleet's ids may still be on their way to the roster when all its gateways have long been found.
	apart := m.unmerged(d) && (!d.wide || d.failed() || !m.Roster.Merging())
	switch {
	case m.holds(d) && (!apart || !d.failed()):
		return Withheld
	case apart && d.foreign && m.Self.Now < d.firstAt+safety.LongestMerge && m.takesIn(d):
		return Withheld // a slow tie may take long over the next meeting
	case apart:
		return Marked
	}
	return Vouched
}

// takesIn reports whether a gateway of a doubt's fleet has become a neighbor, or the roster has grown since that called.
func (m *Merge) takesIn(d *doubt) bool {
	ofThatFleet := func(n *overlay.Neighbor) bool { return d.leftOut(skipplus.Only(n.ID), Nobody) }
	return m.Roster.Saved().Known.Len() > d.knew || slices.ContainsFunc(m.Table.Neighbors, ofThatFleet)
}

// holds reports whether a merge may be under way.
func (m *Merge) holds(d *doubt) bool {
	now := m.Self.Now
	return d.listed != nil && d.began <= now && now < min(d.until, d.began+safety.LongestMerge)
}

// unmerged reports whether a fleet has lately been heard, and the roster has yet to gain its ids.
func (m *Merge) unmerged(d *doubt) bool {
	if d.listed == nil || m.Self.Now >= d.heardUntil.Get() {
		return false
	}
	// The ends of an overflow say nothing of the fleets between them.
	known := m.Roster.Saved().Known
	return isOverflow(d.word) && d.failed() || slices.ContainsFunc(d.word.IDs, func(id skipplus.ID) bool { return !known.Has(id) })
}

// about returns a doubt that counts, and that an id may be of.
func (m *Merge) about(counts func(*doubt) bool, id skipplus.ID) *doubt {
	for i := range m.doubts {
		if d := &m.doubts[i]; counts(d) && d.leftOut(skipplus.Only(id), Nobody) {
			return d
		}
	}
	return nil
}
