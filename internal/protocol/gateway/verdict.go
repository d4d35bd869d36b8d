package gateway

import "slices"

// ownLinkWorked reports whether anybody has echoed a challenge that began after this suspect's.
func (g *Gateway) ownLinkWorked(n *neighbor) bool { return g.liveness.echoAt > n.challenge.firstAt }

// silenceExcused reports whether a full link, at either end, may be why a suspect does not answer.
func (g *Gateway) silenceExcused(n *neighbor) bool {
	// A link can be full and drop nothing, as the others' echoes then show. A hub says that it is full only to those that it holds.
	dropping := g.flooded() && (g.timing.loss > overflowLoss || g.now-g.liveness.echoAt > minSilence/2)
	return dropping || g.now-n.floodedAt < 2*minSilence || !n.mutual && n.floodedAt == n.heardAt
}

// likelyBusy reports whether a suspect was last seen in the thick of a repair: the edge was new, or it was joining on a slow link.
func (n *neighbor) likelyBusy() bool {
	began := n.challenge.firstAt
	return (began-n.addedAt).Abs() < minSilence || n.joining && n.roundTrip > fullQueue && began-n.heardAt < minSilence
}

// isDead counts only the silence that this gateway was awake to hear.
func (g *Gateway) isDead(n *neighbor) bool {
	silence := g.now - n.challenge.firstAt
	if n.floodedAt == n.heardAt {
		// One whose link drops nine probes in ten can miss them all, and still say why.
		silence = max(min(silence, g.now-n.heardAt), silence/floodedPatience)
	}
	needed := max(minSilence, 6*g.timing.roundTrip()+2*g.timing.timeout(0), minSilence/2+2*n.roundTrip)
	if !g.ownLinkWorked(n) || n.likelyBusy() {
		needed *= 2
	}
	if n.roundTrip == 0 {
		needed = max(needed, minSilence/2+promisedRoundTrip)
	}
	if g.silenceExcused(n) || g.now < g.liveness.catchUpUntil {
		needed = maxPatience
	}
	return silence >= min(needed+n.challenge.deaf, maxPatience)+n.slack && n.challenge.tries >= g.timing.verdictTries()
}

// seemsDead asks more of a lone suspect than of one in a storm, so that loss never disturbs a calm fleet.
func (g *Gateway) seemsDead(n *neighbor) bool {
	if !n.doubted || n.presumedDead || !n.challenge.open() || !g.ownLinkWorked(n) || g.silenceExcused(n) {
		return false
	}
	if g.timing.lossy() || g.now-n.challenge.firstAt < 2*g.timing.timeout(n.echoTakes()) {
		return false
	}
	return g.now < g.liveness.alarmingUntil && g.liveness.reach > 0 || n.challenge.tries > 2*g.timing.doubtTries()
}

// presumeDead starts to fill a suspect's place, so that its verdict is the last step of the repair and not the first.
// It stays a neighbor meanwhile, and keeps its claims. Being wrong costs a few changes of neighbor and one view.
func (g *Gateway) presumeDead(n *neighbor) {
	if n.presumedDead {
		return
	}
	// Its view may name the only gateways known beyond it.
	legacy := g.hints.viewOf(n.slot)
	n.presumedDead, g.view = true, nil
	g.forgetView(n)
	g.shun(n.ID)
	g.hearOf(legacy, rumor)
	g.leads.changed, g.leads.rescanAt = true, g.now
}

// reinstate gives a neighbor that has answered after all its place back.
func (g *Gateway) reinstate(n *neighbor) {
	if n.presumedDead {
		n.presumedDead, g.view, g.leads.changed = false, nil, true
		g.displace(sideOf(g.id, n.ID))
	}
}

// wokeLate distrusts what this gateway concluded, or would conclude, from time in which it was not listening.
func (g *Gateway) wokeLate(late Time) {
	if late > lateWake {
		g.liveness.distrustUntil = g.now + minSilence
	}
	// What waited for the processor would pass for a slow link, and a gateway that then holds back is taken for dead.
	if late < stall {
		// On a starved machine retries are not late answers' cure but their cause.
		g.timing.deviation = max(g.timing.deviation, late/2)
		g.liveness.catchUpUntil = g.now + g.timing.floor/2
		for _, n := range g.neighbors {
			if n.challenge.open() {
				n.challenge.deaf += late
			}
		}
		return
	}
	g.voidClaims()
	for _, n := range g.neighbors {
		n.challenge, n.confirmed, n.doubted, n.probeAt = challenge{}, false, false, g.now
	}
	for _, l := range g.leads.entries {
		l.challenge = challenge{}
	}
	for _, k := range slices.Concat(g.seeds, g.lost) {
		k.nonce = 0
	}
	g.repairSoon()
}
