package roster

import (
	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/session"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// OnBulletin passes a bulletin on, and applies those whose turn has come.
func (r *Roster) OnBulletin(m *wire.Bulletin) {
	r.series.passDown(m)
	if r.series.find(m.Number) != nil {
		return
	}
	if !r.series.follows(m.Number) {
		r.OnEnlist(&wire.Enlist{IDs: m.IDs}) // it is late, or of another fleet's series
		return
	}
	r.series.keep(m)
	for b := r.series.takeNext(); b != nil; b = r.series.takeNext() {
		_, renewed := r.add(true, b.ids...)
		r.desk.strike(b.ids)
		if r.mixed() {
			r.announce(renewed, plain)
		}
	}
}

// OnMissed answers a neighbor that lacks a bulletin.
func (r *Roster) OnMissed(from *session.Sender, m *wire.Missed) {
	r.series.repeat(m.Number, from.Address)
}

// gathers reports whether news waits for a bulletin.
func (r *Roster) gathers() bool {
	return r.series.open && !r.mixed() && len(r.desk.waiting) < maxWaiting
}

func (r *Roster) gatherTakes() base.Time {
	return linkOf(r.pacer).GatherTakes(bulletinEvery, r.fleetSize())
}

// noteNewcomer follows gossip of a new id, and opens a series if it is time for one.
func (r *Roster) noteNewcomer() {
	if r.self.Now-r.desk.newcomerAt < lull && !r.series.open && r.metTrusted && !r.mixed() && r.desk.mayEdit() {
		r.issue(wire.Bulletin{First: true}, r.self.Random.Uint32())
	}
	r.desk.newcomerAt = r.self.Now
}

func (r *Roster) issue(m wire.Bulletin, number uint32) {
	m.Number, m.Next, m.Onward, m.Range = number, wire.SpanOf(bulletinEvery), true, skipplus.WholeLine
	r.OnBulletin(&m)
	r.desk.edits, r.desk.issuedAt = !m.Last, r.self.Now
}

// advanceDesk gossips the ids that have waited in vain, sends the rest on, and returns when it is next needed.
func (r *Roster) advanceDesk() base.Time {
	d, now := &r.desk, r.self.Now
	d.edits = d.edits && r.series.open
	if len(d.waiting) == 0 && !d.edits {
		d.waiting = nil
		return base.Never
	}
	if (d.sendAt - riseEvery - now).Abs() < riseEvery {
		return d.sendAt
	}
	d.sendAt = now + riseEvery
	patience := r.gatherTakes() - riseEvery
	if !r.series.open {
		patience = 0
	}
	r.OnEnlist(&wire.Enlist{IDs: d.takeOlder(patience)})
	if !d.edits {
		d.sendUp()
	} else if m, due := d.edit(); due {
		r.issue(m, r.series.next)
	}
	return d.sendAt
}
