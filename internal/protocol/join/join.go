// Package join takes a gateway from its place to its acknowledgement, in a fleet that runs or in one that it helps to found.
//
// A placed gateway is held by all in its range that it knows of. It knows of them all if its neighbors' views
// are whole. Where that is in doubt it waits as long as a new tenure does, so that repair can find the rest.
package join

import (
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/contact"
	"fernmoor.example/fernmoor/internal/protocol/detector"
	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/safety"
	"fernmoor.example/fernmoor/internal/protocol/tenure"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// With under fewNeighbors, a gateway may be outside a fleet whose seed is slow, or that will knock on it only now and then.
const fewNeighbors = 8

// blockedOneIn is the share of neighbors with relays that loss alone does not explain.
const blockedOneIn = 8

// fewEnds is the most gateways that are taken for the ends of a district's last links.
const fewEnds = 3

// Parts are the layers that a join works with.
type Parts struct {
	Self     *base.Self
	Table    *overlay.Table
	Detector *detector.Detector
	Contacts *contact.Contacts
	Tenure   *tenure.Tenure
	Fleet    Fleet
	// Uncounted: an earlier run was acknowledged, and never counted its fleet. So it may have given up its seeds.
	Uncounted bool
	// Tie is what that run knew of a gateway whose seeds are silent.
	Tie base.Tie
}

// Join is a gateway's way to acknowledgement, and what it knows of how its fleet was founded.
type Join struct {
	Parts
	waits    waits
	founding founding
}

// waits are what the neighbors have asked a joiner to wait for.
type waits struct {
	// sureAt is when all neighbors' views can be relied on. listedAt is when every roster will have this gateway,
	// by the word of the neighbor that has known it longest.
	sureAt, listedAt base.Time
	// foundAt is when the neighbors are ready to found a fleet.
	foundAt base.Time
	// vouched: a neighbor with a trusted roster has spoken, and none has been lost since.
	vouched bool
}

// New returns the join of a gateway that has just started.
func New(parts Parts) Join {
	now := parts.Self.Now
	waiting := founding{restedAt: base.Never, stirredAt: base.LongAgo, stranded: word{told: now}, beganAt: now}
	waiting.gaveUp.Set(parts.Uncounted)
	waiting.recall(parts.Tie)
	return Join{Parts: parts, founding: waiting}
}

// Added follows a new neighbor.
func (j *Join) Added(n *overlay.Neighbor) {
	heldByMember := func(other *overlay.Neighbor) bool { return other.StillHolds() && !other.Joining }
	if !j.Self.Joined && !slices.ContainsFunc(j.Table.Neighbors, heldByMember) {
		j.stir(n)
	}
}

// PresumedDead follows the loss of a neighbor. News of this gateway's join may have died with it.
func (j *Join) PresumedDead() {
	if w := &j.waits; w.vouched {
		w.vouched, w.listedAt = false, max(w.listedAt, j.Self.Now+j.Tenure.Repair())
	}
}

// Removed follows a neighbor that has left.
func (j *Join) Removed(n *overlay.Neighbor, why overlay.Removal) {
	if why == overlay.Displaced {
		j.founding.apart.forget(n.ID) // it would not say when its seed answers
	}
}

// Review takes the next step, once tenure has looked at the place. spread is how long news takes to reach every roster.
func (j *Join) Review(spread base.Time) {
	j.reviewRest()
	j.acknowledge(spread)
	j.trace()
}

// Audit pulls the waits back into their range.
func (j *Join) Audit() {
	w, latest := &j.waits, j.Self.Now+safety.Patience
	w.listedAt, w.foundAt = min(w.listedAt, latest), min(w.foundAt, latest)
}

// Describe fills in what a neighbor is told.
func (j *Join) Describe(n *overlay.Neighbor, m *wire.Standing) {
	m.Rested = j.reportRest(n)
	j.describeFounding(n, m)
	if n.Joining {
		m.Unsure, m.Merged = wire.SpanOf(max(j.Tenure.UnsureFor(n.ID), j.Table.UntoldFor())), j.Self.Joined && j.founding.merged
	}
	if n.Joining && !j.Self.Joined {
		m.Unsure, m.Unanswered = wire.SpanOf(safety.Patience), wire.SpanOf(max(min(j.triesOthersFor(), j.Tenure.Repair()), j.crossesFor()))
	}
}

// crossesFor is how long other joiners must not take themselves for cut off, since this one or another has reached the fleet across a block.
// Each hop takes some off, so the word cannot keep itself alive.
func (j *Join) crossesFor() base.Time {
	relayed := 0
	for i := 0; i < len(j.Table.Neighbors) && j.Tenure.Port.HasPaths(); i++ {
		if j.Detector.Ways().Relayed(j.Table.Neighbors[i]) {
			relayed++
		}
	}
	if relayed >= fewEnds && j.Table.Anchored() { // loss brings in one or two
		return safety.Patience
	}
	return j.waits.foundAt - j.Self.Now - j.Tenure.Repair()
}

// triesOthersFor is how much longer a silent seed or lost peer keeps this gateway from founding a fleet.
func (j *Join) triesOthersFor() base.Time {
	if len(j.Table.Neighbors) >= fewNeighbors || !j.Contacts.Knocks.AnySilent() {
		return 0
	}
	return max(min(j.Tenure.Place.Since(), j.Self.Now)+safety.Patience-j.Self.Now, 0)
}

// OnStanding takes in what came with a neighbor's newest Sync.
func (j *Join) OnStanding(n *overlay.Neighbor, m *wire.Standing) {
	j.hearFounder(n, m)
	if w, now := &j.waits, j.Self.Now; !j.Self.Joined {
		if hop := j.Tenure.Repair(); w.foundAt < now+hop && m.Unanswered.Duration() > 2*hop {
			j.Detector.TellAll(func(other *overlay.Neighbor) bool { return other.Joining && other != n })
		}
		w.sureAt, w.foundAt = max(w.sureAt, now+m.Unsure.Duration()), max(w.foundAt, now+m.Unanswered.Duration())
		if at := now + m.Unlisted.Duration(); m.Roster != 0 && (!w.vouched || at < w.listedAt) {
			w.listedAt, w.vouched = at, true
		}
	}
}

// acknowledge ends the join. Gateways that have found only one another must first found a fleet.
func (j *Join) acknowledge(spread base.Time) {
	now, w := j.Self.Now, &j.waits
	if !j.Self.Joined && contact.Despairing(j.Contacts) {
		w.sureAt = max(w.sureAt, now+j.Tenure.Repair()) // it may be in a fade, and come back with its tenure
	}
	if j.Self.Joined || j.Tenure.Place.Since() == base.Never || now < w.listedAt || j.Tenure.Place.Contested() || j.Tenure.Place.Unheld() || j.Tenure.Vetoes.Unannounced() {
		return
	}
	wait := j.Tenure.Repair()
	if !w.vouched {
		wait = max(wait, spread)
	}
	// A neighbor that has made room for this gateway names whom it displaced only in its referrals.
	sure := w.vouched && j.Tenure.Place.Consented() && !j.Contacts.Wanting() && now >= w.sureAt && j.Tenure.UnsureFor(j.Self.ID) == 0
	sure = sure && !j.Contacts.Knocks.AwaitsStranger()
	anchored, waited := j.Table.Anchored(), j.waitsFrom()+wait <= now
	switch {
	case anchored && sure:
	case !waited:
		return
	case !anchored && !j.mayFound():
		return
	}
	*w = waits{}
	j.Tenure.Place.Acknowledge()
	j.Self.Notice(base.Event{Kind: base.EventJoined})
	j.tellChildren()
}

// waitsFrom returns when the wait of a joiner that is not sure of its place begins. That is later where many neighbors need relays.
// A district that returns behind a block has let its tie lapse, at least on the far side. That denies it until repair or a new proof has crossed.
func (j *Join) waitsFrom() base.Time {
	placedAt, blocked := j.Tenure.Place.Since(), 0
	for _, n := range j.Table.Neighbors {
		if n.Blocked {
			blocked++
		}
	}
	switch {
	case j.awaitsTie():
		return placedAt + safety.Patience
	case blockedOneIn*blocked < len(j.Table.Neighbors):
		return placedAt
	case j.Tenure.Vetoes.Tied():
		return max(placedAt, min(j.founding.beganAt, j.Self.Now)+safety.RelayedRepair)
	}
	return placedAt + safety.RelayedRepair
}

// awaitsTie reports whether this gateway may be in a district that returns behind its last links, while no tie tells the far side.
// The members that answer it directly are then few. They need relays themselves, or a tie has just lapsed.
func (j *Join) awaitsTie() bool {
	members, blocked := 0, 0
	for _, n := range j.Table.Neighbors {
		if n.Joining || !n.StillHolds() || j.Tenure.Port.Relays(n.Address) {
			continue
		}
		if members++; n.Blocked {
			blocked++
		}
	}
	vetoes := &j.Tenure.Vetoes
	return members > 0 && members <= fewEnds && !vetoes.Tied() && (blocked == members || vetoes.LatelyTied())
}

// trace tells the lab what keeps a join from being acknowledged.
func (j *Join) trace() {
	if j.Self.Trace == nil || j.Self.Joined {
		return
	}
	hold := base.Hold("tenure's timer, as views are in doubt")
	switch {
	case j.Tenure.Place.Since() == base.Never:
		hold = "until all in range hold it"
	case j.Self.Now < j.waits.listedAt:
		hold = "until rosters have it"
	case !j.waits.vouched:
		hold = "tenure's timer, as no roster vouches"
	}
	j.Self.Trace(base.Trace{Kind: base.TraceJoining, Hold: hold})
}
