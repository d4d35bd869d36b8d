package gateway

import (
	"cmp"
	"iter"
	"net/netip"
	"slices"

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

	challenge challenge
	// dueAt is when to try again to prove it, or to hand it off.
	dueAt Time
	// handoff is the nonce of the hand-off in flight.
	handoff uint32

	owedReply bool
	echo      uint32
}

// overdue leads have missed an answer, and no longer keep others waiting.
func (l *lead) overdue() bool { return l.challenge.tries > 1 }

// leadTable is sorted by id and address.
type leadTable struct {
	entries []*lead
	// retried is the last lead to get a second try, or a later one.
	retried wire.Pointer
	// passedAt is when a crowd of callers was last passed on.
	passedAt Time
	// changed asks for a new selection among the leads, and rescanAt for one among the hints.
	changed  bool
	rescanAt Time
	// blocked: the hints hold a wanted gateway that does not answer.
	// gapBlocked: it lies nearer than the adjacent neighbor, so the gap may not be empty.
	blocked, gapBlocked bool
}

func comparePointers(a, b wire.Pointer) int {
	if a.ID != b.ID {
		return cmp.Compare(a.ID, b.ID)
	}
	return a.Address.Compare(b.Address)
}

func (t *leadTable) search(pointer wire.Pointer) (int, bool) {
	return slices.BinarySearchFunc(t.entries, pointer, func(l *lead, p wire.Pointer) int { return comparePointers(l.Pointer, p) })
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
func (t *leadTable) outward(id skipplus.ID, side side) iter.Seq[*lead] {
	return func(yield func(*lead) bool) {
		i, _ := t.search(wire.Pointer{ID: id})
		for i += min(side.step(), 0); i >= 0 && i < len(t.entries); i += side.step() {
			if !yield(t.entries[i]) {
				return
			}
		}
	}
}

// Introduce adds pointers to be proved before use, and kept until then.
func (g *Gateway) Introduce(now Time, pointers []wire.Pointer) {
	g.setClock(now)
	for _, pointer := range pointers {
		g.addLead(pointer, held)
	}
}

// addLead returns the lead for a pointer, or nil if it is a neighbor, is unusable or finds no room.
// The room above maxHeld is kept for challenges, so a table full of hand-offs still makes progress.
func (g *Gateway) addLead(pointer wire.Pointer, standing standing) *lead {
	limit := maxHeld
	if standing != held && standing != passing {
		limit += maxUnheld
	}
	full := len(g.leads.entries)+len(g.neighbors) >= limit && g.leads.find(pointer) == nil
	if full || !usable(pointer.Address) || g.neighbors.at(pointer) != nil {
		return nil
	}
	return g.insertLead(pointer, standing)
}

func (g *Gateway) insertLead(pointer wire.Pointer, standing standing) *lead {
	i, found := g.leads.search(pointer)
	if !found {
		g.leads.entries = slices.Insert(g.leads.entries, i, &lead{Pointer: pointer, bits: g.bitsOf(pointer.ID), dueAt: g.now})
		g.leads.changed = true
		g.repairSoon()
	}
	l := g.leads.entries[i]
	l.standing = max(l.standing, standing)
	return l
}

// isNews reports whether a pointer, if true, would change the stable set or reveal a twin.
func (g *Gateway) isNews(pointer wire.Pointer, bits skipplus.Bits) bool {
	if pointer.ID == g.id {
		return pointer.Address != g.address.current
	}
	return g.wants(pointer.ID, bits) && g.neighbors.at(pointer) == nil
}

// hearOf takes in pointers that nobody relies on this gateway to keep.
func (g *Gateway) hearOf(pointers []wire.Pointer, standing standing) {
	for _, pointer := range pointers {
		if g.isNews(pointer, g.bitsOf(pointer.ID)) && !g.isShunned(pointer) {
			g.addLead(pointer, standing)
		}
	}
}

// discredit stops the hearsay about a suspect from holding up the hold-down. Its challenge goes on.
func (g *Gateway) discredit(id skipplus.ID) {
	for l := range g.leads.outward(id, right) {
		if l.ID != id {
			break
		}
		if l.standing == hearsay && (l.overdue() || g.inStorm()) {
			l.standing, g.leads.rescanAt, g.leads.changed = rumor, g.now, true
		}
	}
}

func (g *Gateway) isShunned(pointer wire.Pointer) bool {
	now := tickOf(g.now)
	return slices.ContainsFunc(g.hints.withID(pointer.ID), func(h hint) bool { return h.shunned(now) && g.hints.pointer(h) == pointer })
}

// screenLeads challenges held leads that nobody has heard from, before they are handed off.
// Junk would otherwise travel to where its ids point, and pile up there. Only a
// hub has more than it can screen at once, and passes the rest on for others to.
func (g *Gateway) screenLeads() {
	room := maxScreened
	if len(g.leads.entries) > hubLeads {
		room /= 8
	}
	for _, l := range g.leads.entries {
		if l.direct {
			room--
		}
	}
	for _, l := range g.leads.entries {
		if room > 0 && l.standing == held && !l.alive && !l.direct && !l.wanted && l.dueAt <= g.now {
			l.direct = true
			room--
		}
	}
}
