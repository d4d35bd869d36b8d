package veto

import (
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/safety"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

const (
	// retellAfter is how much later a word must end to be news. Each is kept that much longer.
	retellAfter = 2 * safety.VetoEvery
	maxHolds    = 8
	// From this round trip on, the end of a pair is heard of only after the verdicts on those behind it.
	slowEnd = safety.UsualRoundTrip / 2
)

// distantWait follows several losses beside a slow gateway, which may be a bridge to all who fell silent with them.
// Until its word can have come, a block looks just like a power cut. Only that one's neighbors know of it, so they tell the rest.
type distantWait struct {
	// words are those that have come, and passed those that were passed on.
	words, passed holds
}

// hold keeps each loss from being denied for so long after its first missed try, until a time. So later losses add nothing to an earlier one's wait.
type hold struct{ takes, until base.Time }

// holds are kept apart, or the longest would go on for as long as any other is renewed.
type holds []hold

func (all holds) cover(h hold) bool {
	return slices.ContainsFunc(all, func(old hold) bool { return old.takes >= h.takes && old.until >= h.until })
}

// add drops those that have ended or say less. A full list widens the new one, and loses none.
func (all *holds) add(h hold, now base.Time) {
	if all.cover(h) {
		return
	}
	if *all = slices.DeleteFunc(*all, func(old hold) bool { return old.until <= now || holds{h}.cover(old) }); len(*all) >= maxHolds {
		last := (*all)[len(*all)-1]
		*all, h = (*all)[:len(*all)-1], hold{max(h.takes, last.takes), max(h.until, last.until)}
	}
	*all = append(*all, h)
}

func (all *holds) audit(now base.Time) {
	*all = append(holds(nil), slices.DeleteFunc(*all, func(h hold) bool { return h.until <= now || h.until > now+safety.GrownBlock+retellAfter })...)
}

// AwaitsBridge reports whether word of a lost neighbor may still be on its way through a slow gateway.
func (v *Vetoes) AwaitsBridge(id skipplus.ID) bool {
	if len(v.distant.words) == 0 {
		return false
	}
	l := v.find(id)
	if l == nil {
		return false
	}
	held := func(grace base.Time) bool {
		return v.distant.words.cover(hold{v.Self.Now - l.missedAt - grace, v.Self.Now})
	}
	// Each renewal comes late over a narrow link, and on the small side few can bring it.
	return held(0) || v.Pacer.Slowed() && held(retellAfter) && (v.MissesMost() || v.CutOff())
}

// reviewDistant begins the wait, if this gateway misses several and one of them has a slow neighbor.
// Beside a tie, the block may have grown, and its bridge is slow for being full.
func (v *Vetoes) reviewDistant() {
	if !v.Detector.Doubting() || v.weak() || v.count((*overlay.Neighbor).Accused) < wallCrossings {
		return
	}
	wordAt := base.LongAgo
	for i := range v.crossings {
		if c := &v.crossings[i]; c.unanswered() && (c.hears || c.firstHeardAt != base.Never) {
			wordAt = max(wordAt, c.livedAt)
		}
	}
	beyond := v.proofBeyond()
	for _, n := range v.Table.Neighbors {
		least := beyond
		if wordAt > n.Challenge().FirstAt {
			least = max(least, safety.VetoLasts) // it has had word from across since, and the proof takes longer than a verdict
		}
		age, takes := v.Self.Now-n.Challenge().FirstAt, max(safety.Bridge(n.Slowest()), least)
		if slow := v.distance(n); slow >= slowEnd && n.Probing() && age > slow {
			v.awaitUntil(n.Challenge().FirstAt, n.Challenge().FirstAt+safety.SlowEnd(slow))
			v.askHolders(n)
		}
		if v.seconded() && !v.Explains(Loss{At: v.Self.Now, DirectAt: n.DirectAt}) {
			takes = safety.GrownBlock
		}
		if (n.PresumedDead() || least > 0) && n.Accused() && n.Probing() && takes > max(age, safety.Verdict) {
			v.awaitUntil(n.Challenge().FirstAt, n.Challenge().FirstAt+takes)
		}
	}
}

// distance is a neighbor's round trip, or zero if a full link at either end may explain that. A storm fills many, and those testify unasked.
// Among a handful it is zero too, since every trial there waits for the slowest way.
func (v *Vetoes) distance(n *overlay.Neighbor) base.Time {
	if n.Slowed || v.Pacer.Slowed() || v.swamped() || v.Self.Listed <= safety.SiteSize {
		return 0
	}
	return min(n.RoundTrip(), n.Slack())
}

// proofBeyond is how long a side that is cut off waits for a distant neighbor that still answers. If that is one end of a pair, this side has no sign of it.
func (v *Vetoes) proofBeyond() (takes base.Time) {
	for _, n := range v.Table.Neighbors {
		if v.distance(n) >= distant && !n.Missing(v.Self.Now) {
			takes = max(takes, safety.SlowTie(v.distance(n)))
		}
	}
	if takes == 0 || !v.CutOff() {
		return 0
	}
	return takes
}

// awaitSlowProof goes on waiting while word keeps coming over a slow link, or from a bridge that sees a wall. The proof of a tie takes several such words.
func (v *Vetoes) awaitSlowProof() {
	for i := range v.crossings {
		c := &v.crossings[i]
		switch losses, _ := v.lossesSince(c.missedAt - safety.SameBlock); {
		case c.answered || losses < wallCrossings:
		case c.slowest >= slowEnd && c.livedAt > c.since+c.slowest: // the first direct try has had its time
			v.awaitUntil(c.missedAt, c.livedAt+c.slowest+safety.VetoLasts)
		case c.slowest >= slowEnd:
			v.awaitUntil(c.missedAt, max(c.since, c.livedAt)+c.slowest+safety.VetoEvery)
		case c.walled && c.proves() && c.heardAt > c.since && !v.Tied():
			v.awaitUntil(c.missedAt, c.heardAt+safety.VetoLasts)
		}
	}
}

// lossesSince counts the neighbors that have fallen silent since a time, and dates the first.
func (v *Vetoes) lossesSince(at base.Time) (count int, first base.Time) {
	first = base.Never
	for i := range v.leases {
		if missedAt := v.leases[i].missedAt; missedAt > at {
			count, first = count+1, min(first, missedAt)
		}
	}
	return count, first
}

// awaitUntil has the losses that began at one time held until another.
func (v *Vetoes) awaitUntil(began, until base.Time) {
	if now := v.Self.Now; until > began+safety.Verdict {
		v.awaitBridge(wire.Tie{Awaited: true, Hops: 1, Lasts: wire.SpanOf(min(until, began+v.longestWait(began)) - now), AgeTenths: tenths(now - began)}, v.Self.ID, true)
	}
}

// longestWait caps that. It is longer if several have been heard of well after they fell silent, which no storm beside one blocked gateway explains.
func (v *Vetoes) longestWait(began base.Time) base.Time {
	living := 0
	for i := range v.crossings {
		if c := &v.crossings[i]; c.unanswered() && c.livedAt > began+safety.VetoLasts {
			living++
		}
	}
	if living < wallCrossings || v.seconded() {
		return safety.GrownBlock
	}
	return safety.LongestProof
}

// awaitBridge takes in the word, and passes it on if it may and that is news.
func (v *Vetoes) awaitBridge(m wire.Tie, from skipplus.ID, passes bool) {
	now, w := v.Self.Now, &v.distant
	if m.Lasts == 0 {
		return
	}
	h := hold{min(m.Age()+m.Lasts.Duration(), safety.LongestProof), now + min(m.Lasts.Duration(), safety.GrownBlock)}
	w.words.add(hold{h.takes, h.until + retellAfter}, now)
	if passes && !w.passed.cover(hold{h.takes - leastGrace, h.until - retellAfter}) && m.Hops < maxHops {
		m.Hops++
		v.tellTie(m, from, !w.passed.cover(hold{until: now}))
		w.passed.add(h, now-retellAfter)
	}
}
