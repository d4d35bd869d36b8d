package veto

import (
	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/safety"
)

// From this round trip on, the end of a pair is heard of only after the verdicts on those behind it.
const slowEnd = safety.UsualRoundTrip / 2

// sign is what a gateway has seen that a block would explain.
type sign uint8

const (
	// The first two are seen only beside other suspects.
	slowSuspect sign = iota
	accusedSuspect
	wordOfALoss
	answerByDetour
	trafficBetweenSides
	suspectsInWeather
)

// news is how far word from across bears out the block of some moment.
type news uint8

const (
	noNews news = iota
	newsAwaited
	newsCome
)

// evidence is all that a hold rests on: one sign, and the state of the gateway that has seen it.
type evidence struct {
	sign sign
	// The silence began at missedAt. Word of it would cross a link with the round trip trip.
	now, missedAt, trip base.Time
	// weak: its own link may be why it misses several. returned: so may a link that has just come back.
	weak, returned bool
	// A cut has ended if healing, and may have if mending. blockedAlone: its losses say nothing of others'.
	healing, mending, blockedAlone bool
	tied, cutOff                   bool

	// Of suspects. quickLinks carry accusations and word, and inStorm all neighbors are being watched.
	quickLinks, inStorm bool
	// hasWord: another that fell silent by then runs. grown: a tie stands that does not explain this one.
	hasWord, grown bool
	// proofBeyond is how long a distant neighbor would take to prove a tie, if this side is cut off.
	proofBeyond base.Time

	// Of word of a loss. heldHere: several on this side still reach it.
	crossing *crossing
	heldHere bool
}

// ruling is a hold with its reason. A private one is told to nobody.
type ruling struct {
	hold
	why     base.HoldReason
	private bool
}

// rule is the one way in which a hold begins. It changes nothing, and asks for the news only if a wait would pass the deadline.
func rule(e *evidence, newsOf func(began base.Time) news) ruling {
	r := e.wait()
	r.began, r.private = e.missedAt, e.weak && e.sign <= accusedSuspect
	longest := safety.HoldDeadline
	if r.why != base.NoHold && !r.brief && !r.private && r.takes() > longest {
		// An extension must be told, and meet a second, well before the deadline.
		switch extended := safety.HoldDeadline + retellAfter; newsOf(r.began) {
		case newsCome:
			longest, r.until = safety.LongestProof, max(r.until, r.began+extended)
		case newsAwaited:
			longest, r.until = extended, r.began+extended
		case noNews:
		}
	}
	r.until = min(r.until, r.began+longest, e.now+safety.LongestVeto)
	explained := !r.private && (e.healing || e.blockedAlone)
	if r.why == base.NoHold || explained || r.takes() <= safety.Verdict || r.until <= e.now {
		return ruling{}
	}
	return r
}

func waitUntil(until base.Time, why base.HoldReason) ruling {
	return ruling{hold: hold{until: until}, why: why}
}

// wait returns until when the word that a sign promises may take, whatever the deadline.
func (e *evidence) wait() ruling {
	switch e.sign {
	case slowSuspect:
		r := waitUntil(e.missedAt+safety.SlowEnd(e.trip), base.HoldSlowSuspect)
		r.brief = e.quickLinks && e.trip < distant || e.inStorm
		return r
	case accusedSuspect:
		return e.waitForWitness()
	case wordOfALoss:
		return e.waitForProof(e.crossing)
	case answerByDetour:
		return waitUntil(e.now+heardRounds*roundGap, base.HoldDetour)
	case trafficBetweenSides:
		return waitUntil(e.missedAt+safety.VetoLasts, base.HoldAsWay)
	default:
		return waitUntil(e.missedAt+safety.SlowEnd(e.trip), base.HoldWeather)
	}
}

// waitForWitness awaits word through a suspect's slowest witness, or the proof of word that has come. The longest wait names the reason.
func (e *evidence) waitForWitness() ruling {
	floodedWay := e.cutOff && e.trip >= slowEnd // all its word must come through the poor link, which the large side floods
	r := waitUntil(e.missedAt+safety.SlowEnd(e.trip), base.HoldSlowWitness)
	if e.proofBeyond == 0 && !e.grown && !floodedWay && (e.quickLinks || !e.hasWord && e.inStorm) {
		r.until, r.brief = e.missedAt+safety.Bridge(e.trip), true
	}
	atLeast := func(applies bool, takes base.Time, why base.HoldReason) {
		if applies && e.missedAt+takes > r.until {
			r.until, r.why = e.missedAt+takes, why
		}
	}
	atLeast(e.hasWord, safety.VetoLasts, base.HoldWordAcross)  // the proof takes longer than a verdict
	atLeast(e.grown, safety.HoldDeadline, base.HoldGrownBlock) // its bridge is slow for being full
	atLeast(floodedWay, safety.HoldDeadline, base.HoldSmallSide)
	atLeast(e.proofBeyond > 0, e.proofBeyond, base.HoldDistantNeighbor)
	return r
}

// waitForProof goes on while word keeps coming of a gateway that answers no direct try.
// The proof of a tie takes several such words, and over a poor link they are seconds apart.
func (e *evidence) waitForProof(c *crossing) ruling {
	switch {
	case e.trip >= slowEnd && c.livedAt > c.since+e.trip: // the first direct try has had its time
		return waitUntil(c.livedAt+e.trip+safety.VetoLasts, base.HoldSlowCrossing)
	case e.trip >= slowEnd:
		return waitUntil(max(c.since, c.livedAt)+e.trip+safety.VetoEvery, base.HoldSlowCrossing)
	case c.walled && c.proves() && c.heardAt > c.since && !e.tied:
		return waitUntil(c.heardAt+safety.VetoLasts, base.HoldWall)
	case c.longRelayed || e.mending || e.tied:
	case c.racesVerdict(e.now) && !e.returned:
		return ruling{hold: hold{until: e.missedAt + safety.Verdict + leastGrace, brief: true}, why: base.HoldRace}
	case !c.outOfReach() || e.heldHere:
	case c.poorWitness: // word that it answers may be seconds behind word that it runs
		return waitUntil(c.livedAt+safety.VetoLasts+safety.VetoEvery, base.HoldPoorWitness)
	case c.isNews() && !c.mayBeBack(e.now):
		return waitUntil(c.livedAt+safety.VetoLasts, base.HoldAnswer)
	}
	return ruling{}
}
