package ledger

import (
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// SetAside moves what was known of another fleet to a file: the gateways that are not expected here, and the watching before this run began.
// If that cannot be stored, nothing is changed.
func (l *Ledger) SetAside(expected func(skipplus.ID) bool, began, now time.Time, disk Disk) error {
	aside, runBegan := New(), instantOf(began)
	ofThisRun := func(g gap) bool { return g.to >= runBegan }
	l.mu.Lock()
	aside.clock, aside.network, aside.lostAt = l.clock, l.network, l.lostAt
	for _, m := range l.members {
		if m.listed == 0 && !expected(m.ID) {
			aside.members, aside.ranks[m.ID] = append(aside.members, new(*m)), l.rank(m)
		}
	}
	for r, s := range l.spans {
		before := &span{until: s.until, gaps: slices.Clone(s.gaps)}
		if i := slices.IndexFunc(s.gaps, ofThisRun); i >= 0 {
			before.until, before.gaps = s.gaps[i].from, before.gaps[:i]
		}
		aside.spans[r] = before
	}
	l.mu.Unlock()
	aside.Rewrite()
	if err := aside.Save(now, true, disk); err != nil {
		return err
	}

	l.mu.Lock()
	defer l.mu.Unlock()
	l.members = slices.DeleteFunc(l.members, func(m *member) bool {
		_, stored := aside.search(m.ID)
		return stored && m.listed == 0
	})
	for _, s := range l.spans {
		if i := slices.IndexFunc(s.gaps, ofThisRun); i >= 0 {
			s.gaps = s.gaps[i:]
			s.gaps[0].from = 0
		} else {
			s.until, s.gaps = 0, nil
		}
	}
	l.epoch++
	l.file.renew()
	return nil
}
