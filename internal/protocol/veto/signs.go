package veto

import (
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/safety"
)

// Signs gather the evidence that a block may have begun, and begin the holds that [rule] makes of it.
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

// ownEvidence returns the part that is the same for every sign.
func (v *Signs) ownEvidence() evidence {
	return evidence{
		now: v.Self.Now, weak: v.weak(), healing: v.healing(), mending: v.mending(), blockedAlone: v.blockedAlone(), tied: v.Tied(),
	}
}

// begin has a hold stand if the evidence calls for one, and gives this gateway's word for it.
func (v *Signs) begin(e evidence) {
	r := rule(&e, v.newsOf)
	if r.why == base.NoHold {
		return
	}
	if !slices.ContainsFunc(v.standing, func(old hold) bool { return old.covers(r.hold, leastGrace, retellAfter) }) {
		v.Self.Counters.Holds[r.why]++
	}
	if r.private {
		v.stand(r.hold)
	} else {
		v.takeLoneHold(r.hold, v.Self.ID, v.Self.ID)
	}
}

// noteSign is begin for a sign that has only a date and a round trip.
func (v *Signs) noteSign(seen sign, missedAt, trip base.Time) {
	e := v.ownEvidence()
	e.sign, e.missedAt, e.trip = seen, missedAt, trip
	v.begin(e)
}

// holdForSuspects goes through them if this gateway misses several, since a slow gateway may be the way to them.
func (v *Signs) holdForSuspects() {
	if !v.Detector.Doubting() || v.count((*overlay.Neighbor).Accused) < wallCrossings {
		return
	}
	v.holdInWeather()
	e, wordAt := v.ownEvidence(), v.lastWordFromAcross()
	e.proofBeyond, e.quickLinks = v.proofBeyond(), !v.lacksQuickLinks()
	for _, n := range v.Table.Neighbors {
		if !n.Probing() || n.Lagging() { // that explains its silence, and its own trial allows for it
			continue
		}
		e.missedAt = n.Challenge().FirstAt
		if e.trip = v.distance(n); e.trip >= slowEnd && e.now > e.missedAt+e.trip {
			e.sign, e.inStorm = slowSuspect, v.inStorm(e.missedAt)
			v.begin(e)
			v.askHolders(n)
		}
		if e.hasWord = wordAt > e.missedAt; n.Accused() && (n.PresumedDead() || e.hasWord || e.proofBeyond > 0) {
			e.sign, e.trip, e.inStorm = accusedSuspect, n.SlowestLink(), !e.quickLinks && v.inStorm(e.missedAt)
			e.grown, e.cutOff = v.seconded() && !v.Explains(Loss{At: e.now, DirectAt: n.DirectAt}), e.trip >= slowEnd && v.CutOff()
			v.begin(e)
		}
	}
}

// holdForCrossings goes through those that others were lost with.
func (v *Signs) holdForCrossings() {
	for i := range v.crossings {
		c := &v.crossings[i]
		if losses, _ := v.lossesSince(c.missedAt - safety.SameBlock); c.answered || c.disowned || losses < wallCrossings || v.lags(c.id) {
			continue
		}
		e := v.ownEvidence()
		e.sign, e.missedAt, e.trip, e.crossing = wordOfALoss, c.missedAt, c.slowest, c
		e.returned, e.heldHere = v.returned(c.id) || v.Detector.Own.Returned(), c.outOfReach() && v.heldHere(c)
		v.begin(e)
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
	count, first := v.lossesSince(max(d.since-safety.VetoLasts, d.directAt-sameMoment)) // no block hid it while it answered directly
	if count >= wallCrossings {
		v.noteSign(answerByDetour, first, 0)
	}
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
	v.noteSign(trafficBetweenSides, v.Self.Now-safety.VetoEvery, 0)
}
