package gateway

import (
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// liveness is what failure detection knows beyond the single neighbor.
type liveness struct {
	// alarmAt is when all neighbors are next to be probed; lastAlarm, when they last were.
	alarmAt, lastAlarm Time
	// alarmingUntil: this gateway asks its neighbors to do the same, and those up to reach hops away.
	alarmingUntil Time
	reach         uint8
	// echoAt is when the latest challenge that was answered began: a time at which this gateway's own link worked.
	echoAt Time
	// After a late wake-up, measured times mean little until distrustUntil, and echoes may lie unread until catchUpUntil.
	distrustUntil, catchUpUntil Time
	floodedUntil                Time
	// excuseAt is when the neighbors may next be told of a flood.
	excuseAt Time
	// doubtingUntil: there may be suspects.
	doubtingUntil Time
	// outage is derived anew while there are.
	outage skipplus.Range
	// disproved are hints that failed their challenge, named to their holders until disprovedUntil.
	disproved      []skipplus.ID
	disprovedUntil Time
}

func newLiveness(now Time) liveness {
	return liveness{alarmAt: never, lastAlarm: longAgo, echoAt: now, alarmingUntil: now, catchUpUntil: now, distrustUntil: now, floodedUntil: now}
}

// probe challenges a neighbor now, unless that is under way.
func (g *Gateway) probe(n *neighbor) {
	if !n.challenge.open() {
		n.probeAt = min(n.probeAt, g.now)
		g.repairSoon()
	}
}

// nextProbe is when to challenge a neighbor that has just been heard.
func (g *Gateway) nextProbe(n *neighbor) Time {
	if !n.inOrder() {
		n.unrest = min(n.unrest+1, 5)
		return g.now + min(g.timing.timeout(n.echoTakes())<<n.unrest, max(adjacentEvery, n.slack))
	}
	n.unrest = 0
	if n == g.adjacent(sideOf(g.id, n.ID)) {
		return g.now + max(adjacentEvery, n.slack)
	}
	return g.now + g.jitter(sweepEvery)
}

// tryGap is how long to wait for an echo before the next try. On a slow link, the tries of all
// neighbors together leave room for other repair, or those who wait for that would give this gateway up.
func (g *Gateway) tryGap(n *neighbor) Time {
	if !g.gate.link.slowed() {
		return g.leastTryGap(n)
	}
	// Those that are still heard from go slowest, so that the silent can have all the tries of a verdict.
	heard := func(n *neighbor) bool { return g.now-n.heardAt < maxPatience/2 }
	open, cost, longest := 0, 2*smallPacket, time.Second
	if heard(n) && g.timing.loss > overflowLoss {
		cost, longest = 2*cost, 3*longest
	}
	for _, other := range g.neighbors {
		if other.challenge.tries > 1 && (heard(n) || !heard(other)) {
			open++
		}
	}
	return max(g.leastTryGap(n), min(g.gate.airTime(open*cost), longest))
}

func (g *Gateway) leastTryGap(n *neighbor) Time {
	timeout := g.timing.timeout(0)
	switch {
	case !n.doubted && n.challenge.tries == g.timing.doubtTries():
		return g.timing.timeout(n.echoTakes())
	case !n.doubted && (g.gate.link.slowed() || g.flooded()):
		return timeout
	case !n.doubted:
		// Only the last try before a doubt must be waited for in full. The deviation lingers long after a busy spell.
		return min(timeout, max(g.timing.roundTrip(), n.roundTrip)+g.timing.floor/4)
	case n.challenge.tries < g.timing.verdictTries():
		// Any try's echo will do, so they need not wait for each other.
		return 2 * g.timing.floor
	default:
		return max(min(timeout, maxTryGap), 2*g.timing.floor)
	}
}

// judgeNeighbors turns silence into suspicion, and long silence into a verdict.
func (g *Gateway) judgeNeighbors() {
	if g.liveness.alarmAt <= g.now {
		g.liveness.alarmAt, g.liveness.lastAlarm = never, g.now
		for _, n := range g.neighbors {
			// Whatever raised the alarm began some tries ago.
			if g.now-n.heardAt > 2*g.timing.timeout(0) {
				g.probe(n)
			}
		}
	}
	for _, side := range bothSides {
		if n := g.adjacent(side); n != nil {
			n.probeAt = min(n.probeAt, g.now+adjacentEvery+g.timing.timeout(n.echoTakes()))
		}
	}
	var dead, unproved []*neighbor
	for _, n := range g.neighbors {
		if g.seemsDead(n) {
			g.presumeDead(n)
		}
		switch {
		case !n.challenge.open() || n.probeAt > g.now:
		case n.boot == 0 && !n.confirmed && n.challenge.tries >= g.timing.doubtTries():
			unproved = append(unproved, n)
		case !n.doubted && n.challenge.tries >= g.timing.doubtTries():
			g.doubt(n)
		case n.doubted && g.isDead(n):
			dead = append(dead, n)
		case n.doubted && (!g.ownLinkWorked(n) || g.flooded() && g.now-g.liveness.echoAt > minSilence/4):
			g.probe(g.neighbors[g.random.IntN(len(g.neighbors))]) // to learn whether the fault is here
		}
	}
	// One that has never been heard is junk, most likely. It is tried further, but displaces nobody meanwhile.
	for _, n := range unproved {
		g.removeNeighbor(n)
		g.insertLead(n.Pointer, held).challenge = n.challenge
		g.leads.rescanAt = g.now
		g.raiseAlarm()
	}
	for _, n := range dead {
		g.counters.Evictions++
		g.driver.Notice(Event{Kind: EventPeerLost, Peer: n.Pointer})
		g.loseNeighbor(n)
		g.lose(n.Pointer)
	}
	g.repairBy(g.liveness.alarmAt)
}

// doubt makes a neighbor a suspect. Failures come in groups, so all the others are probed, and told.
func (g *Gateway) doubt(n *neighbor) {
	others := 0
	for _, other := range g.neighbors {
		if other.doubted {
			others++
		}
	}
	if others+1 >= stormSuspects && g.ownLinkWorked(n) && !g.flooded() {
		g.spreadAlarm(maxReach, 4*g.timing.timeout(0))
	} else if others > 0 {
		g.spreadAlarm(1, 4*g.timing.timeout(0))
	}
	n.heardCounter = n.counter
	n.doubted, g.liveness.doubtingUntil = true, g.now+maxPatience
	if !g.ownLinkWorked(n) {
		g.unpinAddress()
	}
	g.shun(n.ID)
	if n.challenge.firstAt > g.liveness.lastAlarm+alarmEvery/4 {
		g.raiseAlarm()
	}
	for _, other := range g.neighbors {
		other.tellAt = min(other.tellAt, g.now+g.timing.floor)
	}
}

func (g *Gateway) inStorm() bool { return g.now-g.liveness.lastAlarm < alarmEvery }

// unheard reports whether a neighbor has yet to answer the alarm's probe.
func (g *Gateway) unheard(n *neighbor) bool {
	return g.inStorm() && n.heardAt < g.liveness.lastAlarm-2*g.timing.timeout(0)
}

func (g *Gateway) raiseAlarm() {
	g.liveness.alarmAt = min(g.liveness.alarmAt, max(g.now, g.liveness.lastAlarm+alarmEvery))
	g.repairBy(g.liveness.alarmAt)
}

// suspects returns the ids that each Sync to a neighbor names.
func (g *Gateway) suspects() (ids []skipplus.ID) {
	for _, n := range g.neighbors {
		if n.doubted && len(ids) < maxSuspects {
			ids = append(ids, n.ID)
		}
	}
	if g.now >= g.liveness.disprovedUntil {
		g.liveness.disproved = nil
	}
	return append(ids, g.liveness.disproved[:min(len(g.liveness.disproved), maxSuspects-len(ids))]...)
}

// putAlarm adds the suspects to the datagram, and the alarm while there is one.
func (g *Gateway) putAlarm(suspects []skipplus.ID) {
	m := wire.Suspect{IDs: suspects}
	if g.now < g.liveness.alarmingUntil {
		m.Reach = g.liveness.reach
	}
	if m.Reach > 0 || len(suspects) > 0 {
		g.put(&m)
	}
}

// spreadAlarm has this gateway's Syncs carry an alarm for a while.
func (g *Gateway) spreadAlarm(reach uint8, period Time) {
	l := &g.liveness
	if g.now >= l.alarmingUntil {
		l.reach = 0
	}
	l.reach, l.alarmingUntil = max(l.reach, reach), max(l.alarmingUntil, g.now+period)
}

func (g *Gateway) onSuspect(m *wire.Suspect) {
	for _, id := range m.IDs {
		g.shun(id)
		g.discredit(id)
		if n := g.neighbors.find(id); n != nil && g.now-n.heardAt > g.timing.timeout(n.echoTakes()) {
			n.shunnedUntil = g.now + shunFor
			g.probe(n)
		}
	}
	if m.Reach > 0 && g.now >= g.liveness.lastAlarm+alarmEvery {
		g.raiseAlarm()
		g.spreadAlarm(min(m.Reach, maxReach)-1, 2*g.timing.timeout(0)) // it rides on the probes
	}
}

// distrustHint shuns a pointer that failed its challenge, and asks those who may hold it to check.
func (g *Gateway) distrustHint(pointer wire.Pointer) {
	entries := g.hints.withID(pointer.ID)
	for i := range entries {
		if g.hints.pointer(entries[i]) == pointer {
			entries[i].shunnedAt = tickOf(g.now)
		}
	}
	told := false
	for _, n := range g.neighbors {
		if !n.mutual || slices.ContainsFunc(entries, func(h hint) bool { return h.holder == n.slot && g.hints.pointer(h) == pointer }) {
			n.tellAt, told = min(n.tellAt, g.now), true
		}
	}
	if told && len(g.liveness.disproved) < maxSuspects && !slices.Contains(g.liveness.disproved, pointer.ID) {
		g.liveness.disproved = append(g.liveness.disproved, pointer.ID)
		g.liveness.disprovedUntil = g.now + g.timing.timeout(0)
	}
	g.leads.rescanAt = g.now
	g.repairSoon()
}
