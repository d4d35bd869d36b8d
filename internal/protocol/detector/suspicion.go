package detector

import (
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/pacer"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// Probe challenges a neighbor now, unless that is under way.
func (d *Detector) Probe(n *overlay.Neighbor) {
	if !n.Challenge.Open() {
		n.ProbeAt = min(n.ProbeAt, d.self.Now)
		d.self.RepairSoon()
	}
}

// NextProbe is when to challenge a neighbor that has just been heard.
func (d *Detector) NextProbe(n *overlay.Neighbor) base.Time {
	if !n.InOrder() {
		n.Unrest = min(n.Unrest+1, 5)
		return d.self.Now + min(d.pacer.Timeout(n.EchoTakes())<<n.Unrest, max(base.AdjacentEvery, n.Slack))
	}
	n.Unrest = 0
	if n == d.table.Adjacent(base.SideOf(d.self.ID, n.ID)) {
		return d.self.Now + max(base.AdjacentEvery, n.Slack)
	}
	return d.self.Now + d.self.Jitter(base.SweepEvery)
}

// TryGap is how long to wait for an echo before the next try. On a slow link, the tries of all
// neighbors together leave room for other repair, or those who wait for that would give this gateway up.
func (d *Detector) TryGap(n *overlay.Neighbor) base.Time {
	if !d.pacer.Slowed() {
		return d.leastTryGap(n)
	}
	// Those that are still heard from go slowest, so that the silent can have all the tries of a verdict.
	heard := func(n *overlay.Neighbor) bool { return d.self.Now-n.HeardAt < base.MaxPatience/2 }
	open, cost, longest := 0, 2*pacer.SmallPacket, time.Second
	if heard(n) && d.pacer.Overflowing() {
		cost, longest = 2*cost, 3*longest
	}
	for _, other := range d.table.Neighbors {
		if other.Challenge.Tries > 1 && (heard(n) || !heard(other)) {
			open++
		}
	}
	return max(d.leastTryGap(n), min(d.pacer.AirTime(open*cost), longest))
}

func (d *Detector) leastTryGap(n *overlay.Neighbor) base.Time {
	timeout := d.pacer.Timeout(0)
	switch {
	case !n.Doubted && n.Challenge.Tries == d.doubtTries():
		return d.pacer.Timeout(n.EchoTakes())
	case !n.Doubted && (d.pacer.Slowed() || d.pacer.Flooded()):
		return timeout
	case !n.Doubted:
		// Only the last try before a doubt must be waited for in full. The deviation lingers long after a busy spell.
		return min(timeout, max(d.pacer.RoundTrip(), n.RoundTrip)+d.self.Round/4)
	case n.Challenge.Tries < d.VerdictTries():
		// Any try's echo will do, so they need not wait for each other.
		return 2 * d.self.Round
	default:
		return max(min(timeout, pacer.MaxTryGap), 2*d.self.Round)
	}
}

// Judge turns silence into suspicion, and long silence into a verdict.
func (d *Detector) Judge() {
	if d.alarmAt <= d.self.Now {
		d.alarmAt, d.lastAlarm = base.Never, d.self.Now
		for _, n := range d.table.Neighbors {
			// Whatever raised the alarm began some tries ago.
			if d.self.Now-n.HeardAt > 2*d.pacer.Timeout(0) {
				d.Probe(n)
			}
		}
	}
	for _, side := range base.BothSides {
		if n := d.table.Adjacent(side); n != nil {
			n.ProbeAt = min(n.ProbeAt, d.self.Now+base.AdjacentEvery+d.pacer.Timeout(n.EchoTakes()))
		}
	}
	var dead, unproved []*overlay.Neighbor
	for _, n := range d.table.Neighbors {
		if d.seemsDead(n) {
			d.table.PresumeDead(n)
		}
		switch {
		case !n.Challenge.Open() || n.ProbeAt > d.self.Now:
		case n.Boot == 0 && !n.Confirmed && n.Challenge.Tries >= d.doubtTries():
			unproved = append(unproved, n)
		case !n.Doubted && n.Challenge.Tries >= d.doubtTries():
			d.doubt(n)
		case n.Doubted && d.isDead(n):
			dead = append(dead, n)
		case n.Doubted && (!d.ownLinkWorked(n) || d.pacer.Flooded() && d.self.Now-d.echoAt > base.MinSilence/4):
			d.Probe(d.table.Neighbors[d.self.Random.IntN(len(d.table.Neighbors))]) // to learn whether the fault is here
		}
	}
	// One that has never been heard is junk, most likely. It is tried further, but displaces nobody meanwhile.
	for _, n := range unproved {
		d.table.Remove(n, overlay.Unproved)
		d.RaiseAlarm()
	}
	for _, n := range dead {
		d.self.Counters.Evictions++
		d.self.Notice(base.Event{Kind: base.EventPeerLost, Peer: n.Pointer})
		d.table.Remove(n, overlay.Silent)
	}
	d.self.RepairBy(d.alarmAt)
}

// doubt makes a neighbor a suspect. Failures come in groups, so all the others are probed, and told.
func (d *Detector) doubt(n *overlay.Neighbor) {
	others := 0
	for _, other := range d.table.Neighbors {
		if other.Doubted {
			others++
		}
	}
	if others+1 >= stormSuspects && d.ownLinkWorked(n) && !d.pacer.Flooded() {
		d.spreadAlarm(maxReach, 4*d.pacer.Timeout(0))
	} else if others > 0 {
		d.spreadAlarm(1, 4*d.pacer.Timeout(0))
	}
	n.HeardCounter = n.Counter
	n.Doubted, d.doubtingUntil = true, d.self.Now+base.MaxPatience
	if !d.ownLinkWorked(n) {
		d.port.UnpinAddress()
	}
	d.table.Shun(n.ID)
	if n.Challenge.FirstAt > d.lastAlarm+alarmEvery/4 {
		d.RaiseAlarm()
	}
	for _, other := range d.table.Neighbors {
		other.TellAt = min(other.TellAt, d.self.Now+d.self.Round)
	}
}

// InStorm reports whether all neighbors have just been probed for an alarm.
func (d *Detector) InStorm() bool { return d.self.Now-d.lastAlarm < alarmEvery }

// Unheard reports whether a neighbor has yet to answer the alarm's probe.
func (d *Detector) Unheard(n *overlay.Neighbor) bool {
	return d.InStorm() && n.HeardAt < d.lastAlarm-2*d.pacer.Timeout(0)
}

// RaiseAlarm has all neighbors probed as soon as that is allowed.
func (d *Detector) RaiseAlarm() {
	d.alarmAt = min(d.alarmAt, max(d.self.Now, d.lastAlarm+alarmEvery))
	d.self.RepairBy(d.alarmAt)
}

// Suspects returns the ids that each Sync to a neighbor names.
func (d *Detector) Suspects() (ids []skipplus.ID) {
	for _, n := range d.table.Neighbors {
		if n.Doubted && len(ids) < maxSuspects {
			ids = append(ids, n.ID)
		}
	}
	if d.self.Now >= d.disprovedUntil {
		d.disproved = nil
	}
	return append(ids, d.disproved[:min(len(d.disproved), maxSuspects-len(ids))]...)
}

// PutAlarm adds the suspects to the datagram, and the alarm while there is one.
func (d *Detector) PutAlarm(suspects []skipplus.ID) {
	m := wire.Suspect{IDs: suspects}
	if d.self.Now < d.alarmingUntil {
		m.Reach = d.reach
	}
	if m.Reach > 0 || len(suspects) > 0 {
		d.port.Put(&m)
	}
}

// spreadAlarm has this gateway's Syncs carry an alarm for a while.
func (d *Detector) spreadAlarm(reach uint8, period base.Time) {
	if d.self.Now >= d.alarmingUntil {
		d.reach = 0
	}
	d.reach, d.alarmingUntil = max(d.reach, reach), max(d.alarmingUntil, d.self.Now+period)
}

// OnSuspect takes another gateway's suspects as a reason to probe.
func (d *Detector) OnSuspect(m *wire.Suspect) {
	for _, id := range m.IDs {
		d.table.Shun(id)
		if n := d.table.Neighbors.Find(id); n != nil && d.self.Now-n.HeardAt > d.pacer.Timeout(n.EchoTakes()) {
			d.Shun(n)
		}
	}
	if m.Reach > 0 && d.self.Now >= d.lastAlarm+alarmEvery {
		d.RaiseAlarm()
		d.spreadAlarm(min(m.Reach, maxReach)-1, 2*d.pacer.Timeout(0)) // it rides on the probes
	}
}

// Disprove shuns a pointer that failed its challenge, and asks those who may hold it to check.
func (d *Detector) Disprove(pointer wire.Pointer) {
	d.table.ShunPointer(pointer)
	entries := d.table.Hints.WithID(pointer.ID)
	told := false
	for _, n := range d.table.Neighbors {
		if !n.Mutual() || slices.ContainsFunc(entries, func(h overlay.Hint) bool { return h.Holder == n.Slot && d.table.Hints.Pointer(h) == pointer }) {
			n.TellAt, told = min(n.TellAt, d.self.Now), true
		}
	}
	if told && len(d.disproved) < maxSuspects && !slices.Contains(d.disproved, pointer.ID) {
		d.disproved = append(d.disproved, pointer.ID)
		d.disprovedUntil = d.self.Now + d.pacer.Timeout(0)
	}
	d.self.RepairSoon()
}

// Doubting reports whether there may be suspects.
func (d *Detector) Doubting() bool { return d.self.Now < d.doubtingUntil }

// Shun keeps queries from a neighbor that may be gone, until it has answered a probe.
func (d *Detector) Shun(n *overlay.Neighbor) {
	n.ShunnedUntil = d.self.Now + base.ShunFor
	d.Probe(n)
}
