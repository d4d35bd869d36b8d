package veto

import (
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/safety"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// From this round trip on, the end of a pair is heard of only after the verdicts on those behind it.
const slowEnd = safety.UsualRoundTrip / 2

// holdForSuspects begins a hold if this gateway misses several, and a slow gateway may be the way to them.
func (v *Vetoes) holdForSuspects() {
	if !v.Detector.Doubting() || v.weak() || v.count((*overlay.Neighbor).Accused) < wallCrossings {
		return
	}
	wordAt, beyond := v.lastWordFromAcross(), v.proofBeyond()
	for _, n := range v.Table.Neighbors {
		if !n.Probing() {
			continue
		}
		missedAt, slow := n.Challenge().FirstAt, v.distance(n)
		if slow >= slowEnd && v.Self.Now > missedAt+slow {
			v.beginHold(missedAt, missedAt+safety.SlowEnd(slow))
			v.askHolders(n)
		}
		least := beyond
		if wordAt > missedAt {
			least = max(least, safety.VetoLasts) // the proof takes longer than a verdict
		}
		takes := max(safety.Bridge(n.Slowest()), least)
		if v.seconded() && !v.Explains(Loss{At: v.Self.Now, DirectAt: n.DirectAt}) {
			takes = safety.LongestVeto // the block may have grown, and its bridge is slow for being full
		}
		lost := n.PresumedDead() || least > 0
		if lost && n.Accused() {
			v.beginHold(missedAt, missedAt+takes)
		}
	}
}

// lastWordFromAcross is when a gateway that answers no direct try was last known to run.
func (v *Vetoes) lastWordFromAcross() base.Time {
	at := base.LongAgo
	for i := range v.crossings {
		c := &v.crossings[i]
		runs := c.hears || c.firstHeardAt != base.Never
		if runs && c.unanswered() {
			at = max(at, c.livedAt)
		}
	}
	return at
}

// hearsAcross reports whether this gateway has word through another of one that has not answered it directly.
// That is too little to begin a hold, but it bears out another's. A relay is often the only one to see more in time.
func (v *Vetoes) hearsAcross() bool {
	return slices.ContainsFunc(v.crossings, func(c crossing) bool { return !c.answered })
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

// holdForCrossings renews it while word keeps coming over a slow link, or from a bridge that sees a wall.
// The proof of a tie takes several such words.
func (v *Vetoes) holdForCrossings() {
	for i := range v.crossings {
		c := &v.crossings[i]
		losses, _ := v.lossesSince(c.missedAt - safety.SameBlock)
		switch {
		case c.answered || losses < wallCrossings:
		case c.slowest >= slowEnd && c.livedAt > c.since+c.slowest: // the first direct try has had its time
			v.beginHold(c.missedAt, c.livedAt+c.slowest+safety.VetoLasts)
		case c.slowest >= slowEnd:
			v.beginHold(c.missedAt, max(c.since, c.livedAt)+c.slowest+safety.VetoEvery)
		case c.walled && c.proves() && c.heardAt > c.since && !v.Tied():
			v.beginHold(c.missedAt, c.heardAt+safety.VetoLasts)
		}
	}
}

// holdForDetour has the losses that came with a detour held while its rounds go on.
// Those take longer than a verdict, and than any wait for first word.
func (v *Vetoes) holdForDetour(d *detour) {
	if d.open || d.rounds > 2*proofRounds || len(d.hidden) == 0 || v.seconded() {
		return
	}
	if v.MissesMost() && v.CutOff() {
		return // it may be blocked alone
	}
	count, first := v.lossesSince(d.since - safety.VetoLasts)
	if count >= wallCrossings {
		v.beginHold(first, v.Self.Now+heardRounds*roundGap)
	}
}

// doubts reports whether a gateway has missed the tries that make a suspect.
func (v *Vetoes) doubts(id skipplus.ID) bool {
	n := v.Table.Neighbors.Find(id)
	return n == nil || n.Doubted()
}

// lossesSince counts the neighbors that have fallen silent since a time, and dates the first.
func (v *Vetoes) lossesSince(at base.Time) (count int, first base.Time) {
	first = base.Never
	for _, l := range v.leases {
		if l.missedAt > at {
			count, first = count+1, min(first, l.missedAt)
		}
	}
	return count, first
}

// hasNews reports whether gateways that fell silent at a time have been heard through another since, so that a proof is on its way.
// One blocked gateway says nothing of others. It takes two, or one that is slow and so may be the end of a pair.
func (v *Vetoes) hasNews(began base.Time) bool {
	if v.Pacer.FadedWithin(v.Self.Now - began) {
		return false // that explains why it missed them
	}
	if v.CutOff() {
		return true // its side has none until word has crossed both ways
	}
	var heard []skipplus.ID
	// One that was out of direct reach long before, or that a tie already hides, says nothing of this moment.
	lostThen := func(directAt base.Time) bool {
		hidden := v.seconded() && v.Explains(Loss{At: v.Self.Now, DirectAt: directAt})
		return directAt > began-base.SweepEvery && directAt < began+safety.SameBlock && !hidden
	}
	for i := range v.crossings {
		c := &v.crossings[i]
		if c.answered || (c.missedAt-began).Abs() >= safety.SameBlock || !lostThen(c.directAt) || !c.isNews() {
			continue
		}
		if c.slow && v.doubts(c.id) {
			return true
		}
		heard = append(heard, c.id)
	}
	for _, d := range v.detours {
		if d.heard > 0 && (d.since-began).Abs() < safety.VetoLasts && lostThen(d.directAt) && !slices.Contains(heard, d.ID) {
			heard = append(heard, d.ID)
		}
	}
	return len(heard) >= wallCrossings
}
