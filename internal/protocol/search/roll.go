package search

import (
	"cmp"
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/pacer"
	"fernmoor.example/fernmoor/internal/protocol/proof"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

const (
	// maxRoll caps the gateways that a search expects word from.
	maxRoll = 512
	// A member is missing after missedCalls, and is called up to maxCalls times all the same. Among the dead it gets one call less and missedCalls.
	missedCalls, maxCalls = 2, 6
	// slowCalls a round fit the queue of the slowest radio, whose rate may not be known yet.
	slowCalls = 8
)

// roll is who is expected to report on a range. The origin calls those who do not, each on its own.
type roll struct {
	// callers is sorted by id.
	callers []caller
	// lateAt is when the last report of the latest wave is due, and callAt when the next call is.
	lateAt, callAt base.Time
}

type caller struct {
	wire.Pointer
	calls uint8
	// asked: another gateway has passed it a query, or this one has called it.
	asked bool
	// missing: it has missed so many calls that its witnesses are asked.
	missing bool
	dueAt   base.Time
	// extra is how much longer than the others it takes, as its neighbor has said.
	extra base.Time
}

func (r *roll) search(id skipplus.ID) (int, bool) {
	return slices.BinarySearchFunc(r.callers, id, func(c caller, id skipplus.ID) int { return cmp.Compare(c.ID, id) })
}

// expect adds gateways that are to be called at some time, unless they have reported by then.
func (r *roll) expect(roster []wire.Pointer, at base.Time, asked bool, p *proof.Proof) {
	if len(r.callers)+len(roster) > maxRoll {
		r.callers = slices.DeleteFunc(r.callers, func(c caller) bool { return p.Heard(c.ID) })
	}
	for _, pointer := range roster {
		if i, found := r.search(pointer.ID); !found && len(r.callers) < maxRoll {
			r.callers = slices.Insert(r.callers, i, caller{Pointer: pointer, dueAt: at, asked: asked})
		}
	}
	r.callAt = min(r.callAt, at)
}

// around returns the callers in a hole, with those beside it whose claims it needs.
func (r *roll) around(hole skipplus.Range) []caller {
	return proof.Around(r.callers, hole, r.search)
}

// awaits reports whether a gateway may yet answer its call.
func (r *roll) awaits(id skipplus.ID) bool {
	i, found := r.search(id)
	return found && !r.callers[i].missing
}

// explains reports whether a hole waits only for gateways on the roll, so that asking those beside it would tell nothing new.
func (r *roll) explains(hole skipplus.Range, p *proof.Proof) bool {
	for _, beside := range p.Around(hole) {
		for _, bound := range [...]wire.Bound{beside.Left, beside.Right} {
			if _, listed := r.search(bound.ID); bound.Kind == wire.BoundGateway && !listed && !p.Heard(bound.ID) && hole.Contains(bound.ID) {
				return false
			}
		}
	}
	return slices.ContainsFunc(r.around(hole), func(c caller) bool { return !p.Heard(c.ID) && !c.missing }) ||
		slices.ContainsFunc(p.Within(hole), func(s proof.Statement) bool { return s.Fate == wire.Suspected })
}

// hearRoster takes in whom a member expects to report.
func (ss *Searches) hearRoster(s *search, m *wire.Report) {
	if !m.Unasked {
		due := ss.Self.Now + base.Time(m.Due)*wire.PaceUnit
		s.roll.lateAt = max(s.roll.lateAt, due)
		s.roll.expect(m.Roster, min(due, ss.lastCall(s)), true, &s.proof)
		return
	}
	ss.callAll(s, m.Roster)
	if last := m.Roster[len(m.Roster)-1]; m.Cut && last.ID >= s.cutAt && last.ID < s.want.To && len(m.Roster) < s.limit-s.proof.Living(s.want) {
		ss.askNextWave(s, last)
	}
}

// hearOfSlow puts off the call to a member whose neighbor says that it is slow.
func (ss *Searches) hearOfSlow(s *search, m *wire.Report) {
	if i, found := s.roll.search(m.Right.ID); found && m.Right.Kind == wire.BoundGateway {
		c := &s.roll.callers[i]
		if c.extra = base.Time(m.Slow) * wire.PaceUnit; c.asked {
			c.dueAt = max(c.dueAt, min(ss.Self.Now+c.extra, ss.lastCall(s)-c.extra))
		}
	}
}

// callAll calls gateways that nobody has asked yet. If sending that many would take longer than a leg, each call is passed on to the next few.
func (ss *Searches) callAll(s *search, roster []wire.Pointer) {
	now, takes := ss.Self.Now, ss.callTakes(s)
	stride := 1 + int(ss.Self.Round*base.Time(len(roster)/callsPerRound(ss.Pacer))/takes)
	s.roll.lateAt = now + 3*takes/2
	s.askAt = max(s.askAt, s.roll.lateAt)
	for i, member := range roster {
		if i%stride == 0 || !s.want.Contains(member.ID) || !s.want.Contains(roster[i-1].ID) {
			s.roll.expect(roster[i:i+1], now, false, &s.proof)
		} else {
			s.roll.expect(roster[i:i+1], min(now+2*takes, ss.lastCall(s)), true, &s.proof)
		}
	}
}

func callsPerRound(link *pacer.Pacer) int {
	if link.RoundTrip() > base.SlowRoundTrip {
		return min(link.Budget(), slowCalls)
	}
	return link.Budget()
}

// callTakes is how long nearly all calls take to be answered. Each end makes half of the round trip.
func (ss *Searches) callTakes(s *search) base.Time {
	path := (ss.Pacer.RoundTrip() + cmp.Or(s.pace, ss.Pacer.RoundTrip())) / 2
	return max(5*path/4, min(ss.Pacer.Timeout(0), 3*path/2))
}

// lastCall is the latest time at which a call can still be answered.
func (ss *Searches) lastCall(s *search) base.Time { return s.deadline - ss.callTakes(s)*9/10 }

// muster asks a member for its roster.
func (ss *Searches) muster(s *search, member wire.Pointer) {
	q := ss.query(s, s.want)
	q.Way = wire.Muster
	ss.Router.Forward(&q, member)
}

// callRoll asks those that are due and that a hole waits for, and returns when it is next needed.
func (ss *Searches) callRoll(s *search) base.Time {
	now, next := ss.Self.Now, base.Never
	if s.home > 0 {
		return next // a crowd's calls would drown whoever is slow to answer them
	}
	room, most := max(min(ss.Pacer.Room()-ss.Pacer.Waiting(pacer.Queries), callsPerRound(ss.Pacer)), s.leastRoom), uint8(maxCalls)
	if s.dark || !s.canvasses() {
		most = missedCalls
	}
	for hole := range s.proof.Holes(s.page()) {
		callers := s.roll.around(hole)
		for i := range callers {
			c := &callers[i]
			if s.proof.Settled(c.ID) {
				continue
			}
			if !c.missing && c.dueAt <= now && (c.calls >= missedCalls || c.calls > 0 && s.dark) {
				ss.miss(s, c)
			}
			if c.calls >= most && c.missing {
				continue
			}
			if c.dueAt <= now && room > 0 && c.calls < most {
				room -= ss.call(s, c, hole)
			}
			next = min(next, c.dueAt)
		}
	}
	if next <= now {
		return now + ss.Self.Round
	}
	return next
}

// call asks one member for its word, and returns how many datagrams that takes.
func (ss *Searches) call(s *search, c *caller, hole skipplus.Range) (datagrams int) {
	now, takes := ss.Self.Now, ss.callTakes(s)+c.extra
	q := wire.Query{Nonce: s.nonce, Way: wire.Along, Range: skipplus.Range{From: c.ID, To: c.ID}, Subject: c.ID, Copy: c.calls}
	if heard := s.proof.Statements(); c.calls > 0 && !s.dark && s.canvasses() && len(heard) > 0 && now+2*takes < s.deadline {
		// The direct way may be blocked, so another goes there and back through a member that has reported.
		if via := heard[ss.Self.Random.IntN(len(heard))]; via.Fate == wire.Alive {
			around := q
			around.Way, around.Detour = wire.Referred, true
			ss.Router.Forward(&around, via.Pointer)
		}
	}
	if hole.Contains(c.ID) {
		s.stretch(&q, hole, !c.asked)
	}
	// A member that has missed its turn is called twice, since a second round would cost more than the few bytes do.
	datagrams, wait := 1, takes
	if takes > base.SlowRoundTrip && c.asked {
		wait = takes * 2 / 3 // there is time for few rounds, so they overlap
	}
	if c.asked && s.canvasses() {
		q.Lossy, datagrams = true, 2
	}
	if last := ss.lastCall(s) - now; last > ss.Self.Round/2 {
		wait = min(wait, last)
	}
	ss.Router.Forward(&q, c.Pointer)
	c.asked, c.calls, c.dueAt = true, c.calls+1, now+wait
	return datagrams
}

// stretch has a call take in the rest of its hole, up to the next member that is called, since the roll may lack some.
// A first call also takes in those whom it is to be passed on to.
func (s *search) stretch(q *wire.Query, hole skipplus.Range, first bool) {
	i, _ := s.roll.search(q.Subject)
	if q.Doubt = true; hole.From == s.want.From && (i == 0 || s.roll.callers[i-1].ID < hole.From) {
		q.Range.From, q.Subject, q.Low = hole.From, hole.From, true
	}
	for _, next := range s.roll.callers[i+1:] {
		q.Range.To, q.High = min(next.ID-1, hole.To), next.ID > hole.To && hole.To == s.want.To
		if !first || !next.asked || next.ID > hole.To {
			return
		}
		q.Range.To = next.ID
	}
	if s.cutAt <= q.Subject { // the roll ends here, and no later wave has been asked for
		q.Range.To, q.High = hole.To, hole.To == s.want.To
		q.Quota = s.quota(q.Range)
	}
}

// miss turns from a member that does not answer to its witnesses.
func (ss *Searches) miss(s *search, c *caller) {
	if c.missing = true; s.canvasses() {
		ss.allowCanvass(s, 2)
		s.canvass.Follow(c.ID)
	} else if s.home == 0 {
		s.askAt = ss.Self.Now + ss.askHome(s)
	}
}
