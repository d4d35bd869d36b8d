package gateway

import (
	"math"
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// audit derives again all that can be derived, and pulls every timer back into
// its range. It is what lets repair start from any state, not only from any pointers.
func (g *Gateway) audit() {
	g.auditAt = g.now + g.jitter(auditEvery)
	g.bits = g.bitsOf(g.id)
	g.gate.audit(g.now)
	g.auditTimers()
	g.timing.quickest += (g.timing.smooth - g.timing.quickest) / 10
	g.auditHints()
	g.auditNeighbors()
	g.auditAddress()
	for _, l := range g.leads.entries {
		l.bits, l.dueAt = g.bitsOf(l.ID), min(l.dueAt, g.now+maxTryGap)
		l.challenge.audit(g.now)
	}
	if len(g.leads.entries) == 0 {
		g.leads.entries = nil
	}
	for _, side := range bothSides {
		if !g.liesOn(side, g.gaps.claims[side]) {
			g.setClaim(side, wire.Bound{})
		}
	}
	g.leads.changed, g.leads.rescanAt = true, g.now
	g.repairSoon()
}

func (g *Gateway) auditTimers() {
	l := &g.liveness
	for _, past := range []*Time{&l.lastAlarm, &l.echoAt} {
		*past = min(*past, g.now)
	}
	for _, soon := range []*Time{&l.alarmingUntil, &l.catchUpUntil, &l.distrustUntil, &l.floodedUntil, &l.excuseAt, &l.disprovedUntil, &g.twin.dueAt, &g.port.mayProtestAt} {
		*soon = min(*soon, g.now+minSilence)
	}
	for _, k := range slices.Concat(g.seeds, g.lost) {
		k.sentAt, k.lostAt, k.wait, k.stretch = min(k.sentAt, g.now), min(k.lostAt, g.now), max(k.wait, 0), min(k.stretch, 72)
	}
}

func (c *challenge) audit(now Time) {
	if c.nonce &^= tryMask; !c.open() {
		*c = challenge{}
	}
	c.firstAt, c.lastAt, c.deaf = min(c.firstAt, now), min(c.lastAt, now), max(c.deaf, 0)
}

// auditHints recomputes each view's digest from the hints themselves, so that damage shows at the next Sync.
func (g *Gateway) auditHints() {
	if !slices.IsSortedFunc(g.hints.entries, compareHints) {
		slices.SortStableFunc(g.hints.entries, compareHints)
	}
	type tally struct {
		held   bool
		digest uint32
	}
	var views []tally
	for _, n := range g.neighbors {
		views = append(views, make([]tally, max(int(n.slot)+1-len(views), 0))...)
		views[n.slot].held = true
	}
	g.hints.entries = slices.DeleteFunc(g.hints.entries, func(h hint) bool { return int(h.holder) >= len(views) || !views[h.holder].held })
	var bits skipplus.Bits
	var part uint32
	for i := range g.hints.entries {
		h := &g.hints.entries[i]
		newID := i == 0 || h.id != g.hints.entries[i-1].id
		if newID {
			bits = g.bitsOf(h.id)
		}
		if newID || h.address != g.hints.entries[i-1].address {
			part = fingerprint(g.hints.pointer(*h))
		}
		h.topBits = topBits(bits)
		if !h.shunned(tickOf(g.now)) {
			h.shunnedAt = 0
		}
		views[h.holder].digest += part
	}
	for _, n := range g.neighbors {
		if digest := views[n.slot].digest; n.viewDigest != digest {
			n.viewDigest, n.viewCurrent = digest, false
			g.raiseAlarm()
		}
	}
	if count := len(g.hints.entries); cap(g.hints.entries) > count*5/4+64 {
		g.hints.resize(count)
		g.hints.repack(false)
	}
}

func (g *Gateway) auditNeighbors() {
	for _, n := range g.neighbors {
		n.presumedDead = n.presumedDead && n.doubted
	}
	if v := g.view; v != nil && (v.partial || newView(v.pointers).digest != v.digest || !slices.Equal(v.pointers, g.neighbors.presumedLiving())) {
		g.view = nil
	}
	for _, n := range g.neighbors {
		n.bits = g.bitsOf(n.ID)
		n.challenge.audit(g.now)
		if !plausible(n.roundTrip) {
			n.roundTrip = 0
		}
		if n.slack < 0 || n.slack > math.MaxUint8*wire.SlackUnit {
			n.slack = 0
		}
		n.heardAt, n.floodedAt = min(n.heardAt, g.now), min(n.floodedAt, g.now)
		n.probeAt = min(n.probeAt, n.heardAt+2*sweepEvery)
		if !n.inOrder() || n.challenge.open() || n.told != g.view {
			n.probeAt = min(n.probeAt, g.now+max(adjacentEvery, g.timing.timeout(n.echoTakes())))
		}
	}
	for _, side := range bothSides {
		g.displace(side)
	}
}

// rederiveBits checks the bits of a neighbor that was stored without proof.
func (g *Gateway) rederiveBits(n *neighbor) {
	if n.bits != g.bitsOf(n.ID) {
		g.auditAt = g.now
	}
}
