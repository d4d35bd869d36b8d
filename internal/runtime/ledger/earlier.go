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
)

// This file reads what only earlier releases wrote.

// Release 0.5.0 stored ranks as ranges, which it alone knew to be none. The end of rankRange's watching is half the highest rank.
var (
	rankRange    = skipplus.Range{From: skipplus.MaxID - 2, To: skipplus.MaxID - 1}
	carriedRange = skipplus.Range{From: skipplus.MaxID - 4, To: skipplus.MaxID - 3}
)

// readRanks reports whether a range is one of those. A true one was not watched in 1970.
func (r *loader) readRanks(ids skipplus.Range, s span) bool {
	if ids != rankRange && ids != carriedRange || s.until >= 1<<31 {
		return false
	}
	if ids == rankRange {
		r.topRank = 2 * uint64(s.until)
	}
	return true
}

// Releases 0.3.0 and 0.4.0 did not number their decisions, and kept no trace of a retirement that had ended.
// So the file that an upgrade finds is their last word, on who is not retired too. Any other is a backup, which cannot retire those again.
// These versions come after all the ranks that the file has carried along, and before all that is decided from now on.
const (
	retiredInABackup = 3
	darkAtUpgrade    = 4
	retiredAtUpgrade = 5

	// latestRank keeps a wrong clock from reaching the versions of this release.
	latestRank = 0xe000_0000
)

// lastRank returns the file's last date as release 0.5.0 would rank it, or zero if that is in the future.
func (r *loader) lastRank(present clock) uint64 {
	date := cmp.Or(r.written, &present).unixMilli(r.ledger.latest())
	if date > present.unixMilli(r.now) {
		return 0
	}
	return uint64(min(max(date/msPerSecond, 0), latestRank)) &^ 1
}

// numberDecisions gives versions to those that have none. known is the register.
func (r *loader) numberDecisions(source Source, sound bool, known register.Table, present clock) {
	unnumbered, lastRank := sound && r.ledger.network == 0, r.lastRank(present)
	lastWord := unnumbered && (!source.Restored || r.topRank != 0)
	cleared := sync.OnceValue(func() (table register.Table) {
		if source.Cleared != nil {
			table = source.Cleared()
		}
		return table
	})
	for _, m := range r.ledger.members {
		switch standing := known.Get(m.ID).Version; {
		case m.version != 0 && r.topRank != 0:
			r.ranked = append(r.ranked, m)
		case m.version != 0:
		case m.phase == retired && lastWord:
			m.version = max(r.topRank, lastRank) + retiredAtUpgrade
		case m.phase == retired && cleared().Get(m.ID).Version != 0:
			m.phase, m.retiredAt = dark, 0
		case m.phase == retired:
			m.version = retiredInABackup
		case m.run == 0: // A record that never saw it run may have begun after its retirement.
		case lastWord && m.living():
			r.cleared = append(r.cleared, m.ID)
		case lastWord:
			m.version = r.topRank + darkAtUpgrade
		case unnumbered && register.IsRetired(standing) && standing < lastRank:
			// The upgrade may have been made on an older backup. Dates are believed where that can only list a gateway as dark.
			m.version = standing + 1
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
	run, known := register.RunOf(e)
	return known && m.run != 0 && m.run != run && l.clock.unixMilli(m.heardAt()) > register.DateOf(e)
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
