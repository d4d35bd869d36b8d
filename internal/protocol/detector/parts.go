package detector

import (
	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/pacer"
	"fernmoor.example/fernmoor/internal/protocol/session"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// parts are what the types of this package work with.
type parts struct {
	self  *base.Self
	port  *session.Port
	pacer *pacer.Pacer
	table *overlay.Table
}

// anyNeighbor returns a neighbor at random that passes the first of the tests that any passes, or nil.
func (p parts) anyNeighbor(tests ...func(*overlay.Neighbor) bool) (drawn *overlay.Neighbor) {
	for _, passes := range tests {
		passed := 0
		for _, n := range p.table.Neighbors {
			if !passes(n) {
				continue
			}
			if passed++; p.self.Random.IntN(passed) == 0 {
				drawn = n
			}
		}
		if drawn != nil {
			break
		}
	}
	return drawn
}

// tell has a Sync go by a time to each neighbor that passes a test.
func (p parts) tell(by base.Time, passes func(*overlay.Neighbor) bool) {
	for _, n := range p.table.Neighbors {
		if passes(n) {
			n.TellAt = min(n.TellAt, by)
		}
	}
	p.self.RepairBy(by)
}

// TellAll sends a Sync to the neighbors that pass a test and have room for it, unless this gateway is short of room itself.
func (p parts) TellAll(passes func(*overlay.Neighbor) bool) {
	if p.health() < overwhelmed {
		p.tell(p.self.Now+base.DefaultRound, func(n *overlay.Neighbor) bool { return p.hasRoom(n) && passes(n) })
	}
}

// probeAll is TellAll for word that a denial rests on. Unlike a plain Sync, a probe is repeated until it is answered.
func (p parts) probeAll(passes func(*overlay.Neighbor) bool) {
	if p.health() >= queued || p.Strained() {
		p.TellAll(passes) // it has no room for the echoes
		return
	}
	for _, n := range p.table.Neighbors {
		if passes(n) && p.hasRoom(n) {
			p.ProbeNow(n)
		}
	}
}

// hasRoom reports whether a neighbor can be sent news that it could do without.
func (p parts) hasRoom(n *overlay.Neighbor) bool {
	fragile, _ := n.Jam()
	return !fragile && !n.Lagging() && !p.table.Spares(n.ID)
}

// Probe challenges a neighbor now, unless that is under way. One that is slow to answer and has just been heard is spared a while.
func (p parts) Probe(n *overlay.Neighbor) {
	if !n.Probing() {
		n.ProbeBy(max(p.self.Now, min(n.HeardAt(), p.self.Now)+rest(n)))
		p.self.RepairSoon()
	}
}

// ProbeNow is Probe for what cannot wait, however slow the neighbor.
func (p parts) ProbeNow(n *overlay.Neighbor) {
	if !n.Probing() {
		n.ProbeBy(p.self.Now)
		p.self.RepairSoon()
	}
}

// rest is the least time between probes of a neighbor. If all its neighbors kept to its slack, it could do nothing but echo.
func rest(n *overlay.Neighbor) base.Time {
	switch {
	case n.Slack() >= slowLink:
		return 2 * n.Slack()
	case n.Lagging() && n.Overrun():
		return max(base.AdjacentEvery, restedLags*min(n.Shortage().Lag, base.MaxLag))
	case n.Lagging():
		return base.AdjacentEvery
	}
	return 0
}

// adjacentEvery is the time between the routine probes of an adjacent neighbor.
func adjacentEvery(n *overlay.Neighbor) base.Time {
	if n.Lagging() {
		return max(rest(n), n.Slack())
	}
	return max(base.AdjacentEvery, n.Slack())
}

// prompt reports whether a neighbor answers as soon as most do.
func (p parts) prompt(n *overlay.Neighbor) bool {
	return n.EchoTakes() <= p.pacer.Timeout(0) && !n.Lagging()
}

// note adds an id to a list, and reports false if it was added within a period, or too many others were.
func (p parts) note(list *base.Notices, id skipplus.ID, period base.Time) bool {
	list.Keep(p.self.Now-period, p.self.Now)
	return list.Add(id, p.self.Now, maxSuspects)
}
