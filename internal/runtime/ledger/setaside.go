package ledger

import (
	"time"

	"fernmoor.example/fernmoor/internal/protocol/register"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// SetAside is a retirement that has yielded to an undoing, which may or may not be the later.
type SetAside struct {
	ID        skipplus.ID
	RetiredAt time.Time
}

// noteSetAside comes before a member takes an entry.
func (l *Ledger) noteSetAside(m *member, e register.Entry) {
	held := l.register.Get(m.ID)
	undated := register.Read(e).Form == register.Imported || e.Note == "" && (register.Read(held).Form == register.Imported || register.RankDate(m.version) != 0)
	doubted := undated || register.Read(e).Unordered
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
