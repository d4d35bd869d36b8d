package ledger

import (
	"cmp"
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/register"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// Under release 0.5.0 each agent decided alone. Its ranks order only its own decisions, so each enters the register with a date.
// A retirement has one. An undoing gets the latest that the file allows, so that a doubt hides no outage.

// inherit returns the entries for what release 0.5.0 has decided, less those that the register has or overrules. They may have higher versions than their members.
// Standing says that the agent has a standing picture.
func (r *loader) inherit(known register.Table, source Source, standing bool) (entries []register.Entry) {
	l := r.ledger
	// The highest rank comes first, since all that rank below a retirement were made by its date.
	slices.SortFunc(r.ranked, func(a, b *member) int { return cmp.Compare(b.version, a.version) })
	noted := l.clock.unixMilli(l.latest())
	madeBy := r.writtenBy(noted, source, standing)
	shared, _ := register.Table{}.With(slices.Values(r.shared))
	for _, m := range r.ranked {
		held, date := known.Get(m.ID), l.clock.unixMilli(m.retiredAt)
		// A file that lacks what its folder's register has is a backup, or has come of one.
		fromBackup := m.version <= held.Version
		switch {
		case shared.Get(m.ID).Version == m.version:
			continue
		case m.phase == retired:
			madeBy = min(madeBy, cmp.Or(date, madeBy))
		case fromBackup:
			date = l.undoneBy(m, min(madeBy, noted))
		default:
			date = l.undoneBy(m, madeBy)
		}
		switch e := register.Inherited(m.ID, m.version, date, m.run); {
		case !fromBackup:
			entries = append(entries, register.Following(held, e)) // This folder had that one before its rollback.
		case e.Version == held.Version || register.Settled(held, e) == held:
		case m.phase != retired:
			entries = append(entries, register.Settled(held, e))
		case !register.IsRetired(held.Version):
			// A step of the clock makes a backup's retirement seem later than its own undoing.
			l.setAside = append(l.setAside, SetAside{m.ID, l.clock.time(m.retiredAt)})
		}
	}
	slices.SortFunc(entries, func(a, b register.Entry) int { return cmp.Compare(a.Key, b.Key) })
	return entries
}

// writtenBy returns a date that no undoing in the file is later than. One adds no date, so that is the file's own time.
// Where copying has changed that, the last date that is noted serves, if a watch has kept that up.
func (r *loader) writtenBy(noted int64, source Source, standing bool) int64 {
	watched := standing || len(r.ledger.rangesWhere(func(s *span) bool { return s.keptUntil != 0 })) > 0
	modified := max(noted, min(source.Modified.UnixMilli(), r.ledger.clock.unixMilli(r.now)))
	switch {
	case !watched || r.ledger.cutAt != 0, !source.Begun.IsZero() && source.Begun.UnixMilli() <= noted:
		return modified
	case source.Crashed:
		return min(modified, noted+maxRangePause.Milliseconds())
	}
	return noted
}

// undoneBy returns the date of an undoing that was made by a given one. Its rank is no earlier than the retirement that it ended,
// so a run after that has ended it at the latest. And a run outlasts every retirement before it.
func (l *Ledger) undoneBy(m *member, madeBy int64) int64 {
	ran := l.clock.unixMilli(l.ranAt(m))
	if ranked := register.RankDate(m.version); ranked == 0 || ran < ranked {
		return max(madeBy, ran, ranked)
	}
	if m.phase == dark && m.witnessed {
		return l.clock.unixMilli(m.at)
	}
	return ran
}

// takeInherited follows the merging of their file.
func (l *Ledger) takeInherited(entries []register.Entry, now instant) {
	l.made = append(l.made, entries...)
	for _, e := range entries {
		if i, found := l.search(e.Key); found {
			l.follow(l.members[i], e, now)
		}
	}
}

// SetAside is a retirement that has yielded to an undoing, which may or may not be the later.
type SetAside struct {
	ID        skipplus.ID
	RetiredAt time.Time
}

// noteSetAside comes before a member takes an entry.
func (l *Ledger) noteSetAside(m *member, e register.Entry) {
	held := l.register.Get(m.ID)
	undated := register.IsInherited(e) || e.Note == "" && (register.IsInherited(held) || register.RankDate(m.version) != 0)
	doubted := undated || register.IsUnordered(e)
	if doubted && m.phase == retired && !register.IsRetired(e.Version) {
		l.setAside = append(l.setAside, SetAside{m.ID, l.clock.time(m.retiredAt)})
	}
}

// TakeSetAside returns those since the last call.
func (l *Ledger) TakeSetAside() (retirements []SetAside) {
	l.mu.Lock()
	defer l.mu.Unlock()
	retirements, l.setAside = l.setAside, nil
	return retirements
}
