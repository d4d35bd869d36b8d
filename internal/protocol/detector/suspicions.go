package detector

import (
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/safety"
	"fernmoor.example/fernmoor/internal/protocol/session"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// Suspicions returns what a Sync to a neighbor is sent with: the alarm, and whom this gateway cannot reach.
func (d *Detector) Suspicions(told *overlay.Neighbor) wire.Suspect {
	m := d.Alarms()
	if told.Doubted() {
		m.IDs = d.witnessedBy(told)
		return m
	}
	for _, n := range d.table.Neighbors {
		switch {
		case !n.Doubted() || n.Helper().IsValid() || len(m.IDs)+len(m.Unsure) == maxSuspects:
		case n.PresumedDead() && told.ViewCurrent() && !d.table.Hints.Holds(told.Slot, n.ID):
			// That one is no witness, or has dropped the suspect too. This gateway's view tells it enough.
		case n.Accused():
			m.IDs = append(m.IDs, n.ID)
		default:
			m.Unsure = append(m.Unsure, n.ID)
		}
	}
	m.Unsure = slices.AppendSeq(m.Unsure, d.questioned.After(d.self.Now-d.pacer.Timeout(0)))
	m.Swamped = slices.Collect(d.swamped.After(d.self.Now - swampedToldFor))
	m.Unsure, m.Swamped = m.Unsure[:min(len(m.Unsure), maxSuspects-len(m.IDs))], m.Swamped[:min(len(m.Swamped), maxSwamped)]
	return m
}

// witnessedBy returns the suspects to which another suspect may be the only way. Each of its tries names them, so that it learns of them as its fade ends.
func (d *Detector) witnessedBy(witness *overlay.Neighbor) (ids []skipplus.ID) {
	if d.pacer.Slowed() || witness.ProbeAt() > d.self.Now || d.self.Now > witness.Challenge().FirstAt+safety.Verdict {
		return nil
	}
	for _, n := range d.table.Neighbors {
		if n.Accused() && n.HasWitness(witness.ID) && len(ids) < maxSuspects {
			ids = append(ids, n.ID)
		}
	}
	return ids
}

// Put adds suspicions to the datagram, if there are any.
func (d *Detector) Put(m wire.Suspect) {
	if m.Reach > 0 || len(m.IDs)+len(m.Unsure)+len(m.Swamped) > 0 {
		d.port.Put(&m)
	}
}

// OnSuspect takes another gateway's suspects as a reason to probe.
func (d *Detector) OnSuspect(from *session.Sender, m *wire.Suspect) {
	for _, id := range m.Swamped {
		d.table.Spare(id, 0)
	}
	d.Alarm.weighRumors(m)
	for _, id := range m.IDs {
		n := d.table.Neighbors.Find(id)
		if n != nil {
			d.Helpers.vouch(n, from.Address)
		}
		if d.check(id, n) {
			n.Report()
		}
	}
	for _, id := range m.Unsure {
		// Every gateway that routes through a slow one misses its receipt.
		if n := d.table.Neighbors.Find(id); n == nil || d.Overdue(n) {
			d.check(id, n)
		}
	}
}

// Overdue reports whether a neighbor has been unheard for long enough to be probed on another's mere doubt.
// A slow one is left for longer, or its neighbors together would fill its link.
func (d *Detector) Overdue(n *overlay.Neighbor) bool {
	return d.self.Now-n.HeardAt() > 8*max(n.EchoTakes()-d.pacer.Timeout(0), 0)
}

// check shuns an id that does not answer another gateway, and reports whether it is a neighbor that is now probed.
func (d *Detector) check(id skipplus.ID, n *overlay.Neighbor) bool {
	d.table.Shun(id)
	if n == nil || d.self.Now-n.HeardAt() <= d.pacer.Timeout(n.EchoTakes()) {
		return false
	}
	if n.Lagging() && d.self.Now-n.HeardAt() < safety.OverrunLasts*3/4 {
		return false // that explains it. If this gateway is its only way, vouch has it probed
	}
	d.Shun(n)
	return true
}

// Canvass asks the neighbors whose views list an id to check it, and probes them, as they may be dead too.
// It may be called as often as the answer is wanted.
func (d *Detector) Canvass(id skipplus.ID) {
	if !d.note(&d.questioned, id, 4*d.pacer.Timeout(0)) {
		return
	}
	lists := func(n *overlay.Neighbor) bool { return d.table.Hints.Holds(n.Slot, id) }
	d.tell(d.self.Now, lists)
	for _, n := range d.table.Neighbors {
		if d.self.Now-n.HeardAt() > 2*d.pacer.Timeout(n.EchoTakes()) && lists(n) {
			d.Probe(n)
		}
	}
}

// Disprove shuns a pointer that failed its challenge, and asks those who may hold it to check.
func (d *Detector) Disprove(pointer wire.Pointer) {
	d.table.ShunPointer(pointer)
	entries := d.table.Hints.WithID(pointer.ID)
	mayHold := func(n *overlay.Neighbor) bool {
		return !n.Mutual() || slices.ContainsFunc(entries, func(h overlay.Hint) bool { return h.Holder == n.Slot && d.table.Hints.Pointer(h) == pointer })
	}
	if slices.ContainsFunc(d.table.Neighbors, mayHold) {
		d.note(&d.questioned, pointer.ID, d.pacer.Timeout(0))
		d.tell(d.self.Now, mayHold)
	}
}

// Alarms returns what a Sync to a stranger is sent with: the alarm, while there is one.
func (d *Detector) Alarms() (m wire.Suspect) {
	if d.self.Now < d.Alarm.spreadUntil {
		m.Reach = d.Alarm.reach
	}
	return m
}
