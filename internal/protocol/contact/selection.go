package contact

import (
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// Review gives up the silent, takes what the hints offer, and marks whom to challenge.
func (c *Contacts) Review() {
	c.selectAllLeads()
	c.screenLeads()
}

func (c *Contacts) selectAllLeads() {
	c.dropSilentLeads()
	if c.leads.rescanAt <= c.self.Now {
		c.leads.rescanAt, c.leads.blocked, c.leads.gapBlocked = base.Never, false, false
		for _, side := range base.BothSides {
			c.scanHints(side)
		}
	}
	c.self.RepairBy(c.leads.rescanAt)
	if !c.leads.changed {
		return
	}
	c.leads.changed = false
	for _, side := range base.BothSides {
		c.selectLeads(side)
	}
	c.leads.removeIf(func(l *lead) bool {
		spent := l.standing == rumor && !l.first && !l.challenge.Open() || !l.wanted && l.standing != held && l.standing != passing
		return spent && !l.owedReply && !l.direct
	})
}

// scanHints makes leads of the hints that the rule picks.
func (c *Contacts) scanHints(side base.Side) {
	// One late receipt shuns a hint, which is too little to keep a wanted gateway out for long.
	soon, unheard := overlay.TickOf(c.self.Now+base.ShunFor*3/4), c.unheardHolders()
	c.table.Rule().Picks(side, func(h *overlay.Hint) bool {
		switch {
		case slices.Contains(unheard, h.Holder):
			c.leads.rescanAt = min(c.leads.rescanAt, c.self.Now+c.pacer.Timeout(0))
			return false
		case h.Shunned(soon):
			adjacent := c.table.Adjacent(side)
			c.leads.gapBlocked = c.leads.gapBlocked || adjacent == nil || skipplus.Between(c.self.ID, h.ID, adjacent.ID)
			c.leads.blocked, c.leads.rescanAt = true, min(c.leads.rescanAt, c.self.Now+base.ShunFor/8)
			return false
		}
		l := c.addLead(c.table.Hints.Pointer(*h), hearsay)
		return l != nil && !l.overdue()
	})
}

// unheardHolders returns the slots of the neighbors that have yet to answer in a storm. The views of the dead are full of the dead.
func (c *Contacts) unheardHolders() (slots []uint16) {
	for _, n := range c.table.Neighbors {
		if c.detector.Unheard(n) {
			slots = append(slots, n.Slot)
		}
	}
	return slots
}

// selectLeads marks the leads on one side. Runners-up wait for the leads that
// would displace them, but once one of those is overdue all are tried at once.
func (c *Contacts) selectLeads(side base.Side) {
	proved, hoped := c.table.Rule().Selector(side), c.table.Rule().Selector(side)
	impatient := false
	for l := range c.leads.outward(c.self.ID, side) {
		if l.ID == c.self.ID {
			l.wanted, l.first = true, true
			continue
		}
		known := proved.MoveTo(l.ID) != nil
		hoped.MoveTo(l.ID)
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
