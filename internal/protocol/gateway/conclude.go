package gateway

import (
	"container/heap"
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

func (g *Gateway) onReport(m *wire.Report) {
	s := g.searches.byNonce[m.Nonce]
	if s == nil || len(m.Run) == 0 || len(s.proof) > 2*s.limit+16*waveQuota {
		return
	}
	last := m.Run[len(m.Run)-1]
	if s.lookup && s.behalf == nil && len(m.Run) == 1 && last.ID == s.want.From {
		answer := Answer{Outcome: Found, Gateway: last, Profile: slices.Clone(m.Profile)}
		if last.ID != g.self.ID {
			answer.Hops, answer.Path = int(m.Hops), slices.Clone(m.Path)
		}
		g.end(s, answer)
		return
	}
	if s.behalf != nil {
		s.behalf.shield.members = max(s.behalf.shield.members, len(s.proof))
		g.shareWithEarlierPolls(s, m)
	}
	if m.Hoping && s.hopeUntil == 0 && s.behalf == nil {
		s.hopeUntil = g.self.Now + g.pacer.Timeout(0)
	}
	heard := len(s.proof)
	s.proof.addRun(m)
	if g.conclude(s, m.Profile) {
		return
	}
	if m.Cut && g.retries(s) && last.ID < s.want.To && last.ID >= s.cutAt {
		s.cutAt = last.ID + 1
		g.askFor(s, skipplus.Range{From: s.cutAt, To: s.want.To}, 1)
	}
	if !s.lookup && len(s.proof) > heard {
		// Reports come in a burst. Those that are missing a moment after it are lost.
		s.attempts = min(s.attempts, eagerAttempts-1)
		g.searches.schedule(s, g.self.Now+g.pacer.Timeout(0)*2/3)
		if s.cutAt > last.ID && m.Cut {
			g.searches.schedule(s, g.self.Now+g.hedgeAfter())
		}
	}
}

// conclude ends a search if its proof covers the range, or a full page of it.
func (g *Gateway) conclude(s *search, profile []byte) bool {
	part, whole := s.proof.provedPart(skipplus.Range{From: s.open, To: s.want.To})
	if part.From > part.To {
		return false
	}
	members := s.proof.within(skipplus.Range{From: s.want.From, To: part.To})
	if !whole && len(members) < s.limit {
		s.open = part.To + 1
		return false
	}
	switch {
	case s.behalf != nil:
		heap.Remove(&g.searches, s.index)
		g.serve(s, profile)
	case !g.self.Joined || len(g.table.Neighbors) == 0 || s.lookup && len(members) > 0:
		// What is absent from a part of the network, only a member of that part may say.
		s.proof, s.open = nil, s.want.From
		return false
	case s.lookup && g.self.Now < s.hopeUntil:
		g.searches.schedule(s, s.hopeUntil)
		return false
	case s.lookup:
		g.end(s, Answer{Outcome: NotFound})
	default:
		answer := Answer{Outcome: Complete, Members: pointersOf(members, s.limit)}
		if answer.More = !whole || len(members) > s.limit; answer.More {
			answer.Next = members[s.limit-1].ID + 1
		}
		g.end(s, answer)
	}
	return true
}

func pointersOf(witnesses proof, limit int) []wire.Pointer {
	pointers := make([]wire.Pointer, min(len(witnesses), limit))
	for i := range pointers {
		pointers[i] = witnesses[i].Pointer
	}
	return pointers
}

func (g *Gateway) whyUnanswered(s *search) Reason {
	switch {
	case len(g.table.Neighbors) == 0:
		return ReasonIsolated
	case !g.self.Joined:
		return ReasonNotJoined
	case len(s.proof) > 0:
		return ReasonRepairing
	default:
		return ReasonTimeout
	}
}

func (g *Gateway) giveUp(s *search, reason Reason) {
	g.end(s, Answer{Reason: reason, Members: pointersOf(s.proof.within(s.want), s.limit)})
}

func (g *Gateway) endAllSearches(reason Reason) {
	for g.searches.Len() > 0 {
		g.giveUp(g.searches.byTime[0], reason)
	}
}

func (g *Gateway) end(s *search, answer Answer) {
	heap.Remove(&g.searches, s.index)
	if s.behalf == nil {
		answer.Tag = s.tag
		g.answer(answer)
	}
}

func (g *Gateway) answer(answer Answer) {
	c := &g.self.Counters
	*[...]*uint64{Retry: &c.Retry, Found: &c.Found, NotFound: &c.NotFound, Complete: &c.Complete}[answer.Outcome]++
	answer.Partitioned = (answer.Outcome == NotFound || answer.Outcome == Complete) && g.census.Reach().Partitioned()
	g.driver.Answer(answer)
}
