package veto

import (
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/safety"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// newsOf is how far word from across bears out a block that began at a time.
func (v *Signs) newsOf(began base.Time) news {
	switch {
	case v.hasNews(began):
		return newsCome
	case v.awaitsNews(began):
		return newsAwaited
	}
	return noNews
}

// hasNews reports whether gateways that fell silent at a time have been heard through another since, so that a proof is on its way.
// One blocked gateway says nothing of others. It takes two, of which one answers, or one that is slow and so may be the end of a pair.
func (v *Signs) hasNews(began base.Time) bool {
	if v.Pacer.FadedWithin(v.Self.Now - began) {
		return false // that explains why it missed them
	}
	if v.proofBeyond() > 0 {
		return true // its side has none until word has crossed the slow link both ways
	}
	var heard []skipplus.ID // those that answer
	runs := false           // another is heard, as the members of a deaf feeder are too
	// One that was out of direct reach long before, or that a tie already hides, says nothing of this moment.
	lostThen := func(directAt base.Time) bool {
		return directAt > began-base.SweepEvery && directAt < began+safety.SameBlock && !v.tieHides(directAt)
	}
	for i := range v.crossings {
		c := &v.crossings[i]
		if c.answered || (c.missedAt-began).Abs() >= safety.SameBlock || !lostThen(c.directAt) {
			continue
		}
		switch {
		case c.slow && c.isNews() && v.doubts(c.id):
			return true
		case v.heldHere(c) || v.lags(c.id) || c.narrow && !c.outOfReach():
		case c.isNews():
			heard = append(heard, c.id)
		case !c.narrow && c.unanswered() && c.isLate():
			runs = true
		}
	}
	for _, d := range v.detours {
		sameMoment := (d.since-began).Abs() < safety.VetoLasts && lostThen(d.directAt)
		if d.heard == 0 || d.open || !sameMoment || v.wellRelayed() || v.lags(d.ID) {
			continue
		}
		if d.rounds >= heardRounds && len(d.hidden) >= wallCrossings {
			return true // it is half way to its proof
		}
		if !slices.Contains(heard, d.ID) {
			heard = append(heard, d.ID)
		}
	}
	return len(heard) >= wallCrossings || len(heard) > 0 && runs
}

// awaitsNews reports whether word has come that a poor link may be slow to bear out. That takes about as long as the deadline.
// It is of one gateway on a narrow link that answers, or of two on sound links that answer nobody, as a deaf feeder would not either.
func (v *Signs) awaitsNews(began base.Time) bool {
	deaf := 0
	for i := range v.crossings {
		switch c := &v.crossings[i]; {
		case !c.outOfReach() || !c.isLate() || (c.missedAt-began).Abs() >= safety.SameBlock || v.heldHere(c):
		case c.narrow && c.isNews():
			return true
		case !c.narrow && c.poorWitness && c.livedAt > c.since: // one late word may be of the dead
			deaf++
		}
	}
	return deaf >= wallCrossings
}

// proofBeyond is how long a side that is cut off waits for a distant neighbor that still answers. If that is one end of a pair, this side has no sign of it.
func (v *Signs) proofBeyond() (takes base.Time) {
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
