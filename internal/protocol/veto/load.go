package veto

import (
	"iter"
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/detector"
	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/pacer"
	"fernmoor.example/fernmoor/internal/protocol/safety"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

const (
	// Over a distant round trip, a try would take longer than those who gain a suspect's range wait.
	distant = safety.LongestRoundTrip / 2
	// Links slower than any narrow one say nothing of the fleet, while they are no more than one in outlierOneIn.
	outlierOneIn = 6
	// Word spreads quickly while one link in quickOneIn is quick.
	quickOneIn = 6
	// lateBy is a lag that alone may have a try repeated.
	lateBy = 100 * time.Millisecond
	// A round trip that has grown by more than jitter has met a queue.
	jitter = 60 * time.Millisecond
)

// Load is how far a gateway can trust its own link as a witness. Every other job rests on it.
type Load struct {
	Parts
	// CutOff reports whether this gateway reaches under half of its fleet, and CutSince when that began, if it lately has.
	// Clear reports whether a recent count speaks against that, which is far cheaper to ask. A layer above sets them.
	CutOff, Clear func() bool
	CutSince      func() base.Time
	// swampedUntil: more is asked of its link or budget than that carries. drownedUntil: so it is, and the pacer does not know.
	swampedUntil, drownedUntil base.Time
	// drowningSince is when the present signs of that began, or never.
	drowningSince base.Time
}

// weak reports whether word to and from this gateway is so late that it must act on the first complaint.
func (v *Load) weak() bool { return v.swamped() || v.Detector.Slack() > 0 }

// swamped reports whether this gateway cannot try all its neighbors in time, so that their silence here shows little.
func (v *Load) swamped() bool { return v.Self.Now < max(v.swampedUntil, v.drownedUntil) }

// full reports whether this gateway's link is known to lose what it cannot carry. A wide one can be swamped and lose nothing.
func (v *Load) full() bool {
	return v.swamped() && (v.Pacer.Slowed() || v.Pacer.Overflowing() || v.Detector.Own.Strained())
}

// unpaced reports whether this gateway sends more than its link carries, as it does until it has learned the rate.
// Its own queue then has room only for the smallest datagrams, and no verdict waits for it.
func (v *Load) unpaced() bool { return v.Self.Now < v.drownedUntil }

// reviewLoad notes whether this gateway is swamped. A narrow link that has never been measured shows only in that many echoes are lost.
func (v *Load) reviewLoad(accusations bool) {
	full := v.Pacer.Flooded() || v.Pacer.Slowed() && v.Pacer.State() > pacer.Clear || v.Detector.Own.Strained()
	if now := v.Self.Now; !accusations || !v.drowning() {
		v.drowningSince = base.Never
	} else if v.drowningSince = min(v.drowningSince, now); now-v.drowningSince > reviewEvery {
		v.drownedUntil = now + safety.VetoEvery
	}
	if full {
		v.swampedUntil = v.Self.Now + 2*safety.VetoEvery
	}
}

// drowning reports whether accusations have filled a link whose rate is not known: many neighbors are heard, and yet leave its tries unanswered.
// The end of its own fade looks the same, and so do neighbors whose own links are narrow.
func (v *Load) drowning() bool {
	now := v.Self.Now
	if v.Pacer.Slowed() || v.Pacer.FadedWithin(safety.LongestFade) {
		return false
	}
	unanswered := v.count(func(n *overlay.Neighbor) bool {
		return !n.Slowed && !v.late(n) && n.Missing(now) && now-heardAt(n) < leastGrace
	})
	return unanswered >= splitPairs && 3*unanswered >= len(v.Table.Neighbors) && !v.unqueued()
}

// unqueued reports whether several neighbors echo as quickly as ever. A full link spares none, so the rest are then deaf.
func (v *Load) unqueued() bool {
	now, usual := v.Self.Now, v.Detector.Own.Delay()
	prompt := v.count(func(n *overlay.Neighbor) bool {
		return !n.Missing(now) && now-n.EchoedAt() < safety.VetoEvery && n.RoundTrip() < usual+jitter
	})
	return prompt > 1 && v.Pacer.RoundTrip() <= usual+jitter/2 && !v.Pacer.Lossy()
}

// MissesMost reports whether this gateway may itself be behind a block, with others that are too busy to answer at once.
func (v *Load) MissesMost() bool { return 2*v.missing() > len(v.Table.Neighbors) }

// missing counts the neighbors that have left a try unanswered.
func (v *Load) missing() int {
	return v.count(func(n *overlay.Neighbor) bool { return n.Missing(v.Self.Now) })
}

func (v *Load) count(passes func(*overlay.Neighbor) bool) (count int) {
	for _, n := range v.Table.Neighbors {
		if passes(n) {
			count++
		}
	}
	return count
}

// lag is how long word may wait for the processors of this gateway and some neighbors, of which any may be nil.
func (v *Load) lag(neighbors ...*overlay.Neighbor) base.Time {
	lag := v.Self.Lag
	for _, n := range neighbors {
		if n != nil {
			lag += n.Shortage().Lag
		}
	}
	return lag
}

// late reports whether lag explains a missed try among them.
func (v *Load) late(neighbors ...*overlay.Neighbor) bool { return v.lag(neighbors...) >= lateBy }

// lags reports whether this gateway or a neighbor is so short of CPU that the two hear of each other through others, with no block.
func (v *Load) lags(id skipplus.ID) bool {
	n := v.Table.Neighbors.Find(id)
	return v.Self.Lagging() || n != nil && n.Lagging()
}

// joinsOnFullCore reports whether this gateway needs all its turns for its own join.
// A district returns together, and vetoes among its joiners would take half of their machines.
func (v *Load) joinsOnFullCore() bool { return !v.Self.Joined && v.Self.Lagging() }

// distance is a neighbor's round trip, or zero if a full link at either end may explain that. A storm fills many, and those testify unasked.
// Among a handful it is zero too, since every trial there waits for the slowest way.
func (v *Load) distance(n *overlay.Neighbor) base.Time {
	if n.Slowed || v.Pacer.Slowed() || v.swamped() || v.Self.Listed <= safety.SiteSize {
		return 0
	}
	return min(n.RoundTrip(), n.Slack())
}

// farTrips yields the round trips to the outer half of the neighbors, with a narrow link as slow as a block would make it.
// Those are a sample of the fleet, where the nearer ones share this gateway's feeder.
func (v *Load) farTrips() iter.Seq[base.Time] {
	return func(yield func(base.Time) bool) {
		all := v.Table.Neighbors
		far := (len(all) + 3) / 4
		for _, n := range slices.Concat(all[:far], all[len(all)-far:]) {
			trip := detector.AsLink(n)
			if !v.late(n) { // lag swells the measure, and says nothing of the fleet's links
				trip = max(trip, n.RoundTrip())
			}
			if !yield(min(trip, safety.LongestRoundTrip)) {
				return
			}
		}
	}
}

// meanTrip is their mean.
func (v *Load) meanTrip() base.Time {
	var count, outliers int
	var sum, theirs base.Time
	for trip := range v.farTrips() {
		if count, sum = count+1, sum+trip; trip > safety.CrowdedRelay {
			outliers, theirs = outliers+1, theirs+trip
		}
	}
	if outliers > 0 && outliers*outlierOneIn <= count {
		return (sum - theirs) / base.Time(count-outliers) // the deadline allows for a single slow way as it is
	}
	return sum / base.Time(max(count, 1))
}

// lacksQuickLinks reports whether hardly any of those is quick. Otherwise accusations and word go by the quick ones.
func (v *Load) lacksQuickLinks() bool {
	var count, quick int
	for trip := range v.farTrips() {
		if count++; trip < slowEnd {
			quick++
		}
	}
	return quickOneIn*quick < count
}

func (v *Load) answersDirectly(n *overlay.Neighbor) bool {
	return !n.Doubted() && !v.Port.Relays(n.Address)
}

// joining reports whether a neighbor has just said that it is. It tells nobody when it is acknowledged, and its next Sync may be minutes away.
func (v *Load) joining(n *overlay.Neighbor) bool {
	return n.Joining && v.Self.Now-n.HeardAt() < safety.LongestFade
}

// returned reports whether a neighbor has just said that its link has come back. For a moment it is heard only through others, as if behind a block.
func (v *Load) returned(id skipplus.ID) bool {
	n := v.Table.Neighbors.Find(id)
	return n != nil && n.Returned() && v.Self.Now-n.HeardAt() < safety.VetoEvery
}

// wellRelayed reports whether a third of the neighbors answer through relays. No bridge is then too full for a detour's proof.
// A gateway that is blocked alone is like that, and misses so many that any other proof of its own says little.
func (v *Load) wellRelayed() bool {
	relayed := v.count(func(n *overlay.Neighbor) bool { return !n.Doubted() && v.Port.Relays(n.Address) })
	return relayed > splitPairs && 3*relayed >= len(v.Table.Neighbors)
}

// unanswering reports whether a neighbor is a suspect, or a distant one whose echo is overdue.
// Doubt of that one takes two of its round trips, and word of it must come within the deadline of a hold.
func (v *Load) unanswering(n *overlay.Neighbor) bool {
	if n.Doubted() {
		return true
	}
	slow := v.distance(n)
	return slow >= distant && n.Probing() && v.Self.Now > n.Challenge().FirstAt+slow+leastGrace
}
