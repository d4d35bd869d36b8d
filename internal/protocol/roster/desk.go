package roster

import (
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/pacer"
	"fernmoor.example/fernmoor/internal/protocol/session"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// The gateway with the lowest bits is the editor. Ids rise to it from neighbor to lower neighbor, and it issues the bulletins.
const (
	// A series opens when two newcomers come within lull, and ends when none has for that long. Gossip is then cheaper.
	lull = 8 * bulletinEvery
	// Besides the two beside it, one in sendersAmong of a newcomer's neighbors sends its id up. Each hop sends it riseRounds times.
	sendersAmong, riseRounds = 8, 2
	// riseEvery is the least time between two sendings, so that the load on the editor does not grow with the crowd.
	riseEvery  = bulletinEvery / 10
	maxWaiting = 512
)

// desk holds the ids that wait for a bulletin.
type desk struct {
	parts
	// waiting has the oldest first. They are next sent on at sendAt.
	waiting []waiter
	sendAt  base.Time
	// edits: this gateway issues the series. issuedAt dates its last bulletin, and newcomerAt the last new id that it heard of.
	edits                bool
	issuedAt, newcomerAt base.Time
}

type waiter struct {
	id skipplus.ID
	at base.Time
	// rises: it is to be sent up, which it has been so many times.
	rises bool
	sent  uint8
}

func (d *desk) find(id skipplus.ID) int {
	return slices.IndexFunc(d.waiting, func(w waiter) bool { return w.id == id })
}

// strike takes out the ids of a bulletin. A joiner whose id this gateway sent up is told, since its wait is now shorter.
func (d *desk) strike(ids []skipplus.ID) {
	d.waiting = slices.DeleteFunc(d.waiting, func(w waiter) bool {
		_, found := slices.BinarySearch(ids, w.id)
		if n := d.table.Neighbors.Find(w.id); found && w.rises && n != nil {
			n.TellAt = min(n.TellAt, d.self.Now)
			d.self.RepairSoon()
		}
		return found
	})
}

// takeOlder removes and returns, in order, the ids that have waited for some time.
func (d *desk) takeOlder(than base.Time) (ids []skipplus.ID) {
	for len(d.waiting) > 0 && (d.self.Now-d.waiting[0].at).Abs() >= than {
		ids, d.waiting = append(ids, d.waiting[0].id), d.waiting[1:]
	}
	slices.Sort(ids)
	return ids
}

// gather has an id wait for a bulletin.
func (d *desk) gather(id skipplus.ID, rises bool) {
	if i := d.find(id); i >= 0 {
		d.waiting[i].rises = d.waiting[i].rises || rises
		return
	}
	d.waiting = append(d.waiting, waiter{id: id, at: d.self.Now, rises: rises})
}

// lowest returns the quick neighbor with the lowest bits, or nil if this gateway's are lower.
func (d *desk) lowest() (lowest *overlay.Neighbor) {
	bits := d.self.Bits
	for _, n := range d.table.Neighbors {
		if n.Bits < bits && quick(n, d.self.Now) {
			lowest, bits = n, n.Bits
		}
	}
	return lowest
}

// mayEdit wants no lower neighbor at all, since one in doubt may still be editing.
func (d *desk) mayEdit() bool {
	lower := slices.ContainsFunc(d.table.Neighbors, func(n *overlay.Neighbor) bool { return n.Bits < d.self.Bits })
	return !lower && d.self.Joined && d.pacer.Cost() < 2*base.UsualCost
}

// edit returns the next bulletin, if one is due or full.
func (d *desk) edit() (m wire.Bulletin, due bool) {
	now := d.self.Now
	var ids []skipplus.ID
	for _, w := range d.waiting {
		ids, d.newcomerAt = append(ids, w.id), now
	}
	m = wire.Bulletin{IDs: oldestFitting(ids), Last: (now-d.newcomerAt).Abs() >= lull || !d.mayEdit()}
	return m, len(m.IDs) < len(ids) || (now-d.issuedAt).Abs() >= bulletinEvery
}

func (d *desk) sendUp() {
	var ids []skipplus.ID
	for i := range d.waiting {
		if w := &d.waiting[i]; w.rises && w.sent < riseRounds {
			ids = append(ids, w.id)
			w.sent++
		}
	}
	if n := d.lowest(); n != nil && len(ids) > 0 {
		d.pacer.Post(pacer.Notices, n.Address, &wire.Enlist{IDs: oldestFitting(ids), Gather: true})
	}
}

// oldestFitting returns, in order, about as many of the first ids as a message holds.
func oldestFitting(ids []skipplus.ID) []skipplus.ID {
	for count := len(ids); ; count = count * 3 / 4 {
		sorted := slices.Compact(slices.Sorted(slices.Values(ids[:count])))
		if fitting, _ := wire.FittingIDs(slices.Values(sorted), skipplus.WholeLine, session.MaxMessageBytes-48); len(fitting) == len(sorted) {
			return sorted
		}
	}
}
