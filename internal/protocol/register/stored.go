package register

import (
	"net/netip"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/pacer"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// A gateway that has made a decision shows it to others, and asks them whether their disks have it.

// disk is what the driver has said of it.
type disk struct {
	table Table
	// wanted: another gateway waits for more than that table has.
	wanted bool
}

// CopyOf sums up the entries of a range.
func (t Table) CopyOf(keys skipplus.Range) wire.Copy {
	var s Summary
	for i := range t.items(keys) {
		if i.sound() {
			s.add(i)
		}
	}
	return wire.Copy{Sum: s.Sum, Weight: s.Weight}
}

// Show has another gateway catch up on a range at once, where news would reach it only by chance.
func (r *Retirements) Show(to netip.AddrPort, keys skipplus.Range) {
	m := r.digest()
	news, part := r.fitting(r.table.items(keys), keys)
	if m.Bulk = len(news) > fewNews || part != keys; !m.Bulk {
		m.News = news
	}
	r.Pacer.Post(pacer.Notices, to, &m)
}

// Store sums up what the disk has of a range. If memory has more, it asks the driver to save that at once.
func (r *Retirements) Store(keys skipplus.Range) wire.Copy {
	stored := r.disk.table.CopyOf(keys)
	if stored != r.table.CopyOf(keys) {
		r.disk.wanted = true
		r.Self.Notice(base.Event{Kind: base.EventRegisterChanged})
	}
	return stored
}

// TakeWanted reports whether Store has asked for a save since the last call.
func (r *Retirements) TakeWanted() bool {
	wanted := r.disk.wanted
	r.disk.wanted = false
	return wanted
}

// Stored takes the driver's word that a table has been written and synced.
func (r *Retirements) Stored(table Table) { r.disk.table = table }
