// Package canvass closes the holes of a proof by asking about one gateway after another.
//
// The dead cannot pass a query on, but their witnesses hold their views. So each answer names
// ids that are nearer, and the asker makes its way through a dead district as a query would have.
package canvass

import (
	"cmp"
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/pacer"
	"fernmoor.example/fernmoor/internal/protocol/proof"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

const (
	// MaxClues caps the ids that one canvass keeps.
	MaxClues = 640
	// maxTries is how often a gateway is asked about while nothing at all comes back, or nobody knows it.
	maxTries     = 4
	longestHedge = 900 * time.Millisecond
	// approaches is how many clues on each side of a hole are followed at a time, until one lies inside it.
	approaches = 2
	// Each gateway found silent earns a canvass so many more questions, and each found living costs it half as many.
	// So a dead range is covered in two waves, and one that can answer for itself is soon left to do so.
	creditPerSilent = 8
)

// Launcher sends a query on its way.
type Launcher interface{ Launch(*wire.Query) }

// clue is an id that somebody has heard of, and that may be living or dead.
type clue struct {
	id    skipplus.ID
	tries uint8
	// unknown: no witness was found at the last try.
	unknown bool
	// inside: it lay in a hole when it was first asked about.
	inside bool
	// dueAt is when to ask, or ask again.
	dueAt base.Time
}

// Canvass is one search's clues.
type Canvass struct {
	self     *base.Self
	pacer    *pacer.Pacer
	launcher Launcher
	// model is the query to send, but for subject, range and copy.
	model wire.Query
	// clues is sorted by id.
	clues []clue
	// credit is how many more clues may be taken up, apart from those that the silent have earned.
	credit int
	// Awaited, if set, reports the gateways that are being asked in some cheaper way.
	Awaited func(skipplus.ID) bool
	// Leftward has the clues inside a hole taken from its right end.
	Leftward bool
	// LeastRoom is how many queries each step may send even behind a queue.
	LeastRoom int
}

// New starts a canvass whose queries are like the model. It may ask about credit gateways before any is found silent.
func New(self *base.Self, link *pacer.Pacer, launcher Launcher, model wire.Query, credit int) *Canvass {
	model.Way, model.Canvass, model.Careful, model.Doubt = wire.ByBits, true, true, !model.Arrival
	return &Canvass{self: self, pacer: link, launcher: launcher, model: model, credit: credit}
}

// Hedge is a little longer than nearly all queries take that meet no loss. On a slow path it is shorter, or a request would have time for no second try.
func Hedge(link *pacer.Pacer) base.Time {
	return min(link.Timeout(0)+9*link.RoundTrip()/4, max(longestHedge, 3*link.RoundTrip()/2))
}

func (cv *Canvass) search(id skipplus.ID) (int, bool) {
	return slices.BinarySearchFunc(cv.clues, id, func(c clue, id skipplus.ID) int { return cmp.Compare(c.id, id) })
}

// Follow adds clues.
func (cv *Canvass) Follow(ids ...skipplus.ID) {
	for _, id := range ids {
		if i, found := cv.search(id); !found && len(cv.clues) < MaxClues {
			cv.clues = slices.Insert(cv.clues, i, clue{id: id, dueAt: base.LongAgo})
		}
	}
}

// Allow lets the canvass ask about so many more gateways.
func (cv *Canvass) Allow(credit int) { cv.credit += credit }

// FollowBounds adds the ids at which claims end.
func (cv *Canvass) FollowBounds(bounds ...wire.Bound) {
	for _, bound := range bounds {
		if bound.Kind == wire.BoundGateway {
			cv.Follow(bound.ID)
		}
	}
}

// Learn takes the clues from a report, and notes how its subject stands.
func (cv *Canvass) Learn(m *wire.Report) {
	cv.Follow(m.Near...)
	cv.FollowBounds(m.Left, m.Right)
	if m.Fate == wire.Suspected {
		cv.Follow(m.Run[0].ID)
	}
	i, found := cv.search(m.Run[0].ID)
	if !found {
		return
	}
	switch c := &cv.clues[i]; m.Fate {
	case wire.Suspected:
		// The verdict comes by itself, unless it is lost.
		c.tries, c.dueAt = min(c.tries, 1), cv.self.Now+base.Time(m.Due)*wire.PaceUnit+Hedge(cv.pacer)/2
	case wire.Unknown:
		c.unknown = c.tries > 0
	case wire.Alive:
		if c.inside && len(m.Near) > 0 {
			cv.credit, c.inside = cv.credit-creditPerSilent/2, false
		}
	case wire.Dead, wire.Departed:
	}
}

// Inside counts the clues in a range. One whose ends junk has crossed holds none.
func (cv *Canvass) Inside(r skipplus.Range) int {
	from, _ := cv.search(r.From)
	to, found := cv.search(r.To)
	if found {
		to++
	}
	return max(to-from, 0)
}

// step is one pass over the holes.
type step struct {
	*Canvass
	proof *proof.Proof
	// room is how many more queries may be sent now.
	room int
	// earned is the credit for the gateways found silent.
	earned int
	next   base.Time
}

// Step sends the queries that are due for the holes of a range. It returns when to
// call it again, which is never if no clue is left that is worth following.
func (cv *Canvass) Step(p *proof.Proof, want skipplus.Range) base.Time {
	s := step{Canvass: cv, proof: p, room: max(cv.pacer.Room()-cv.pacer.Waiting(pacer.Queries), cv.LeastRoom), next: base.Never}
	s.earned = creditPerSilent * (p.Len() - p.Living(skipplus.Range{To: skipplus.MaxID}))
	for hole := range p.Holes(want) {
		wanted := approaches
		if s.askInside(hole) {
			wanted = 1
		}
		for _, side := range base.BothSides {
			s.approach(hole, side, wanted)
		}
	}
	return s.next
}

// askInside asks about every clue in a hole, and reports whether it has any.
func (s *step) askInside(hole skipplus.Range) bool {
	from, _ := s.search(hole.From)
	inside := s.clues[from : from+s.Inside(hole)]
	for i := range inside {
		if s.Leftward {
			i = len(inside) - 1 - i
		}
		s.ask(&inside[i], hole)
	}
	return len(inside) > 0
}

// approach asks about the nearest clues on one side of a hole, as far as the first gateway that is accounted for.
func (s *step) approach(hole skipplus.Range, side base.Side, wanted int) {
	i, _ := s.search(hole.From)
	j, _ := s.proof.Search(hole.From)
	if side == base.Left {
		i, j = i-1, j-1
	} else {
		i, j = i+s.Inside(hole), j+len(s.proof.Within(hole))
	}
	for statements := s.proof.Statements(); wanted > 0 && i >= 0 && i < len(s.clues); i += side.Step() {
		c := &s.clues[i]
		if j >= 0 && j < len(statements) && hole.Distance(c.id) >= hole.Distance(statements[j].ID) {
			if border := &statements[j]; border.ID == c.id && border.Fate.Gone() && [...]wire.Bound{border.Right, border.Left}[side].Kind == wire.BoundNone {
				s.ask(c, hole) // another witness may have heard its claim
			}
			return
		}
		// One that is slow to answer does not hold the others up.
		if s.ask(c, hole) && c.tries <= 1 && !c.unknown {
			wanted--
		}
	}
}

// ask sends a query about a clue if one is due, and reports whether the clue is still worth following.
func (s *step) ask(c *clue, hole skipplus.Range) bool {
	now := s.self.Now
	switch {
	case c.tries == 0 && s.Awaited != nil && s.Awaited(c.id):
		return true
	case c.dueAt > now:
	case c.tries >= maxTries, c.tries == 0 && s.credit+s.earned <= 0:
		return false
	case s.room <= 0:
		s.next = min(s.next, now+s.self.Round/2)
		return true
	default:
		if c.tries == 0 {
			s.credit, c.inside = s.credit-1, hole.Contains(c.id)
		}
		q := s.model
		q.Subject, q.Range, q.Copy, q.Detour = c.id, hole, c.tries, c.tries > 1
		s.room, c.tries, c.dueAt = s.room-1, c.tries+1, now+Hedge(s.pacer)
		s.launcher.Launch(&q)
	}
	s.next = min(s.next, c.dueAt)
	return true
}

// Drop stops following a clue for good.
func (cv *Canvass) Drop(id skipplus.ID) {
	cv.Follow(id)
	if i, found := cv.search(id); found {
		cv.clues[i].tries, cv.clues[i].dueAt = maxTries, base.LongAgo
	}
}
