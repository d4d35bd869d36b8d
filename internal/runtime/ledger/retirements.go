package ledger

import (
	"bufio"
	"io"
	"slices"
	"time"
)

// A backup that is copied over the file takes every later retirement with it, and only the running process could bring those back.
// So they are stored twice. The second copy has the file's format, and only the gateways that are retired or have been.

// SaveRetirements is [Ledger.Save] for the second copy. It writes none while there has been no retirement.
func (l *Ledger) SaveRetirements(disk Disk) error {
	l.mu.Lock()
	f := &l.retirements
	if !f.due || f.records == 0 && !slices.ContainsFunc(l.members, (*member).everRetired) {
		f.due = false
		l.mu.Unlock()
		return nil
	}
	s := l.newSave(f, !f.extendable || l.outgrown(f), (*member).everRetired)
	l.mu.Unlock()
	return s.run(disk)
}

// RewriteRetirements is [Ledger.Rewrite] for the second copy.
func (l *Ledger) RewriteRetirements() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.retirements.renew()
}

// followRewrite has the second copy replaced after the file, since the cause may be a merge or a step of the clock.
func (l *Ledger) followRewrite(f *file) {
	if f == &l.file {
		l.retirements.renew()
	}
}

// LoadRetirements follows [Ledger.Load], and takes from a second copy what that file has lost. Damage to a copy is no loss.
func (l *Ledger) LoadRetirements(content io.Reader, t time.Time) {
	l.mu.Lock()
	present, now := l.clock, instantOf(t)
	l.mu.Unlock()
	r := loader{ledger: New(), now: now, boot: present.boot}
	_ = r.read(bufio.NewReader(content))
	r.setClock(present)
	copied := r.ledger
	copied.lostAt, copied.cutAt = 0, 0

	l.mu.Lock()
	defer l.mu.Unlock()
	if copied.network != l.network {
		return
	}
	l.storedRank, l.carriedRank = max(l.storedRank, r.topRank), max(l.carriedRank, copied.carriedRank)
	if l.stay != (stay{}) {
		l.yieldDecisions(copied, l.stay)
		l.recall(copied)
	}
	copied.members = slices.DeleteFunc(copied.members, func(m *member) bool {
		i, found := l.search(m.ID)
		if found && l.rank(l.members[i]) > copied.rank(m) {
			return true
		}
		agrees := found && (m.phase == retired) == (l.members[i].phase == retired)
		// Both may be retired, or not, and yet the file lack a later retirement, which another backup could have.
		if agrees && rankAt(copied.rank(m)) > l.rank(l.members[i]) {
			l.adoptRank(l.members[i], m.retiredAt, copied.rank(m))
		}
		return agrees
	})
	if len(copied.members) > 0 {
		l.merge(copied, l.copies, now)
		l.retirements.renew()
	}
}
