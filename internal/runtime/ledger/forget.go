package ledger

import (
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/register"
)

func (l *Ledger) drop(goes func(*member) bool) {
	l.members = slices.DeleteFunc(l.members, goes)
	l.epoch++
	l.file.renew()
}

// Forget drops all that the ledger has read and seen, and keeps its settings. No watch may be open.
func (l *Ledger) Forget() {
	l.mu.Lock()
	defer l.mu.Unlock()
	clear(l.spans)
	clear(l.survivors)
	clear(l.returning)
	l.members, l.newcomers, l.rosters, l.heals, l.revived = nil, nil, nil, nil, nil
	l.rosterTickAt, l.lostAt, l.cutAt, l.alarmEndedAt, l.cutsToldAt, l.followedAt = 0, 0, 0, 0, 0, 0
	l.register, l.unshared, l.made, l.setAside, l.cleared = register.Table{}, false, nil, nil, nil
	l.chronicle, l.file = chronicle{ranges: l.chronicle.ranges, ids: l.chronicle.ids, astray: true}, file{rewrite: true}
	l.epoch++
}
