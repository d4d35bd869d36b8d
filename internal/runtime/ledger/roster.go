package ledger

import (
	"cmp"
	"iter"
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/register"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// joinShowsWithin is how soon after a roster has a new gateway lookups stop denying it, on the worst links. Any longer, and a first list would miss the command's usual timeout.
const joinShowsWithin = 8 * time.Second

// Roster yields, in order, the ids of a range that the fleet expects.
type Roster func(skipplus.Range) iter.Seq[skipplus.ID]

// newcomer is an id that the roster has learned since its range was searched, and that no watch has seen.
type newcomer struct {
	id skipplus.ID
	// dueAt is when it counts as dark. From askAt on, unless that is zero, a lookup's denial is enough.
	dueAt, askAt instant
}

// notedRoster is the roster as it was at a tick.
type notedRoster struct {
	roster Roster
	at     instant
}

// NoteRoster takes in the roster at the end of each tick, or nil while that is not trusted.
// The newest that is NoticeWithin old is kept, and those after it, until the ticks have a break.
func (l *Ledger) NoteRoster(roster Roster, t time.Time) {
	l.mu.Lock()
	defer l.mu.Unlock()
	now := instantOf(t)
	if now.since(l.rosterTickAt) >= minPause {
		l.rosters = nil
	}
	if l.rosterTickAt = now; roster != nil {
		l.rosters = append(l.rosters, notedRoster{roster, now})
	}
	for len(l.rosters) > 1 && now.since(l.rosters[1].at) >= NoticeWithin {
		l.rosters = slices.Delete(l.rosters, 0, 1)
	}
}

// Search compares a complete list with a trusted roster, once after each break in the list.
// Those that no watch has seen were dark before, unless the roster has only lately learned them: they may still be joining.
func (w *Watch) Search(roster Roster, t time.Time) {
	l, now := w.ledger, instantOf(t)
	l.mu.Lock()
	defer l.mu.Unlock()
	var due []skipplus.Range
	for _, r := range w.spanned {
		if s := l.spans[r]; w.synced && !s.searched {
			s.searched, due = true, append(due, r)
		}
	}
	earlier, knownAt := roster, l.rosterGrewAt
	if len(l.rosters) > 0 && now.since(l.rosterTickAt) < minPause {
		earlier, knownAt = l.rosters[0].roster, min(knownAt, l.rosters[0].at)
	}
	missing := l.unseen(earlier, unionOf(due), now)
	if now.since(knownAt) >= NoticeWithin || len(l.inventory) > 0 {
		l.expect(missing, now)
	}
	if len(l.unseen(roster, unionOf(due), now)) > 0 {
		l.await(roster, true, now)
	}
	for _, id := range missing {
		if i, found := l.searchNewcomers(id); found {
			n := &l.newcomers[i]
			n.dueAt, n.askAt = min(n.dueAt, knownAt.add(NoticeWithin)), knownAt.add(joinShowsWithin)
		}
	}
}

// Doubted returns the unseen ids that the watching began with, once a lookup can tell the dark from those that are still joining. A roster does not say which are new.
func (l *Ledger) Doubted(t time.Time) (ids []skipplus.ID) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, n := range l.newcomers {
		if n.askAt != 0 && n.askAt <= instantOf(t) {
			ids = append(ids, n.id)
		}
	}
	return ids
}

// NoteDenial takes in that a lookup has denied one of those. It counts at the next [Ledger.Await].
func (l *Ledger) NoteDenial(id skipplus.ID) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if i, found := l.searchNewcomers(id); found && l.newcomers[i].askAt != 0 {
		l.newcomers[i] = newcomer{id: id}
	}
}

// SetRosterGrown says when the roster last gained an id.
func (l *Ledger) SetRosterGrown(t time.Time) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.rosterGrewAt = instantOf(t)
}

// Await takes in a roster that has changed, or any while the ledger is [Ledger.Awaiting]. An id that no watch has seen may have
// just joined, or have come and gone beyond a cut. So its range counts as not searched until it is up, or has had its time and is dark.
func (l *Ledger) Await(roster Roster, trusted bool, t time.Time) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.await(roster, trusted, instantOf(t))
}

func (l *Ledger) await(roster Roster, trusted bool, now instant) {
	var waiting []newcomer
	var overdue []skipplus.ID
	for _, id := range l.unseen(roster, l.rangesWhere(func(s *span) bool { return s.searched }), now) {
		n := newcomer{id: id, dueAt: now.add(NoticeWithin)}
		if i, found := l.searchNewcomers(id); found {
			n = l.newcomers[i]
		}
		if trusted && now >= n.dueAt || register.IsRetired(l.register.Get(id).Version) {
			overdue = append(overdue, id)
		} else {
			waiting = append(waiting, n)
		}
	}
	l.newcomers = waiting
	l.expect(overdue, now)
}

// Awaiting reports whether any id of the roster is yet to be found up or dark.
func (l *Ledger) Awaiting() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return len(l.newcomers) > 0
}

func (l *Ledger) searchNewcomers(id skipplus.ID) (int, bool) {
	return slices.BinarySearchFunc(l.newcomers, id, func(n newcomer, id skipplus.ID) int { return cmp.Compare(n.id, id) })
}

func (l *Ledger) awaits(r skipplus.Range) bool {
	for i, _ := l.searchNewcomers(r.From); i < len(l.newcomers) && l.newcomers[i].id <= r.To; i++ {
		if _, seen := l.search(l.newcomers[i].id); !seen {
			return true
		}
	}
	return false
}

// unseen returns the ids of the roster that have no entry, as far as there is room for them.
func (l *Ledger) unseen(roster Roster, ranges rangeSet, now instant) (ids []skipplus.ID) {
	for _, r := range ranges {
		for id := range l.expected(roster, r) {
			if _, found := l.search(id); found {
				continue
			}
			if len(l.members)+len(ids) >= maxMembers {
				l.noteLoss(now)
				return ids
			}
			ids = append(ids, id)
		}
	}
	return ids
}

// expect enters unseen ids as dark.
func (l *Ledger) expect(ids []skipplus.ID, now instant) {
	for _, id := range ids {
		m := &member{Pointer: wire.Pointer{ID: id}, phase: dark, cause: silent, at: now}
		l.touch(m)
		l.members = append(l.members, m)
		decided := l.register.Get(id)
		switch {
		case register.IsRetired(decided.Version):
			// Its outage is over. The history restates it.
			m.phase, l.chronicle.astray = retired, true
		case decided.Version != 0:
			l.renameOutage(m, register.DateOf(decided))
			fallthrough
		default:
			l.enter(KindDown, m, now)
		}
		l.follow(m, decided, now)
	}
	if len(ids) > 0 {
		slices.SortFunc(l.members, byID)
	}
}
