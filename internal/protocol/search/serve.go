package search

import (
	"net/netip"
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/route"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// maxSilent bounds the silent gateways that one answer names.
const maxSilent = MaxLimit

// serve ends the waits that the proof has caught up with, and those that have run out.
func (ss *Searches) serve(s *search) {
	now, served, waiting := ss.Self.Now, 0, len(s.waiters)
	for _, w := range s.waiters {
		living, part, whole := s.result(s.want, s.limit, w.since)
		if !whole && w.since < s.roundAt {
			living, part, whole = s.result(s.want, s.limit, s.roundAt) // a later round may have ruled out one that was named before
		}
		// What is absent from a part of the network, only a member of that part may say.
		if !whole || s.role != keeper && (s.purpose == wire.List || len(living) == 0) && (!ss.Self.Joined || len(ss.Table.Neighbors) == 0) {
			break
		}
		if len(living) == 0 && now < s.flanksBy && len(s.flanks()) == 0 || s.awaitsCount(ss, &wire.Report{Range: part, Living: living}) {
			break
		}
		if served++; s.role == origin {
			ss.deliver(ss.answerOf(s, w, living, part))
		} else {
			ss.tell(s, w, living, part)
		}
	}
	s.waiters = slices.DeleteFunc(s.waiters[served:], func(w waiter) bool {
		if w.deadline <= now && s.role == origin {
			s.noteExpiry(ss)
			ss.giveUp(s, w, ss.whyUnanswered(s))
		}
		return w.deadline <= now
	})
	if s.shared {
		ss.table.riders -= waiting - max(len(s.waiters), 1)
	}
}

// tell sends another gateway what it has waited for, in as few reports as that takes.
func (ss *Searches) tell(s *search, w waiter, living []wire.Pointer, part skipplus.Range) {
	to, waited := w.asker, ss.Self.Now-w.since
	to.Twice = to.Twice || waited > slowRetry/2 // a second try would come late
	if s.purpose != wire.List && len(living) > 0 {
		if living[0].ID != ss.Self.ID {
			to.Hops++
		}
		if len(to.Path) > 0 && living[0].ID != ss.Self.ID {
			to.Path = append(to.Path, living[0].ID)
		}
		ss.Replier.Reply(&s.word, to)
		return
	}
	if s.role == keeper {
		to.Ticket.Stamp += uint32(surely(waited) / time.Microsecond)
	}
	for m := (wire.Report{Finding: wire.Result}); ; part.From = m.Range.To + 1 {
		m.Living, m.Range, m.Twin = wire.Fitting(living, route.ListBytes*7/8), part, netip.AddrPort{}
		for i, member := range m.Living {
			if m.Twin = s.enter(member.ID).twin; m.Twin.IsValid() {
				m.Living = m.Living[:i+1]
				break
			}
		}
		if living = living[len(m.Living):]; len(living) > 0 {
			m.Range.To = living[0].ID - 1
		}
		m.Silent = wire.Fitting(s.word.Silent, route.ListBytes/8)
		m.CutOff = s.cutOff
		if ss.Replier.Reply(ss.View.Qualify(&m), to); len(living) == 0 {
			return
		}
	}
}

func (ss *Searches) answerOf(s *search, w waiter, living []wire.Pointer, part skipplus.Range) Answer {
	answer := Answer{Tag: w.tag, Outcome: Complete, Began: w.since, Conflict: s.conflicts(living), Path: s.word.Path}
	switch {
	case s.purpose == wire.List:
		answer.Members, answer.Silent = living, ss.silentIn(s, part)
		if answer.More = part.To < s.want.To && !s.endsAt(part.To); answer.More {
			answer.Next = part.To + 1
		}
		if len(living) == 0 {
			answer.Flanks = s.flanks()
		}
	case len(living) == 0:
		answer.Outcome, answer.Silent = NotFound, s.lastAddresses(ss)
	default:
		answer.Outcome, answer.Gateway, answer.Profile, answer.Path = Found, living[0], s.word.Profile, nil
		if answer.Gateway.ID != ss.Self.ID {
			answer.Hops, answer.Path = int(s.word.Hops), s.word.Path
			if s.trace && len(answer.Path) == 0 {
				answer.Path = []skipplus.ID{answer.Gateway.ID} // the query had come back, and was kept here
			}
		}
	}
	return answer
}

// endsAt reports whether the rest of the range after a full page is known to be empty.
func (s *search) endsAt(last skipplus.ID) bool {
	living, _, whole := s.result(skipplus.Range{From: last + 1, To: s.want.To}, 1, s.began)
	return whole && len(living) == 0
}

func (s *search) conflicts(living []wire.Pointer) (conflicts []wire.Pointer) {
	for _, member := range living {
		if twin := s.enter(member.ID).twin; twin.IsValid() {
			conflicts = append(conflicts, member, wire.Pointer{ID: member.ID, Address: twin})
		}
	}
	return conflicts
}

// flanks returns the nearest gateways on either side of an empty range that are taken for running.
func (s *search) flanks() (flanks []wire.Pointer) {
	for _, e := range s.entries {
		switch {
		case !e.likely():
		case e.ID < s.want.From:
			flanks = []wire.Pointer{e.Pointer}
		case e.ID > s.want.To:
			return append(flanks, e.Pointer)
		}
	}
	return flanks
}

// silentIn lists the gateways of a range that were expected and have not spoken, each with its last address if that was given.
func (ss *Searches) silentIn(s *search, part skipplus.Range) (silent []wire.Pointer) {
	var expected proof
	for id := range ss.Roster.Within(part) {
		if len(expected.entries) == maxSilent+s.limit {
			break
		}
		expected.enter(id)
	}
	for _, e := range s.within(part) {
		if e.aliveAt >= s.began {
			expected.enter(e.ID).aliveAt = e.aliveAt
		} else if e.namedAt < s.began && !e.unexpected {
			expected.enter(e.ID) // another roster has it
		}
	}
	for _, gateway := range s.lastAddresses(ss) {
		expected.enter(gateway.ID).Address = gateway.Address
	}
	for _, e := range expected.within(part) {
		if e.aliveAt < s.began && len(silent) < maxSilent {
			silent = append(silent, e.Pointer)
		}
	}
	return silent
}

// lastAddresses returns where the silent were last heard. Their neighbors knock on lost peers for ever,
// so those that have left the roster are left out, with those that were never in it, as from a bench.
func (s *search) lastAddresses(ss *Searches) []wire.Pointer {
	return slices.DeleteFunc(slices.Clone(s.word.Silent), func(p wire.Pointer) bool { return ss.Roster.Lacks(p.ID) })
}

func (ss *Searches) whyUnanswered(s *search) Reason {
	switch {
	case len(ss.Table.Neighbors) == 0:
		return ReasonIsolated
	case !ss.Self.Joined:
		return ReasonNotJoined
	case ss.Self.Warns(base.WarnRepliesOnly):
		return ReasonFirewall
	case ss.overloaded(s):
		ss.Self.Warn(base.WarnOverBudget, netip.AddrPort{})
		return ReasonOverloaded
	case s.heardAt > s.began:
		return ReasonRepairing
	default:
		return ReasonTimeout
	}
}

// overloaded reports whether the budget is what held a search up: it lacked room to ask, or left its work to another for that.
// One that has met the dead had them to wait for, so only the later half of its time counts.
func (ss *Searches) overloaded(s *search) bool {
	if s.dark {
		return s.behindAt > s.began+(ss.Self.Now-s.began)/2
	}
	return s.behindAt >= s.began || ss.Pacer.Backlog() > ss.Self.Round || s.delegate.handedOver() && ss.Pacer.Crowded()
}

func (ss *Searches) giveUp(s *search, w waiter, reason Reason) {
	answer := Answer{Tag: w.tag, Reason: reason, Path: s.word.Path}
	if s.purpose == wire.List {
		answer.Members = s.living(s.want, s.limit, s.began)
		answer.Conflict = s.conflicts(answer.Members)
	}
	ss.deliver(answer)
}

func (ss *Searches) deliver(answer Answer) {
	if answer.Outcome == Retry {
		ss.Self.Counters.GivenUp++
	}
	ss.answer(answer)
}
