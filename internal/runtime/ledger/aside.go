package ledger

import (
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// SetAside moves the gateways of another fleet to a file, except any that a watch has up. If that cannot be stored, nothing is changed.
func (l *Ledger) SetAside(foreign func(skipplus.ID) bool, now time.Time, disk Disk) error {
	aside := New()
	l.mu.Lock()
	aside.clock, aside.network = l.clock, l.network
	for _, m := range l.members {
		if m.listed == 0 && foreign(m.ID) {
			aside.members, aside.ranks[m.ID] = append(aside.members, new(*m)), l.rank(m)
		}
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
	l.epoch++
	l.file.renew()
	return nil
}
