package ledger

import (
	"iter"
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/register"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// SetInventory states which gateways there should be, in place of the roster. Only those then count as dark.
// What is known of others is kept, and counts again with an inventory that has them, or with none.
func (l *Ledger) SetInventory(ids []skipplus.ID) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.inventory = slices.Compact(slices.Sorted(slices.Values(ids)))
	l.epoch++
	l.chronicle.astray = true
}

// inventoried is true of every id if there is no inventory.
func (l *Ledger) inventoried(id skipplus.ID) bool {
	_, found := slices.BinarySearch(l.inventory, id)
	return found || len(l.inventory) == 0
}

// shows reports whether a member belongs in pictures and lists.
func (l *Ledger) shows(m *member) bool { return m.phase != dark || l.inventoried(m.ID) }

// shown is within, for those members.
func (l *Ledger) shown(r skipplus.Range) []*member {
	if len(l.inventory) == 0 {
		return l.within(r)
	}
	return slices.DeleteFunc(slices.Clone(l.within(r)), func(m *member) bool { return !l.shows(m) })
}

// expected yields, each once, the ids of a range that there should be.
// The register's are among them, so that an agent which is new lists those whom the roster has since let expire. An id that only an inventory has named is not.
func (l *Ledger) expected(roster Roster, r skipplus.Range) iter.Seq[skipplus.ID] {
	var ids []skipplus.ID
	if len(l.inventory) == 0 {
		ids = slices.Collect(roster(r))
	}
	for i, _ := slices.BinarySearch(l.inventory, r.From); i < len(l.inventory) && l.inventory[i] <= r.To; i++ {
		ids = append(ids, l.inventory[i])
	}
	for e := range l.register.Within(r) {
		if !register.Read(e).Unproven {
			ids = append(ids, e.Key)
		}
	}
	slices.Sort(ids)
	return slices.Values(slices.Compact(ids))
}

// unproven reports whether only an inventory has ever named a gateway that is about to be retired or unretired.
// Its first retirement records that, since an agent with a newer disk could not tell it from one that the roster has let expire.
func (l *Ledger) unproven(m *member) bool {
	held := l.register.Get(m.ID)
	switch {
	case m.run != 0:
		return false
	case register.Read(held).Unproven:
		return !l.rosterHas(m.ID)
	case m.phase == retired: // Release 0.6.1 marked only undoings.
		return len(l.inventory) > 0 && l.clock.fixed(m.at) <= l.clock.fixed(m.retiredAt)
	}
	return held.Version == 0 && len(l.inventory) > 0 && !l.rosterHas(m.ID)
}

// endsUnproven reports whether an entry undoes the retirement of an id that only an inventory has named.
func endsUnproven(e register.Entry) bool {
	return register.Read(e).Unproven && !register.IsRetired(e.Version)
}

// dropUnproven comes before some entries are followed. It forgets an id that has come only with its retirement, if that is undone
// and only an inventory has named it. The roster must lack it too.
func (l *Ledger) dropUnproven(entries iter.Seq[register.Entry], now instant) {
	dropped := map[*member]bool{}
	for e := range entries {
		if len(l.inventory) > 0 || !endsUnproven(e) || l.rosterHas(e.Key) {
			continue
		}
		for _, m := range l.within(skipplus.Only(e.Key)) {
			if m.phase == retired && m.version < e.Version && m.run == 0 && l.clock.fixed(m.at) > l.clock.fixed(m.retiredAt).lessNotice() {
				l.enter(KindUnlisted, m, now)
				dropped[m] = true
			}
		}
	}
	if len(dropped) > 0 {
		l.drop(func(m *member) bool { return dropped[m] })
	}
}

func (l *Ledger) rosterHas(id skipplus.ID) bool {
	return len(l.rosters) > 0 && slices.Contains(slices.Collect(l.rosters[len(l.rosters)-1].roster(skipplus.Only(id))), id)
}
