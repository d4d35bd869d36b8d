package join

import (
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/safety"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// founding finds out that gateways which have never been in a fleet have all sorted themselves into one.
//
// No gateway can see that from its own table: a part of the fleet may be exact while one far member still calls the rest.
// So each reports to its parent, which is its lowest neighbor, whether it and all below it in that tree are at rest.
// Only the lowest gateway has no parent. It founds the fleet, and the word goes back down the tree.
type founding struct {
	// restedAt is since when this gateway and all below it have been at rest, or never.
	restedAt base.Time
	// orderedAfter is how many changes of neighbors there had been when all edges were last in order.
	orderedAfter uint64
	// told is what the parent was last sent, at toldAt.
	told   bool
	toldAt base.Time
	// stirredAt is when a neighbor was last gained among gateways that are short of CPU.
	stirredAt base.Time
	// metFleet: it has learned of a fleet that it did not help to found. merged: it had by then been among founders for a while.
	metFleet, merged bool
	apart            apartness
	// counted: this gateway knows its fleet's size, and so goes by no seeds.
	counted bool
	// stranded is word of a gateway that waits for its seeds, and drift of one that has given them up.
	stranded word
	drift    drift
	// beganAt is the start of this run. gaveUp: it has ceased to wait for its seeds.
	beganAt base.Time
	gaveUp  base.Checked[bool]
}

// stir follows a new neighbor of a gateway that knows of no fleet. Where work waits for the processor,
// a still line beside this gateway says little of the rest, so every change counts.
func (j *Join) stir(n *overlay.Neighbor) {
	if n == j.Table.Adjacent(base.SideOf(j.Self.ID, n.ID)) {
		j.Tenure.Place.GiveUp() // no fleet is founded where the line is still sorting itself
	}
	if j.Self.Lag > 0 || slices.ContainsFunc(j.Table.Neighbors, (*overlay.Neighbor).Lagging) {
		j.founding.stirredAt = j.Self.Now
	}
}

// hearFounder takes in a neighbor's word. If that is of another fleet, the place found so far was among the wrong gateways.
// The time spent there has brought no id to that fleet's rosters, so those who waited with this one must start again too.
func (j *Join) hearFounder(n *overlay.Neighbor, m *wire.Standing) {
	f := &j.founding
	if n.Joining && !n.Fellow && j.Self.Lag > 0 {
		f.stirredAt = j.Self.Now // on a full core, a neighbor's first word may come long after it was gained
	}
	n.Rested, n.Fellow = m.Rested, n.Fellow || n.Joining
	f.stranded.renew(j.Self.Now, m.Stranded.Duration())
	f.drift.hear(j, n, m.Drift)
	f.apart.hear(n, m)
	if !j.Self.Joined && !f.metFleet && (!n.Fellow || m.Merged) {
		f.merged = m.Merged && n.Fellow || j.Self.Now >= j.Tenure.Place.Since()+j.Tenure.Repair()/2
		f.metFleet = true
		j.Tenure.Place.GiveUp()
	}
}

// parent returns nil for the lowest gateway. There must be a neighbor.
func (j *Join) parent() *overlay.Neighbor {
	if lowest := j.Table.Neighbors[0]; lowest.ID < j.Self.ID {
		return lowest
	}
	return nil
}

// reportRest returns what a neighbor is told.
func (j *Join) reportRest(n *overlay.Neighbor) bool {
	if j.Self.Joined || n != j.parent() {
		return false
	}
	f := &j.founding
	f.told, f.toldAt = f.restedAt != base.Never, j.Self.Now
	return f.told
}

// reviewRest keeps the parent up to date. It repeats itself, since a report may be lost and a parent may be new.
func (j *Join) reviewRest() {
	f, now := &j.founding, j.Self.Now
	f.stirredAt = min(f.stirredAt, now)
	f.reviewStranded(j)
	rested := !j.Table.Anchored() && j.atRest() && j.childrenRested()
	if rested {
		f.restedAt = min(f.restedAt, now)
	} else {
		f.restedAt = base.Never
	}
	switch parent := j.parent(); {
	case parent == nil:
	case rested != f.told:
		j.tell(parent)
	case rested && (now-f.toldAt).Abs() >= base.AdjacentEvery:
		j.Detector.Probe(parent)
	}
}

// tell sends news along the tree. One that lags is not spared, or each level would add seconds to the founding.
func (j *Join) tell(n *overlay.Neighbor) {
	if n.Lagging() {
		j.Detector.ProbeNow(n)
	} else {
		j.Detector.Probe(n)
	}
}

// atRest reports whether nothing that this gateway holds or awaits could still change the line.
// Its edges need be in order only once after each change of neighbors, since a large fleet always has a late echo somewhere.
func (j *Join) atRest() bool {
	f, changes := &j.founding, j.Self.Counters.NeighborChanges
	if !slices.ContainsFunc(j.Table.Neighbors, func(n *overlay.Neighbor) bool { return !n.InOrder() }) {
		f.orderedAfter = changes
	}
	placed := j.Tenure.Place.Since() != base.Never && !j.Tenure.Place.Obstructed() && f.orderedAfter == changes
	return placed && !j.Contacts.Courier.HoldsLinks() && j.hasTriedOthers()
}

// childrenRested reports whether all neighbors whose views have nobody lower than this gateway have reported rest.
func (j *Join) childrenRested() bool {
	hints := &j.Table.Hints
	lower := hints.Entries[:hints.Search(j.Self.ID)]
	for n := range j.Table.Neighbors.Outward(j.Self.ID, base.Right) {
		if !n.Rested && !slices.ContainsFunc(lower, func(h overlay.Hint) bool { return h.Holder == n.Slot }) {
			return false
		}
	}
	return true
}

// hasTriedOthers reports whether this gateway, and the few that it may be alone with, have nobody left to try.
func (j *Join) hasTriedOthers() bool {
	now := j.Self.Now
	awaitsSeed := j.Contacts.Knocks.AwaitsSeed() && now < j.Tenure.Place.Since()+safety.Patience
	return !awaitsSeed && now >= j.waits.foundAt && j.triesOthersFor() == 0 && !j.Contacts.Unsettled()
}

// mayFound reports whether a gateway that has found its place, and no acknowledged neighbor, may acknowledge itself.
// One that remembers its fleet need not wait for the rest, which may be dark for hours: the census marks what it denies meanwhile.
func (j *Join) mayFound() bool {
	now := j.Self.Now
	switch {
	case !j.hasTriedOthers():
		return false
	case !j.Contacts.Knocks.Novice():
		return true
	case j.Contacts.Knocks.Stranded() && !waitsNoLonger(j), j.HeldBySeed():
		return false
	case j.parent() == nil && now >= j.founding.restedAt+j.Tenure.Repair():
		return true // a report of unrest that was on its way has had time to come
	}
	return now >= max(j.Tenure.Place.Since(), j.founding.stirredAt)+safety.Unfounded(j.Tenure.Repair())
}

// tellChildren passes an acknowledgement down the tree.
func (j *Join) tellChildren() {
	for _, n := range j.Table.Neighbors {
		if n.Rested {
			j.tell(n)
		}
	}
}
