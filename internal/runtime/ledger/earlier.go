package ledger

import (
	"bufio"
	"cmp"
	"io"
	"slices"
	"sync"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/register"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/runtime/earlier"
)

// This file passes what only earlier releases wrote to package earlier, and takes in what that makes of it.

// readRanks reports whether a range only stands for the ranks of release 0.5.0.
func (r *loader) readRanks(ids skipplus.Range, s span) bool {
	topRank, is := earlier.ReadRanks(ids, int64(s.until))
	r.topRank = cmp.Or(topRank, r.topRank)
	return is
}

// numberDecisions gives versions to those that have none. known is the register.
func (r *loader) numberDecisions(source Source, sound bool, known register.Table, present clock) {
	numbering := earlier.Numbering{
		Unnumbered: sound && r.ledger.network == 0, Restored: source.Restored, TopRank: r.topRank, Known: known,
		LastDate: cmp.Or(r.written, &present).unixMilli(r.ledger.latest()), Today: present.unixMilli(r.now),
		Cleared: sync.OnceValue(func() (table register.Table) {
			if source.Cleared != nil {
				table = source.Cleared()
			}
			return table
		}),
	}
	for _, m := range r.ledger.members {
		if m.version != 0 {
			if r.topRank != 0 {
				r.ranked = append(r.ranked, m)
			}
			continue
		}
		version, cleared := numbering.Number(earlier.Gateway{ID: m.ID, Retired: m.phase == retired, Living: m.living(), Run: m.run})
		m.version = version
		if cleared {
			r.cleared = append(r.cleared, m.ID)
		} else if version == 0 && m.phase == retired {
			m.phase, m.retiredAt = dark, 0
		}
	}
}

// inherit returns the entries for what release 0.5.0 has decided. Standing says that the agent has a standing picture.
func (r *loader) inherit(known register.Table, source Source, standing bool) []register.Entry {
	l := r.ledger
	file := earlier.Ranked{Shared: r.shared, LastDate: l.clock.unixMilli(l.latest())}
	file.WrittenBy = r.writtenBy(file.LastDate, source, standing)
	for _, m := range r.ranked {
		g := earlier.Gateway{ID: m.ID, Version: m.version, Retired: m.phase == retired, Run: m.run}
		g.RetiredAt, g.RanAt = l.clock.unixMilli(m.retiredAt), l.clock.unixMilli(l.ranAt(m))
		if m.phase == dark && m.witnessed {
			g.DiedAt = l.clock.unixMilli(m.at)
		}
		file.Gateways = append(file.Gateways, g)
	}
	entries, setAside := file.Import(known)
	for _, id := range setAside {
		l.setAside = append(l.setAside, SetAside{id, l.clock.time(l.within(skipplus.Only(id))[0].retiredAt)})
	}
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

// takeInherited follows the merging of their file.
func (l *Ledger) takeInherited(entries []register.Entry, now instant) {
	l.made = append(l.made, entries...)
	for _, e := range entries {
		if i, found := l.search(e.Key); found {
			l.follow(l.members[i], e, now)
		}
	}
}

// TakeCleared returns the gateways that an earlier release's last word has not retired, and that have no version to say so.
// They may be a whole fleet, and matter only to that release's backups, so they are for [Source.Cleared] and not for the register.
func (l *Ledger) TakeCleared() (ids []skipplus.ID) {
	l.mu.Lock()
	defer l.mu.Unlock()
	ids, l.cleared = l.cleared, nil
	return ids
}

// ranAfter reports whether a gateway has returned since another agent retired it under an earlier release. That agent may have stopped watching long before its upgrade.
// Only dates can show that, and they are believed only of another run.
func (l *Ledger) ranAfter(m *member, e register.Entry) bool {
	d := register.Read(e)
	imported := d.Kind == register.Retired && d.Form == register.Imported
	return imported && m.run != 0 && m.run != d.Run && l.clock.unixMilli(m.heardAt()) > d.Date
}

// restore brings back what a stay with release 0.3.0 has dropped. That keeps no gaps or dates of retirements, and takes the seals for damage.
func (r *loader) restore(content io.Reader, network uint32, sound bool) {
	before := loader{ledger: New(), now: r.now}
	if err := before.read(bufio.NewReader(content)); err != nil || !before.sealed || cmp.Or(before.ledger.network, network) != network {
		return
	}
	before.numberDecisions(Source{}, false, register.Table{}, r.ledger.clock)
	l, left := r.ledger, before.ledger.latest()
	// If it had noted anything before the loss, that was not at its first start.
	if sound && !slices.ContainsFunc(l.members, func(m *member) bool { return m.at > left && m.at < l.lostAt }) {
		l.lostAt = 0
	}
	cutAt := l.cutAt
	l.merge(before.ledger, r.now)
	l.cutAt = cutAt
}

// LoadRetirements follows [Ledger.Load]. It takes in a second copy of the retirements, as a crash of release 0.5.0 leaves. Damage to that is no loss.
func (l *Ledger) LoadRetirements(content io.Reader, t time.Time) {
	l.mu.Lock()
	defer l.mu.Unlock()
	r := loader{ledger: New(), now: instantOf(t), boot: l.clock.boot}
	_ = r.read(bufio.NewReader(content))
	r.setClock(l.clock)
	copied := r.ledger
	copied.lostAt, copied.cutAt = 0, 0
	copied.members = slices.DeleteFunc(copied.members, func(m *member) bool {
		i, found := l.search(m.ID)
		return m.version == 0 || found && l.members[i].version >= m.version
	})
	if copied.network == l.network && len(copied.members) > 0 {
		l.merge(copied, r.now)
		l.followLoad(r.now)
	}
}
