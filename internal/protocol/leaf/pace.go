package leaf

import (
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/safety"
)

// This is the pace of all that a leaf sends of its own accord, beside its keep-alives.

const (
	// A leaf tries a lost site every strandedGap, which is three times before L4 wants it back.
	// After a long time it slows down.
	strandedGap, strandedSlowing = 9 * time.Second, 100
	// A host that may have missed a leaf waits for so many slow tries, at the least.
	slowTries = (safety.SlowGrace - safety.Grace) / safety.SlowTryEvery
	// slowTryBytes is about what one costs. They may have one in lostSiteOneIn of a plan.
	slowTryBytes, lostSiteOneIn = 120, 3
	// A site that the holder does not hear either is tried once in so many keep-alives.
	restingKeepalives = 4

	// unlistedGap is the time between renewals while the members are being told of this leaf.
	// It grows once that has taken longer than a join does.
	unlistedGap, joinTakes, unlistedSlowing = 4 * time.Second, time.Minute, 4

	// A leaf saves up for hurriesAtOnce early renewals. Each costs a few keep-alives, and is paid for in hurryTakes of them.
	hurriesAtOnce, hurryTakes = 8, 50

	// A seed's name holds for one in nameOneIn of the time since a host was last heard, up to longestNameAge.
	nameOneIn, longestNameAge = 4, 15 * time.Minute
)

// slowGap is the time between the tries of a lost site.
// While the other holds the leaf it keeps to its plan, if it has one. That may be slower than the lost site's hosts wait for,
// so the holder must cover for the leaf. If it fails or is cut off, the leaf knows in time for all its tries.
func (l *Leaf) slowGap(s *site, alone bool) base.Time {
	gap := min(max((l.self.Now-s.since)/strandedSlowing, strandedGap), safety.SlowTryEvery)
	plan := l.config.Plan.Bytes
	if alone || plan == 0 {
		return gap
	}
	affordable := month / base.Time(max(plan/lostSiteOneIn/slowTryBytes, 1))
	awaited, holder := safety.SlowTryEvery+l.config.Keepalive/slowTries, l.other(s)
	switch {
	case affordable <= awaited || !holder.covers || holder.failing:
		return max(gap, min(affordable, awaited))
	case holder.otherOff:
		return restingKeepalives * max(affordable, l.config.Keepalive)
	}
	return max(affordable, l.config.Keepalive)
}

// noteCover takes in a holder's word. A lost site is tried at once if it may be needed, or is back.
func (l *Leaf) noteCover(s *site, covers, otherOff bool) {
	if lostSite := l.other(s); lostSite.state == lost && (s.covers && !covers || s.otherOff && !otherOff) {
		lostSite.hurry(l.self.Now)
		lostSite.since = max(lostSite.since, l.self.Now-safety.Grace) // It slows down anew.
	}
	s.covers, s.otherOff = covers, otherOff
}

// unlistedGap is the time to the next renewal of a leaf that waits to be acknowledged.
func (l *Leaf) unlistedGap() base.Time {
	return max(unlistedGap, (l.self.Now-l.startedAt-joinTakes)/unlistedSlowing)
}

// mayHurry reports whether an early renewal has been saved up for, and spends that.
func (l *Leaf) mayHurry() bool {
	now, takes := l.self.Now, hurryTakes*l.config.Keepalive
	if l.hurriedUntil-now > (hurriesAtOnce-1)*takes {
		return false
	}
	l.hurriedUntil = max(l.hurriedUntil, now) + takes
	return true
}

// nameAge is how long a seed's name holds while the leaf is isolated.
func (l *Leaf) nameAge(now base.Time) base.Time {
	return min((now-l.heardAt)/nameOneIn, longestNameAge)
}
