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

// Signs tell when a block may have begun, and begin the holds.
type Signs struct {
	*Load
	*Ties
	*Leases
	*Holds
	*Bridge
	*Crossings
	*Detours
	// fares are what it has lately relayed, the oldest first.
	fares []fare
}

// holdForSuspects begins a hold if this gateway misses several, and a slow gateway may be the way to them.
func (v *Signs) holdForSuspects() {
	if !v.Detector.Doubting() || v.count((*overlay.Neighbor).Accused) < wallCrossings {
		return
	}
	v.holdInWeather()
	wordAt, beyond, quick := v.lastWordFromAcross(), v.proofBeyond(), !v.lacksQuickLinks()
	for _, n := range v.Table.Neighbors {
		if !n.Probing() || n.Lagging() { // that explains its silence, and its own trial allows for it
			continue
		}
		missedAt, slow := n.Challenge().FirstAt, v.distance(n)
		if slow >= slowEnd && v.Self.Now > missedAt+slow {
			v.holdSuspect(missedAt, safety.SlowEnd(slow), quick && slow < distant || v.inStorm(missedAt))
			v.askHolders(n)
		}
		hasWord := wordAt > missedAt
		if n.Accused() && (n.PresumedDead() || hasWord || beyond > 0) {
			v.holdForWitness(n, beyond, hasWord, quick)
		}
	}
}

// holdForWitness awaits word through a suspect's slowest witness, or the proof of word that has come. It waits some time at least.
func (v *Signs) holdForWitness(n *overlay.Neighbor, least base.Time, hasWord, quick bool) {
	if v.seconded() && !v.Explains(Loss{At: v.Self.Now, DirectAt: n.DirectAt}) {
		least = max(least, safety.HoldDeadline) // the block may have grown, and its bridge is slow for being full
	}
	if n.Slowest() >= slowEnd && v.CutOff() {
		least = max(least, safety.HoldDeadline) // all its word must come through the poor link, which the large side floods
	}
	missedAt := n.Challenge().FirstAt
	brief, takes := least == 0 && (quick || !hasWord && v.inStorm(missedAt)), safety.SlowEnd(n.Slowest())
	if brief {
		takes = safety.Bridge(n.Slowest())
	}
	if hasWord {
		least = max(least, safety.VetoLasts) // the proof takes longer than a verdict
	}
	v.holdSuspect(missedAt, max(takes, least), brief)
}

// holdSuspect begins a hold of some length. A weak gateway tells nobody, since its own link may be why it misses several.
func (v *Signs) holdSuspect(missedAt, takes base.Time, brief bool) {
	switch h := (hold{missedAt, missedAt + min(takes, safety.HoldDeadline), brief}); {
	case !v.weak() && brief:
		v.offerHold(h)
	case !v.weak():
		v.beginHold(missedAt, missedAt+takes)
	case takes > safety.Verdict && h.until > v.Self.Now:
		v.stand(h)
	}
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

// holdForCrossings renews it while word keeps coming of a gateway that answers no direct try.
// The proof of a tie takes several such words, and over a poor link they are seconds apart.
func (v *Signs) holdForCrossings() {
	for i := range v.crossings {
		c := &v.crossings[i]
		losses, _ := v.lossesSince(c.missedAt - safety.SameBlock)
		switch {
		case c.answered || losses < wallCrossings || v.lags(c.id):
		case c.slowest >= slowEnd && c.livedAt > c.since+c.slowest: // the first direct try has had its time
			v.beginHold(c.missedAt, c.livedAt+c.slowest+safety.VetoLasts)
		case c.slowest >= slowEnd:
			v.beginHold(c.missedAt, max(c.since, c.livedAt)+c.slowest+safety.VetoEvery)
		case c.walled && c.proves() && c.heardAt > c.since && !v.Tied():
			v.beginHold(c.missedAt, c.heardAt+safety.VetoLasts)
		case c.longRelayed || v.mending() || v.Tied():
		case c.racesVerdict(v.Self.Now) && !v.returned(c.id) && !v.Detector.Own.Returned():
			v.offerHold(hold{c.missedAt, c.missedAt + safety.Verdict + leastGrace, true})
		case !c.outOfReach() || v.heldHere(c):
		case c.poorWitness: // word that it answers may be seconds behind word that it runs
			v.beginHold(c.missedAt, c.livedAt+safety.VetoLasts+safety.VetoEvery)
		case c.isNews():
			v.beginHold(c.missedAt, c.livedAt+safety.VetoLasts)
		}
	}
}

// holdForDetour has the losses that came with a detour held while its rounds go on.
// Those take longer than a verdict, and than any wait for first word.
func (v *Signs) holdForDetour(d *detour) {
	v.offerLead(d)
	if d.open || d.rounds > 2*proofRounds || len(d.hidden) == 0 || v.seconded() || v.lags(d.ID) {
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

// holdForPleas begins a hold if two gateways have just asked about two others, of which word has come through this one.
func (v *Signs) holdForPleas() {
	fresh := func(c *complaint) bool { return c.asked && c.at > v.Self.Now-safety.VetoEvery }
	hears := func(c *complaint) bool {
		n := v.Table.Neighbors.Find(c.id)
		return fresh(c) && n != nil && v.answersDirectly(n)
	}
	// Pleas go on for a while after their way has been cut off too.
	if v.pairs(fresh) >= wallCrossings && (v.pairs(hears) > 0 || len(v.leases) == 0) {
		v.holdAsWay()
	}
}

// holdAsWay begins the hold of a gateway that seems to lie between two sides.
// A narrow one testifies unasked, and lag or a return gets anybody missed and relayed.
func (v *Signs) holdAsWay() {
	if v.Tied() || v.Pacer.Slowed() || v.Detector.Own.Returned() || v.Self.Lagging() || v.count((*overlay.Neighbor).Lagging) > 0 {
		return
	}
	began := v.Self.Now - safety.VetoEvery
	v.beginHold(began, began+safety.VetoLasts)
}

// beginHold has the losses that began at one time held until another, or until their deadline.
func (v *Signs) beginHold(began, until base.Time) {
	now, longest := v.Self.Now, safety.HoldDeadline
	// An extension must be told, and meet a second, well before the deadline.
	switch extended := safety.HoldDeadline + retellAfter; {
	case until <= began+longest:
	case v.hasNews(began):
		longest, until = safety.LongestProof, max(until, began+extended)
	case v.awaitsNews(began):
		longest, until = extended, began+extended
	}
	v.offerHold(hold{began: began, until: min(until, began+longest, now+safety.LongestVeto)})
}

// offerHold gives this gateway's word for a hold that adds to a verdict's time.
func (v *Signs) offerHold(h hold) {
	if v.healing() || v.blockedAlone() {
		return
	}
	if h.takes() > safety.Verdict && h.until > v.Self.Now {
		v.takeLoneHold(h, v.Self.ID, v.Self.ID)
	}
}
