package roster

import (
	"iter"
	"net/netip"
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/base"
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
	// window is how many datagrams an answer may have, and narrowWindow how many while the link or the processor is short.
	window, narrowWindow = 8, 2
	// If the gateway at the end of the stretch does not answer, any within so many places of it is asked.
	reach = 3
	// With under fewBuilt ids an answer is small, so two are asked.
	fewBuilt = 128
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
}

// frontier is the asking on one side.
type frontier struct {
	dueAt base.Time
	// unanswered: the stretch has not grown since the last question.
	unanswered bool
	// The answer ends at last, once that is known.
	last    skipplus.ID
	hasLast bool
}

// building reports whether the roster is being built outward.
func (r *Roster) building() bool { return r.outward.begun && !r.built() }

// stalled reports whether that has stopped, as beside gateways that have rosters from their disks.
func (r *Roster) stalled() bool {
	return r.building() && !r.lately(r.outward.grewAt, r.link().Gossip(r.fleetSize()))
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
	if r.built() || len(r.table.Neighbors) == 0 || !o.begun && (!r.self.Joined || r.metTrusted || !r.begin()) {
		return next
	}
	if o.stretch == skipplus.WholeLine {
		r.finish()
		return next
	}
	busy := r.self.Starved() || r.pacer.Flooded() || r.pacer.Backlog() > r.self.Round
	switch {
	case busy:
		o.grewAt = now
	case !r.lately(o.grewAt, safety.Patience):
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

// ask sends the next question on one side, to the farthest neighbor within the stretch, or after a failure to any near that.
func (r *Roster) ask(side base.Side, busy bool) {
	o, neighbors := &r.outward, r.table.Neighbors
	end := *endOf(&o.stretch, side)
	i, found := neighbors.Search(end)
	if side == base.Right && !found {
		i--
	}
	if o.ends[side].unanswered {
		i += r.self.Random.IntN(2*reach+1) - reach
	}
	at := func(i int) netip.AddrPort { return neighbors[min(max(i, 0), len(neighbors)-1)].Address }
	idle := (r.self.Now - o.grewAt).Abs()
	o.ends[side] = frontier{dueAt: r.self.Now + r.answerTakes(at(i)) + min(idle/4, base.Soon), unanswered: true}
	m := wire.Extend{From: step(end, side), Leftward: side == base.Left, Stretches: window}
	switch {
	case busy:
		return
	case r.pacer.Slowed() || r.pacer.State() != pacer.Clear:
		m.Stretches = narrowWindow
	case r.saved.Known.Len() < fewBuilt:
		r.pacer.Post(pacer.Queries, at(i+side.Step()), &m) // the next one's stretch may reach back this far, and then goes much further
	}
	r.pacer.Post(pacer.Queries, at(i), &m)
}

// OnExtend answers with as much of this gateway's stretch as is asked for.
func (r *Roster) OnExtend(from *session.Sender, m *wire.Extend) {
	o, side := &r.outward, base.Right
	if m.Leftward {
		side = base.Left
	}
	if !o.begun || !o.stretch.Contains(m.From) || r.pacer.Backlog() > r.self.Round {
		return
	}
	for next, left := m.From, min(m.Stretches, window); left > 0; left-- {
		var answer wire.Stretch
		answer.IDs, answer.Range = r.saved.Known.fitting(between(next, *endOf(&o.stretch, side)), side)
		end := *endOf(&answer.Range, side)
		answer.Last = left == 1 || end == *endOf(&o.stretch, side)
		if r.pacer.Post(pacer.Queries, from.Address, &answer); answer.Last {
			return
		}
		next = step(end, side)
	}
}

// fitting returns, in order, as many ids of a range as a message holds, going toward one side, and the part of the range of which they are all.
func (s Set) fitting(ids skipplus.Range, toward base.Side) ([]skipplus.ID, skipplus.Range) {
	const room = session.MaxMessageBytes - 40
	if toward == base.Right {
		return wire.FittingIDs(s.Within(ids), ids, room)
	}
	// Complements run the other way.
	var complements iter.Seq[skipplus.ID] = func(yield func(skipplus.ID) bool) {
		for id := range s.backward(ids) {
			if !yield(^id) {
				return
			}
		}
	}
	fitting, part := wire.FittingIDs(complements, between(^ids.From, ^ids.To), room)
	for i, id := range fitting {
		fitting[i] = ^id
	}
	slices.Reverse(fitting)
	return fitting, between(^part.From, ^part.To)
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
	o.beyond = append(slices.Delete(o.beyond, 0, max(len(o.beyond)-4*window, 0)), m.Range)
	for size := 0; size != len(o.beyond); {
		size = len(o.beyond)
		o.beyond = slices.DeleteFunc(o.beyond, o.join)
	}
	if o.stretch != before {
		o.grewAt, f.unanswered = r.self.Now, false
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
