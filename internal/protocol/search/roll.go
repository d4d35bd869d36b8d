package search

import (
	"cmp"
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/known"
	"fernmoor.example/fernmoor/internal/protocol/pacer"
	"fernmoor.example/fernmoor/internal/protocol/proof"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

const (
	// maxRoll caps the gateways that a search expects word from.
	maxRoll = 512
	// A member is missing after missedCalls, or among the dead after one. On a slow path it is called up to maxCalls times all the same.
	missedCalls, maxCalls = 2, 6
	// slowCalls a round fit the queue of the slowest radio.
	slowCalls = 8
	// An origin knows the members of a range that lies within nearbyKnown of those that it knows.
	nearbyKnown = 24
	// It asks every musterEvery-th of them whom else there is.
	musterEvery = 16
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
	// missing: it has missed so many calls that its witnesses are asked.
	missing bool
	dueAt   base.Time
}

func (r *roll) search(id skipplus.ID) (int, bool) {
	return slices.BinarySearchFunc(r.callers, id, func(c caller, id skipplus.ID) int { return cmp.Compare(c.ID, id) })
}

// expect adds gateways that are to be called at some time, unless they have reported by then.
func (r *roll) expect(roster []wire.Pointer, at base.Time, p *proof.Proof) {
	if len(r.callers)+len(roster) > maxRoll {
		r.callers = slices.DeleteFunc(r.callers, func(c caller) bool { return p.Heard(c.ID) })
	}
	for _, pointer := range roster {
		if i, found := r.search(pointer.ID); !found && len(r.callers) < maxRoll {
			r.callers = slices.Insert(r.callers, i, caller{Pointer: pointer, dueAt: at})
		}
	}
	r.callAt = min(r.callAt, at)
}

// around returns the callers in a hole, with the nearest on either side.
func (r *roll) around(hole skipplus.Range) []caller {
	from, _ := r.search(hole.From)
	to, found := r.search(hole.To)
	if found {
		to++
	}
	return r.callers[max(from-1, 0):min(to+1, len(r.callers))]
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

// hearRoster takes in whom a member expects to report. If it has asked them, they have three or four legs to go, or on slow links two.
func (ss *Searches) hearRoster(s *search, m *wire.Report) {
	now := ss.Self.Now
	switch {
	case m.Unasked:
		s.roll.lateAt = now + 3*s.pace/2
		s.roll.expect(m.Roster, now, &s.proof)
		if last := m.Roster[len(m.Roster)-1]; m.Cut && last.ID >= s.cutAt && last.ID < s.want.To && len(m.Roster) < s.limit-s.proof.Living(s.want) {
			ss.askNextWave(s, last)
		}
		return
	case s.pace > base.SlowRoundTrip:
		s.roll.lateAt = now + 9*s.pace/8
	default:
		s.roll.lateAt = now + 2*ss.Pacer.RoundTrip() + ss.Self.Round/4
	}
	s.roll.expect(m.Roster, s.roll.lateAt, &s.proof)
}

// musterNearby starts the roll call at once, if this gateway's legs are slow and it knows the members itself.
func (ss *Searches) musterNearby(s *search) bool {
	self, known := ss.Self.ID, known.In(ss.Self, ss.Table)
	between := skipplus.Range{From: min(self, s.want.To), To: max(self, s.want.From)}
	if ss.Pacer.RoundTrip() <= base.SlowRoundTrip || !s.want.Contains(self) && len(known.Within(nil, between, nearbyKnown)) == nearbyKnown {
		return false
	}
	members := known.Within(nil, s.want, waveQuota+1)
	if len(members) == 0 || len(members) > min(waveQuota, s.limit) || ss.Self.Thrifty() {
		return false
	}
	s.opened, s.pace = true, ss.Pacer.RoundTrip()
	s.roll.expect(members, ss.Self.Now, &s.proof)
	if s.want.Contains(self) {
		s.roll.expect([]wire.Pointer{{ID: self, Address: ss.Port.Address()}}, ss.Self.Now, &s.proof)
	}
	for i := min(musterEvery/4, len(members)/2); i < len(members)+musterEvery/2; i += musterEvery {
		ss.muster(s, members[min(i, len(members)-1)])
	}
	return true
}

// muster asks a member for its roster.
func (ss *Searches) muster(s *search, member wire.Pointer) {
	q := ss.query(s, s.want)
	q.Way = wire.Muster
	ss.Router.Forward(&q, member)
}

// callRoll asks those that are due and that a hole waits for, and returns when it is next needed.
func (ss *Searches) callRoll(s *search) base.Time {
	now, next := ss.Self.Now, base.Never
	room, most := ss.Pacer.Room()-ss.Pacer.Waiting(pacer.Queries), uint8(missedCalls)
	if s.pace > base.SlowRoundTrip {
		most = maxCalls
	}
	if ss.Pacer.RoundTrip() > base.SlowRoundTrip {
		room = min(room, slowCalls)
	}
	for hole := range s.proof.Holes(ss.page(s)) {
		callers := s.roll.around(hole)
		for i := range callers {
			c := &callers[i]
			if s.proof.Heard(c.ID) {
				continue
			}
			if !c.missing && c.dueAt <= now && (c.calls >= missedCalls || c.calls > 0 && s.dark) {
				ss.miss(s, c)
			}
			if c.calls >= most && c.missing {
				continue
			}
			if c.dueAt <= now && room > 0 && c.calls < most {
				room -= ss.call(s, c)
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
func (ss *Searches) call(s *search, c *caller) (datagrams int) {
	now, slow, wait := ss.Self.Now, s.pace > base.SlowRoundTrip, ss.Pacer.Timeout(0)
	if slow {
		wait = s.pace + ss.Pacer.RoundTrip()/4
	}
	q := wire.Query{Nonce: s.nonce, Way: wire.Along, Range: skipplus.Range{From: c.ID, To: c.ID}, Subject: c.ID, Copy: c.calls}
	// There is time for few rounds, so a member that has missed its turn is called twice, and soon again.
	if datagrams = 1; c.calls > 0 || slow && s.roll.lateAt > 0 && now >= s.roll.lateAt {
		q.Lossy, q.Detour, datagrams, wait = true, true, 2, wait*2/3
	}
	if last := s.deadline - 9*s.pace/8 - now; slow && last > ss.Self.Round/2 {
		wait = min(wait, last) // a later call could not be answered in time
	}
	ss.Router.Forward(&q, c.Pointer)
	c.calls, c.dueAt = c.calls+1, now+wait
	return datagrams
}

// miss turns from a member that does not answer to its witnesses.
func (ss *Searches) miss(s *search, c *caller) {
	if c.missing = true; s.canvasses() {
		ss.allowCanvass(s, 2)
		s.canvass.Follow(c.ID)
	} else if s.home == 0 && s.pace <= base.SlowRoundTrip {
		s.askAt = ss.Self.Now + ss.askHome(s)
	}
}
