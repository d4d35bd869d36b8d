package watch

import (
	"maps"

	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// A gateway may go dark many times in one run, and each watcher sees only some of those. So the gateway keeps a count
// of its returns, which names its next outage to all of them. A watcher that has had it down tells it the next count.
// Two that saw the same outage tell it the same, and one that saw none hears of it.

// counted is a member's count of returns in one run. Most have none, so it takes no room in a member.
type counted struct{ run, returns uint32 }

func (w *Watcher) returnsOf(m *member) uint32 {
	known := w.returns[m.ID]
	if known.run != m.run {
		return 0
	}
	return known.returns
}

func (w *Watcher) setReturns(id skipplus.ID, run, returns uint32) {
	if returns == 0 {
		delete(w.returns, id)
		return
	}
	if w.returns == nil {
		w.returns = map[skipplus.ID]counted{}
	}
	w.returns[id] = counted{run, returns}
}

// auditReturns drops the counts of those that are no longer members.
func (w *Watcher) auditReturns() {
	maps.DeleteFunc(w.returns, func(id skipplus.ID, _ counted) bool { return w.members.find(id) == nil })
}

// LaterCount returns the later of two counts of returns. They wrap around, so junk leaves room to count on. Zero is none.
func LaterCount(a, b uint32) uint32 {
	if b == 0 {
		return a
	}
	if a == 0 || int32(b-a) > 0 {
		return b
	}
	return a
}

// NextCount returns the count after one more return.
func NextCount(returns uint32) uint32 { return max(returns+1, 1) }

// CountReturns tells a member how often it has returned in a run, unless it has counted further.
func (w *Watcher) CountReturns(id skipplus.ID, run, returns uint32) {
	m := w.members.find(id)
	if m != nil && m.run == run && w.askIfBehind(m, returns) {
		w.setReturns(id, run, returns)
	}
}

// askIfBehind has a member asked if a count is later than its own. That may be of an earlier run, so only an answer is believed.
func (w *Watcher) askIfBehind(m *member, returns uint32) (behind bool) {
	known := w.returnsOf(m)
	behind = LaterCount(known, returns) != known
	if behind {
		w.scheduleAll(memberList{m})
	}
	return behind
}

// takeReturns takes the count in an answer, before the rest. One that release 0.6.1 has passed on has none.
func (w *Watcher) takeReturns(m *member, run, returns uint32) {
	if run != m.run {
		w.setReturns(m.ID, run, returns)
		return
	}
	known := w.returnsOf(m)
	if LaterCount(known, returns) == known {
		return
	}
	w.setReturns(m.ID, run, returns)
	for _, c := range w.clients {
		if c.recount != nil && c.ranges.contains(m.ID) {
			c.recount(m.ID, run, returns)
			return
		}
	}
}

// countReturns takes a watcher's count.
func (p *Publisher) countReturns(run, returns uint32) {
	if run != p.run || LaterCount(p.returns, returns) == p.returns {
		return
	}
	p.returns = returns
	p.tellSparingly()
}
