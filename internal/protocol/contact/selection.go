package contact

import (
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// Review gives up the silent, takes what the hints offer, and decides whom to challenge.
func (c *Contacts) Review() {
	c.giveUpSilent()
	c.reviewPatience()
	if c.rescanAt <= c.self.Now {
		c.rescanAt, c.blocked, c.gapBlocked = base.Never, false, false
		for _, side := range base.BothSides {
			c.scanHints(side)
		}
	}
	c.self.RepairBy(c.rescanAt)
	if c.candidates.changed {
		c.candidates.changed = false
		for _, side := range base.BothSides {
			c.choose(side)
		}
		c.candidates.dropIf((*candidate).spent)
	}
	c.screen()
}

// reconsider has the rule applied afresh, to the hints and to the candidates.
func (c *Contacts) reconsider() { c.candidates.changed, c.rescanAt = true, c.self.Now }

func (c *Contacts) rescanBy(at base.Time) { c.rescanAt = min(c.rescanAt, at) }

// spent reports whether nothing more is owed to a candidate. A rumor is not worth waiting with.
func (c *candidate) spent() bool {
	return !c.owed && (c.leaving() && c.duty < held && c.duty != passing || c.state == runnerUp && c.duty == rumor && !c.challenge.Open())
}

// scanHints makes candidates of the hints that the rule picks. Those that are likely dead are put off.
func (c *Contacts) scanHints(side base.Side) {
	// One late receipt shuns a hint, which is too little to keep a wanted gateway out for long.
	soon, unheard := overlay.TickOf(c.self.Now+base.ShunFor*3/4), c.unheardHolders()
	c.table.Rule().Picks(side, func(h *overlay.Hint) bool {
		switch {
		case slices.Contains(unheard, h.Holder):
			c.rescanBy(c.self.Now + c.pacer.Timeout(0))
			return false
		case h.Shunned(soon):
			adjacent := c.table.Adjacent(side)
			c.blocked = true
			c.gapBlocked = c.gapBlocked || adjacent == nil || skipplus.Between(c.self.ID, h.ID, adjacent.ID)
			c.rescanBy(c.self.Now + base.ShunFor/8)
			return false
		}
		k := glut{c}.admit(c.table.Hints.Pointer(*h), hearsay)
		return k != nil && c.countsOn(k)
	})
}

// unheardHolders returns the slots of the neighbors that have yet to answer in a storm. The views of the dead are full of the dead.
func (c *Contacts) unheardHolders() (slots []uint16) {
	for _, n := range c.table.Neighbors {
		if c.detector.Alarm.Unheard(n) {
			slots = append(slots, n.Slot)
		}
	}
	return slots
}

// choose sorts the candidates on one side. Runners-up wait for those that
// would displace them, but once one of those is overdue all are tried at once.
func (c *Contacts) choose(side base.Side) {
	proved, hoped := c.table.Rule().Selector(side), c.table.Rule().Selector(side)
	impatient := false
	for k := range c.candidates.outward(c.self.ID, side) {
		if k.ID == c.self.ID {
			k.on(wantedNow) // it may be a twin
			continue
		}
		known := proved.MoveTo(k.ID) != nil
		hoped.MoveTo(k.ID)
		switch {
		case !proved.Wants(k.bits):
			k.on(unwanted)
			continue
		case hoped.Wants(k.bits) || impatient && k.duty != rumor:
			k.on(wantedNow)
			if c.countsOn(k) && !known && k.duty != rumor {
				hoped.Pass(k.bits)
			}
		default:
			k.on(wantedLater)
		}
		impatient = impatient || !c.countsOn(k)
	}
}

// screen challenges held candidates that nobody has heard from, before they are handed off.
// Junk would otherwise travel to where its ids point, and pile up there. A hub, or
// one with a small budget, has more than it can screen at once, and passes the rest on for others to.
func (c *Contacts) screen() {
	room := min(maxScreened, int(screenWithin*base.Time(c.self.Budget)/c.self.Round))
	if c.IsHub() {
		room /= 8
	}
	for _, k := range c.candidates.active {
		if k.state == screened {
			room--
		}
	}
	for _, k := range c.candidates.active {
		if room > 0 && k.duty == held && !k.alive && k.leaving() && k.dueAt <= c.self.Now {
			k.on(unvouched)
			room--
		}
	}
}
