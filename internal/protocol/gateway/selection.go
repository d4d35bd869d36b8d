package gateway

import (
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// selector answers, for ids shown to it outward from the gateway, whether the stable set would take them.
type selector struct {
	skipplus.Walk
	neighbors neighborSet
	self      skipplus.ID
	next      int
	side      side
}

func (g *Gateway) selector(side side) selector {
	return selector{Walk: skipplus.NewWalk(g.bits), neighbors: g.neighbors, self: g.id, next: g.neighbors.beside(g.id, side), side: side}
}

// moveTo passes every neighbor nearer than id, and returns the neighbor with that id, if any.
func (s *selector) moveTo(id skipplus.ID) *neighbor {
	for ; s.next >= 0 && s.next < len(s.neighbors); s.next += s.side.step() {
		n := s.neighbors[s.next]
		if n.ID == id {
			return n
		}
		if !skipplus.Between(s.self, n.ID, id) {
			break
		}
		n.selectedBy(&s.Walk)
	}
	return nil
}

// wants reports whether the stable set would take a gateway, or has it.
func (g *Gateway) wants(id skipplus.ID, bits skipplus.Bits) bool {
	walk := skipplus.NewWalk(g.bits)
	for n := range g.neighbors.outward(g.id, sideOf(g.id, id)) {
		if !skipplus.Between(g.id, n.ID, id) {
			break
		}
		// The nearest few neighbors rule out most gateways.
		if n.selectedBy(&walk); !walk.Wants(bits) {
			return false
		}
	}
	return true
}

// reviewLeads gives up the silent, takes what the hints offer, and marks whom to challenge.
func (g *Gateway) reviewLeads() {
	g.dropSilentLeads()
	if g.leads.rescanAt <= g.now {
		g.leads.rescanAt, g.leads.blocked, g.leads.gapBlocked = never, false, false
		for _, side := range bothSides {
			g.scanHints(side)
		}
	}
	g.repairBy(g.leads.rescanAt)
	if !g.leads.changed {
		return
	}
	g.leads.changed = false
	for _, side := range bothSides {
		g.selectLeads(side)
	}
	g.leads.removeIf(func(l *lead) bool {
		spent := l.standing == rumor && !l.first && !l.challenge.open() || !l.wanted && l.standing != held && l.standing != passing
		return spent && !l.owedReply && !l.direct
	})
}

// scanHints makes leads of the hints that SKIP+ selects from the neighbors and their views together.
// That does the work of the published rule that introduces all neighbors to each other.
func (g *Gateway) scanHints(side side) {
	// One late receipt shuns a hint, which is too little to keep a wanted gateway out for long.
	s, soon := g.selector(side), tickOf(g.now+shunFor*3/4)
	passed, unheard := g.id, g.unheardHolders()
	for i := g.hints.beside(g.id, side); g.hints.has(i); i += side.step() {
		h := &g.hints.entries[i]
		if len(unheard) > 0 && slices.Contains(unheard, h.holder) {
			continue
		}
		n := s.moveTo(h.id)
		bits := g.hintBits(h)
		if h.id != passed && !s.Wants(bits) || n != nil && n.Address == g.hints.pointer(*h).Address {
			continue
		}
		if h.shunned(soon) {
			adjacent := g.adjacent(side)
			g.leads.gapBlocked = g.leads.gapBlocked || adjacent == nil || skipplus.Between(g.id, h.id, adjacent.ID)
			g.leads.blocked, g.leads.rescanAt = true, min(g.leads.rescanAt, g.now+shunFor/8)
			continue
		}
		if l := g.addLead(g.hints.pointer(*h), hearsay); l != nil && !l.overdue() && n == nil {
			s.Pass(bits)
			passed = h.id
		}
	}
}

// unheardHolders returns the slots of the neighbors that have yet to answer in a storm. The views of the dead are full of the dead.
func (g *Gateway) unheardHolders() (slots []uint16) {
	if !g.inStorm() {
		return nil
	}
	for _, n := range g.neighbors {
		if g.unheard(n) {
			slots = append(slots, n.slot)
			g.leads.rescanAt = min(g.leads.rescanAt, g.now+g.timing.timeout(0))
		}
	}
	return slots
}

// selectLeads marks the leads on one side. Runners-up wait for the leads that
// would displace them, but once one of those is overdue all are tried at once.
func (g *Gateway) selectLeads(side side) {
	proved, hoped := g.selector(side), g.selector(side)
	impatient := false
	for l := range g.leads.outward(g.id, side) {
		if l.ID == g.id {
			l.wanted, l.first = true, true
			continue
		}
		known := proved.moveTo(l.ID) != nil
		hoped.moveTo(l.ID)
		l.wanted = proved.Wants(l.bits)
		l.first = l.wanted && (hoped.Wants(l.bits) || impatient && l.standing != rumor)
		switch {
		case l.wanted && l.overdue():
			impatient = true
		case l.first && !known && l.standing != rumor:
			hoped.Pass(l.bits)
		}
	}
}
