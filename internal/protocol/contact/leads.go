package contact

import (
	"iter"
	"net/netip"
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/pacer"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// standing says what a gateway owes to a lead. A lead keeps the highest that it was given.
type standing uint8

const (
	// rumor comes from the view of a neighbor that is gone, and is likely gone too.
	rumor standing = iota
	// caller is a stranger that sent a Sync. It keeps its own pointer and will call again.
	caller
	// passing is a caller that another gateway passed on.
	passing
	// hearsay comes from a neighbor's view or a referral.
	hearsay
	// held may be the only link to its gateway. It leaves only by proof, hand-off or into the lost set.
	held
)

// lead is a temporary pointer: one that is not in the stable set.
type lead struct {
	wire.Pointer
	bits     skipplus.Bits
	standing standing
	// direct: challenge it from here even if it is not wanted.
	direct bool
	// wanted: the stable set would take it. first: even if all prompt leads nearer than it prove true.
	wanted, first bool
	// alive: it has answered this gateway, or the one that handed it over.
	alive bool
	// relayed: it was passed on, unanswered, by a hub that it called.
	relayed bool
	// hub is the address of that hub, if it is known.
	hub netip.AddrPort
	// proved: it has echoed, but a neighbor has its id.
	proved bool

	challenge base.Challenge
	// dueAt is when to try again to prove it, or to hand it off.
	dueAt base.Time
	// handoff is the nonce of the hand-off in flight.
	handoff uint32

	owedReply bool
	echo      uint32
}

// overdue leads have missed an answer, and no longer keep others waiting.
func (l *lead) overdue() bool { return l.challenge.Tries > 1 }

// leadTable is sorted by id and address.
type leadTable struct {
	entries []*lead
	// retried is the last lead to get a second try, or a later one.
	retried wire.Pointer
	// passedAt is when a crowd of callers was last passed on.
	passedAt base.Time
	// changed asks for a new selection among the leads, and rescanAt for one among the hints.
	changed  bool
	rescanAt base.Time
	// blocked: the hints hold a wanted gateway that does not answer.
	// gapBlocked: it lies nearer than the adjacent neighbor, so the gap may not be empty.
	blocked, gapBlocked bool
	// outage is derived anew while there may be suspects.
	outage skipplus.Range
}

func (t *leadTable) search(pointer wire.Pointer) (int, bool) {
	return slices.BinarySearchFunc(t.entries, pointer, func(l *lead, p wire.Pointer) int { return base.ComparePointers(l.Pointer, p) })
}

func (t *leadTable) find(pointer wire.Pointer) *lead {
	if i, found := t.search(pointer); found {
		return t.entries[i]
	}
	return nil
}

func (t *leadTable) remove(pointer wire.Pointer) {
	if i, found := t.search(pointer); found {
		t.entries, t.changed = slices.Delete(t.entries, i, i+1), true
	}
}

func (t *leadTable) removeIf(done func(*lead) bool) { t.entries = slices.DeleteFunc(t.entries, done) }

// outward yields the leads on one side of an id, nearest first. Those with the id itself count as right.
func (t *leadTable) outward(id skipplus.ID, side base.Side) iter.Seq[*lead] {
	return func(yield func(*lead) bool) {
		i, _ := t.search(wire.Pointer{ID: id})
		for i += min(side.Step(), 0); i >= 0 && i < len(t.entries); i += side.Step() {
			if !yield(t.entries[i]) {
				return
			}
		}
	}
}

// Introduce adds pointers to be proved before use, and kept until then.
func (c *Contacts) Introduce(pointers []wire.Pointer) {
	for _, pointer := range pointers {
		c.addLead(pointer, held)
	}
}

// Recall adds the peers of an earlier run. Each is tried from here, so that the dead among them are not handed around.
func (c *Contacts) Recall(pointers []wire.Pointer) {
	for _, pointer := range pointers[:min(len(pointers), maxRemembered)] {
		if l := c.addLead(pointer, held); l != nil {
			l.direct = true
		}
	}
}

// Len returns the number of leads.
func (c *Contacts) Len() int { return len(c.leads.entries) }

// IsHub reports whether this gateway has far more leads than it can challenge.
func (c *Contacts) IsHub() bool { return len(c.leads.entries) > hubLeads }

// Blocked reports whether the hints hold a wanted gateway that does not answer.
func (c *Contacts) Blocked() bool { return c.leads.blocked }

// Unsettled reports whether a lead, or a silent hint inside a gap, may yet change the stable set.
func (c *Contacts) Unsettled() bool {
	return c.leads.gapBlocked || slices.ContainsFunc(c.leads.entries, c.promising)
}

// Distrust shuns a pointer that has failed to answer, and looks for another in its place.
func (c *Contacts) Distrust(pointer wire.Pointer) {
	c.detector.Disprove(pointer)
	c.leads.rescanAt = c.self.Now
}

// ForgetChallenges voids the challenges in flight, after a stall.
func (c *Contacts) ForgetChallenges() {
	for _, l := range c.leads.entries {
		l.challenge = base.Challenge{}
	}
}

// Audit derives again what can be derived, and asks for a new selection.
func (c *Contacts) Audit() {
	for _, l := range c.leads.entries {
		l.bits, l.dueAt = c.self.BitsOf(l.ID), min(l.dueAt, c.self.Now+pacer.MaxTryGap)
		l.challenge.Audit(c.self.Now)
	}
	if len(c.leads.entries) == 0 {
		c.leads.entries = nil
	}
	c.leads.changed, c.leads.rescanAt = true, c.self.Now
}

// addLead returns the lead for a pointer, or nil if it is a neighbor, is unusable or finds no room.
// The room above maxHeld is kept for challenges, so a table full of hand-offs still makes progress.
func (c *Contacts) addLead(pointer wire.Pointer, standing standing) *lead {
	limit := maxHeld
	if standing != held && standing != passing {
		limit += maxUnheld
	}
	full := len(c.leads.entries)+len(c.table.Neighbors) >= limit && c.leads.find(pointer) == nil
	if full || !base.Usable(pointer.Address) || c.table.Neighbors.At(pointer) != nil {
		return nil
	}
	return c.insertLead(pointer, standing)
}

func (c *Contacts) insertLead(pointer wire.Pointer, standing standing) *lead {
	i, found := c.leads.search(pointer)
	if !found {
		c.leads.entries = slices.Insert(c.leads.entries, i, &lead{Pointer: pointer, bits: c.self.BitsOf(pointer.ID), dueAt: c.self.Now})
		c.leads.changed = true
		c.self.RepairSoon()
	}
	l := c.leads.entries[i]
	l.standing = max(l.standing, standing)
	return l
}

// isNews reports whether a pointer, if true, would change the stable set or reveal a twin.
func (c *Contacts) isNews(pointer wire.Pointer, bits skipplus.Bits) bool {
	if pointer.ID == c.self.ID {
		return pointer.Address != c.port.Address()
	}
	return c.table.Rule().Wants(pointer.ID, bits) && c.table.Neighbors.At(pointer) == nil
}

// hearOf takes in pointers that nobody relies on this gateway to keep.
func (c *Contacts) hearOf(pointers []wire.Pointer, standing standing) {
	for _, pointer := range pointers {
		if c.isNews(pointer, c.self.BitsOf(pointer.ID)) && !c.table.IsShunned(pointer) {
			c.addLead(pointer, standing)
		}
	}
}

// Discredit stops the hearsay about a suspect from holding up the hold-down. Its challenge goes on.
func (c *Contacts) Discredit(id skipplus.ID) {
	for l := range c.leads.outward(id, base.Right) {
		if l.ID != id {
			break
		}
		if l.standing == hearsay && (l.overdue() || c.detector.InStorm()) {
			l.standing, c.leads.rescanAt, c.leads.changed = rumor, c.self.Now, true
		}
	}
}

// screenLeads challenges held leads that nobody has heard from, before they are handed off.
// Junk would otherwise travel to where its ids point, and pile up there. Only a
// hub has more than it can screen at once, and passes the rest on for others to.
func (c *Contacts) screenLeads() {
	room := maxScreened
	if len(c.leads.entries) > hubLeads {
		room /= 8
	}
	for _, l := range c.leads.entries {
		if l.direct {
			room--
		}
	}
	for _, l := range c.leads.entries {
		if room > 0 && l.standing == held && !l.alive && !l.direct && !l.wanted && l.dueAt <= c.self.Now {
			l.direct = true
			room--
		}
	}
}

// Remembered returns the few peers worth keeping on disk, in a stable order.
func (c *Contacts) Remembered() []wire.Pointer {
	peers := slices.Grow([]wire.Pointer(nil), len(c.table.Neighbors)+len(c.Knocks.lost))
	for _, n := range c.table.Neighbors[:min(len(c.table.Neighbors), maxRemembered-maxLost)] {
		peers = append(peers, n.Pointer)
	}
	for _, k := range c.Knocks.lost {
		peers = append(peers, k.Pointer)
	}
	for _, l := range c.leads.entries {
		if l.standing == held && len(peers) < maxRemembered {
			peers = append(peers, l.Pointer)
		}
	}
	return peers
}
