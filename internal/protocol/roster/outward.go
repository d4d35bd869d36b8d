package roster

import (
	"net/netip"
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/pacer"
	"fernmoor.example/fernmoor/internal/protocol/safety"
	"fernmoor.example/fernmoor/internal/protocol/session"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// In a cold start there is no roster to pull. So once a gateway is acknowledged, it builds one outward from itself.
// It knows who runs in the stretch out to its nearest neighbors, and asks one at each end of that for what lies beyond.
// As all do the same, stretches nearly double with each answer, and each id reaches each gateway once.
const (
	// nearest is how many neighbors on each side are sure to be the next on the line.
	nearest = 2
	// maxAsked caps the questions that wait for an answer, and maxBeyond the stretches that wait for their turn.
	maxAsked, maxBeyond = 32, 4 * wideWindow
	// If the gateway at the end of the stretch does not answer sameTries, any within reach places of it is asked.
	sameTries, reach = 2, 3
	// With under fewBuilt ids an answer is small, so two are asked, if nothing is short.
	fewBuilt = 64
	// outwardLasts is how long a whole stretch is handed out. Those who come later find trusted rosters.
	outwardLasts = 2 * safety.Patience
)

type outward struct {
	begun bool
	// stretch is where the roster has all who run. It last grew at grewAt, not counting time in which this gateway could not ask.
	stretch skipplus.Range
	grewAt  base.Time
	// beyond are stretches that came before their turn.
	beyond []skipplus.Range
	ends   [2]frontier
	asked  []question
}

// question is another gateway's.
type question struct {
	wire.Extend
	by netip.AddrPort
	at base.Time
}

// frontier is the asking on one side.
type frontier struct {
	dueAt base.Time
	// unanswered counts the questions since the stretch last grew.
	unanswered uint8
	// The answer ends at last, once that is known.
	last    skipplus.ID
	hasLast bool
}

// building reports whether the roster is being built outward.
func (r *Roster) building() bool { return r.outward.begun && !r.built() }

// stalled reports whether that has stopped, as beside gateways that have rosters from their disks.
func (r *Roster) stalled() bool {
	return r.building() && !r.lately(r.outward.grewAt, r.link().Gossip(r.fleetSize())+base.BriefTries*2*r.self.Lag)
}

// begin takes the first stretch from the table, and reports whether it could. It must name no junk, and pass over no gateway that runs.
func (r *Roster) begin() bool {
	o, ids := outward{begun: true, stretch: skipplus.WholeLine, grewAt: r.self.Now}, []skipplus.ID{}
	for _, side := range base.BothSides {
		count := 0
		for n := range r.table.Neighbors.Outward(r.self.ID, side) {
			if !n.Confirmed() {
				return false
			}
			if ids, count = append(ids, n.ID), count+1; count == nearest {
				*endOf(&o.stretch, side) = n.ID
				break
			}
		}
		o.ends[side].dueAt = r.self.Now
	}
	slices.Sort(ids)
	r.outward = o
	r.insert(true, ids)
	return true
}

// advanceOutward asks for what lies beyond the stretch, and returns when it is next needed.
func (r *Roster) advanceOutward() base.Time {
	o, now, next := &r.outward, r.self.Now, base.Never
	pulls := r.metTrusted && r.lately(r.pull.quietSince, safety.Patience) // after junk, all may be waiting for a roster that none has
	if r.built() || len(r.table.Neighbors) == 0 || !o.begun && (!r.self.Joined || pulls || !r.begin()) {
		return next
	}
	if o.stretch == skipplus.WholeLine {
		r.finish()
		return next
	}
	// One that is starved still asks, as seldom as its lag has it. Others can cross its ids only through it.
	busy := r.pacer.Flooded() || r.pacer.Backlog() > r.self.Round
	switch {
	case busy || r.self.Starved():
		o.grewAt = now
	case !r.lately(o.grewAt, safety.BuildPatience(r.fleetSize())):
		r.pull.quietSince = now // nothing shows that it is whole, so the stretches are pulled together until they stop growing
		r.finish()
		return next
	}
	for _, side := range base.BothSides {
		f, end := &o.ends[side], *endOf(&o.stretch, side)
		if line := skipplus.WholeLine; end == *endOf(&line, side) {
			continue
		}
		if f.dueAt <= now {
			r.ask(side, busy)
		}
		next = min(next, f.dueAt)
	}
	return next
}

// ask sends the next question on one side, to the farthest neighbor within the stretch, or after a few failures to any near that.
func (r *Roster) ask(side base.Side, busy bool) {
	o, neighbors := &r.outward, r.table.Neighbors
	end := *endOf(&o.stretch, side)
	i, found := neighbors.Search(end)
	if side == base.Right && !found {
		i--
	}
	unanswered := min(o.ends[side].unanswered, sameTries)
	if unanswered == sameTries {
		i += r.self.Random.IntN(2*reach+1) - reach
	}
	at := func(i int) *overlay.Neighbor { return neighbors[min(max(i, 0), len(neighbors)-1)] }
	// That neighbor's round trip was measured in the rush of the start, and says less than its own statement.
	idle := (r.self.Now - o.grewAt).Abs()
	wait := r.pacer.Timeout(at(i).Slack()) + r.pacer.Backlog() + r.self.Round/2 + 2*r.self.Lag + min(idle/4, base.Soon)
	if o.ends[side] = (frontier{dueAt: r.self.Now + wait, unanswered: unanswered}); busy {
		return
	}
	o.ends[side].unanswered++
	m := wire.Extend{From: step(end, side), Leftward: side == base.Left, Stretches: r.window()}
	r.pacer.Post(pacer.Notices, at(i).Address, &m)
	if m.Stretches == wideWindow && r.saved.Known.Len() < fewBuilt && at(i+side.Step()) != at(i) {
		m.AtOnce = true
		r.pacer.Post(pacer.Notices, at(i+side.Step()).Address, &m) // the next one's stretch may reach back this far, and then goes much further
	}
}

// OnExtend keeps a question until this gateway's stretch has reached what it asks for.
func (r *Roster) OnExtend(from *session.Sender, m *wire.Extend) {
	o := &r.outward
	o.asked = slices.DeleteFunc(o.asked, func(q question) bool { return q.by == from.Address && q.Leftward == m.Leftward })
	if (o.begun || !r.built()) && len(o.asked) < maxAsked {
		o.asked = append(o.asked, question{*m, from.Address, r.self.Now})
	}
}

// answerAsked answers the questions that it can, the oldest first, and returns when it is next needed.
func (r *Roster) answerAsked() base.Time {
	o, next := &r.outward, base.Never
	if o.begun && r.trusted && r.saved.Known.Len() == r.saved.Renewed.Len() {
		o.stretch = skipplus.WholeLine // a pull has overtaken the build, and those who follow it need not stall too
	}
	o.asked = slices.DeleteFunc(o.asked, func(q question) bool {
		switch {
		case !r.lately(q.at, base.Soon):
			return true
		case !o.begun || !o.stretch.Contains(q.From):
			return q.AtOnce
		case r.pacer.Waiting(pacer.Queries) >= int(r.window()):
			next = r.self.Now + r.self.Round
			return false
		}
		r.answer(q)
		return true
	})
	return next
}

// answer sends as much of this gateway's stretch as is asked for.
func (r *Roster) answer(q question) {
	side := base.Right
	if q.Leftward {
		side = base.Left
	}
	end, m := *endOf(&r.outward.stretch, side), wire.Stretch{}
	for next, left := q.From, min(q.Stretches, r.window()); ; left-- {
		m.IDs, m.Range = r.saved.Known.fitting(m.IDs, between(next, end), side)
		reached := *endOf(&m.Range, side)
		m.Last = left <= 1 || reached == end
		if r.pacer.Post(pacer.Queries, q.by, &m); m.Last {
			return
		}
		next = step(reached, side)
	}
}

// OnStretch takes in a part of an answer.
func (r *Roster) OnStretch(m *wire.Stretch) {
	o := &r.outward
	if !r.building() {
		return
	}
	r.insert(true, m.IDs)
	side := base.SideOf(r.self.ID, m.Range.From)
	f, before := &o.ends[side], o.stretch
	if m.Last {
		f.last, f.hasLast = *endOf(&m.Range, side), true
	}
	o.beyond = append(slices.Delete(o.beyond, 0, max(len(o.beyond)-maxBeyond, 0)), m.Range)
	for size := 0; size != len(o.beyond); {
		size = len(o.beyond)
		o.beyond = slices.DeleteFunc(o.beyond, o.join)
	}
	if o.stretch != before {
		o.grewAt, f.unanswered = r.self.Now, 0
		if f.hasLast && o.stretch.Contains(f.last) {
			f.dueAt = r.self.Now
		}
	}
}

// join adds a stretch if it leaves no gap, and reports whether it did.
func (o *outward) join(other skipplus.Range) bool {
	s := &o.stretch
	if other.From > s.To && other.From-s.To > 1 || s.From > other.To && s.From-other.To > 1 {
		return false
	}
	s.From, s.To = min(s.From, other.From), max(s.To, other.To)
	return true
}
