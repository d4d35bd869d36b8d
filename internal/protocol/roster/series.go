package roster

import (
	"net/netip"
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/pacer"
	"fernmoor.example/fernmoor/internal/protocol/safety"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// While newcomers keep coming, their ids travel in a series of numbered bulletins, which reach each gateway once, down a tree.
// A tree loses far more than gossip does. So each bulletin says when the next is due, and a roster that lacks one keeps silent and asks for it.
const (
	bulletinEvery = time.Second
	// A bulletin goes on to so many neighbors on each side. The first of a series is gossiped.
	delegates = 4
	// maxKept is more bulletins than are issued while one may still be asked for.
	maxKept = 32
)

// series is the bulletins that are under way.
type series struct {
	parts
	open bool
	// next is the number that is awaited. It is asked for from dueAt, and next at askAt.
	next         uint32
	dueAt, askAt base.Time
	// kept are the latest bulletins. One that came before its turn waits here, so that all rosters pass through the same digests.
	kept []bulletin
}

type bulletin struct {
	number uint32
	ids    []skipplus.ID
	// at is when it came, and nextAt when another was to follow, or never.
	at, nextAt base.Time
}

func (s *series) find(number uint32) *bulletin {
	if i := slices.IndexFunc(s.kept, func(b bulletin) bool { return b.number == number }); i >= 0 {
		return &s.kept[i]
	}
	return nil
}

// broughtAt returns when a bulletin brought an id, if one did lately.
func (s *series) broughtAt(id skipplus.ID) base.Time {
	for _, b := range s.kept {
		if _, found := slices.BinarySearch(b.ids, id); found {
			return b.at
		}
	}
	return base.LongAgo
}

// overdue reports whether a bulletin that this roster lacks may be out.
func (s *series) overdue() bool { return s.open && s.self.Now >= s.dueAt }

// follows reports whether a bulletin is yet to be applied in this series, or may begin another.
func (s *series) follows(number uint32) bool {
	if number-s.next < maxKept && s.open {
		return true
	}
	past := s.next-number <= maxKept
	return !past && (!s.open || s.overdue())
}

// keep takes in a bulletin that follows.
func (s *series) keep(m *wire.Bulletin) {
	now := s.self.Now
	if m.Number-s.next >= maxKept || !s.open {
		s.open, s.next = true, m.Number
	}
	if m.First {
		s.postToSome(newsFanOut*newsRounds, &wire.Bulletin{Number: m.Number, First: true, Next: m.Next})
	}
	b := bulletin{number: m.Number, ids: slices.Clone(m.IDs), at: now, nextAt: now + m.Next.Duration()}
	if m.Last {
		b.nextAt = base.Never
	}
	s.kept = append(s.kept[max(len(s.kept)-maxKept+1, 0):], b)
	s.dueAt = min(s.dueAt, now)
}

// takeNext returns the bulletin whose turn it is, or nil.
func (s *series) takeNext() *bulletin {
	b := s.find(s.next)
	if b == nil || !s.open {
		return nil
	}
	s.open, s.next, s.dueAt = b.nextAt != base.Never, s.next+1, b.nextAt+2*s.pacer.Timeout(0)
	return b
}

// passDown shares out the stretch that a bulletin came with among the farthest neighbors in it, which makes the tree shallow.
func (s *series) passDown(m *wire.Bulletin) {
	own := s.self.ID
	if !m.Onward || !m.Range.Contains(own) {
		return
	}
	for _, side := range base.BothSides {
		within := s.delegatesWithin(m.Range, side)
		part := *m
		for i, n := range within {
			// Each has all that lies between it and the next, and the first also what lies before it.
			near, far := n.ID, [...]skipplus.ID{base.Left: m.Range.From, base.Right: m.Range.To}[side]
			if i == 0 {
				near = own + skipplus.ID(side.Step())
			}
			if i+1 < len(within) {
				far = within[i+1].ID - skipplus.ID(side.Step())
			}
			part.Range = skipplus.Range{From: min(near, far), To: max(near, far)}
			s.pacer.Post(pacer.Notices, n.Address, &part)
		}
	}
}

// delegatesWithin returns the last few neighbors of a stretch on one side, going outward. A slow one serves only if no other is there.
func (s *series) delegatesWithin(ids skipplus.Range, side base.Side) []*overlay.Neighbor {
	var all, fast []*overlay.Neighbor
	for n := range s.table.Neighbors.Outward(s.self.ID, side) {
		if !ids.Contains(n.ID) {
			break
		}
		if all = append(all, n); quick(n, s.self.Now) {
			fast = append(fast, n)
		}
	}
	if len(fast) == 0 {
		fast = all
	}
	return fast[max(len(fast)-delegates, 0):]
}

// repeat hands out a bulletin again.
func (s *series) repeat(number uint32, to netip.AddrPort) {
	if b := s.find(number); b != nil {
		again := wire.Bulletin{Number: b.number, IDs: b.ids, Next: wire.SpanOf(b.nextAt - s.self.Now), Last: b.nextAt == base.Never}
		s.pacer.Post(pacer.Notices, to, &again)
	}
}

// advance asks for a bulletin that is overdue, and returns when it is next needed.
// It gives the series up once the neighbors' digests have had time to show what is missing.
func (s *series) advance() base.Time {
	now := s.self.Now
	switch {
	case !s.open:
		return base.Never
	case !s.overdue():
		return s.dueAt
	case now-s.dueAt >= safety.LastSync(base.AdjacentEvery) || len(s.table.Neighbors) == 0:
		s.open = false
		return base.Never
	case now >= s.askAt:
		s.askAt = now + s.pacer.Timeout(0)
		s.pacer.Post(pacer.Notices, s.table.Draw().Address, &wire.Missed{Number: s.next})
	}
	return s.askAt
}

// audit drops the bulletins that nobody needs any more, and pulls the timers back into their range.
func (s *series) audit(keepFor base.Time) {
	now := s.self.Now
	s.dueAt, s.askAt = min(s.dueAt, now+safety.Patience), min(s.askAt, now+base.Soon)
	if s.kept = slices.DeleteFunc(s.kept, func(b bulletin) bool { return (now - b.at).Abs() > keepFor }); len(s.kept) == 0 {
		s.kept = nil
	}
}
