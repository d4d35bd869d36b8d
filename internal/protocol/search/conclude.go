package search

import (
	"cmp"
	"container/heap"
	"net/netip"
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/canvass"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// spareStatements is the room in a proof for the dead, the flanks and a wave past the limit.
const spareStatements = 1024

// OnReport takes in a report, if it is for one of these searches.
func (ss *Searches) OnReport(m *wire.Report) {
	s := ss.table.byNonce[m.Nonce]
	if s == nil || s.proof.Len() > 2*s.limit+spareStatements {
		return
	}
	if s.lookup && m.Fate == wire.Alive && len(m.Run) == 1 && m.Run[0].ID == s.want.From {
		ss.found(s, m)
		return
	}
	ss.OnProgress(m.Nonce, m.Path)
	now, news := ss.Self.Now, s.proof.Add(m)
	s.pace, s.crowded = max(s.pace, base.Time(m.Pace)*wire.PaceUnit), s.crowded || m.Crowded
	s.keepHints(m)
	if len(m.Roster) > 0 {
		ss.hearRoster(s, m)
	}
	if m.Slow > 0 {
		ss.hearOfSlow(s, m)
	}
	asked := len(m.Near) > 0 && !m.Dark // only a canvass is told who is near when nothing is wrong
	s.opened = s.opened || m.Fate == wire.Alive && !asked || m.Proved
	if asked && !s.opened && !s.lookup && m.Fate == wire.Alive && s.want.Contains(m.Run[0].ID) && s.canvasses() {
		ss.muster(s, m.Run[0]) // the canvass has come upon a survivor, which knows the others
		s.opened, s.askAt = true, now+2*ss.Pacer.Timeout(0)
	}
	if m.Hoping && news && (m.Fate == wire.Alive || s.want.Contains(m.Run[0].ID)) {
		s.hopeUntil = min(now+ss.Pacer.Timeout(0), s.deadline)
	}
	if ss.conclude(s) {
		return
	}
	ss.steerCanvass(s, m)
	switch {
	case s.lookup && m.Fate == wire.Suspected && m.Run[0].ID == s.want.From:
		// Its witness will give the verdict unasked.
		s.askAt = max(s.askAt, now+base.Time(m.Due)*wire.PaceUnit+canvass.Hedge(ss.Pacer)/2)
	case s.isAdopted(m):
		s.adopted, s.canvass, s.canvassAt, s.askAt = true, nil, base.Never, now+base.Time(m.Due)*wire.PaceUnit
	case s.lookup && m.Fate == wire.Unknown && m.Due > 0:
		s.askAt = max(s.askAt, s.began+2*base.Time(m.Due)*wire.PaceUnit) // its target is slow
	case s.lookup && m.Fate == wire.Unknown && m.Run[0].ID == s.want.From && !m.Dark && len(m.Near) == 0:
		ss.askFlanks(s)
	case !s.lookup && m.Fate == wire.Alive && news && !asked && !m.Unasked && (s.home == 0 || m.Cut) && (s.canvass == nil || s.want.Contains(m.Run[len(m.Run)-1].ID)):
		ss.advanceWave(s, m)
	}
	ss.schedule(s)
}

// isAdopted reports whether a report says that another gateway searches for this one: its agent, or the home of a popular absent id.
func (s *search) isAdopted(m *wire.Report) bool {
	return (!s.lookup || m.Crowded) && m.Fate == wire.Unknown && m.Due > 0 && !m.Proved
}

// keepHints keeps what a report adds to an answer, but not to its proof.
func (s *search) keepHints(m *wire.Report) {
	if len(s.silent) < spareStatements {
		s.silent = append(s.silent, m.Silent...)
	}
	if m.Proved && m.Fate == wire.Unknown && base.Usable(m.Run[0].Address) { // a bare id arrives with address 0.0.0.0:0
		s.leasedFlanks = slices.Clone(m.Run)
	}
}

// steerCanvass starts, feeds or ends the canvass of a search by what a report says.
func (ss *Searches) steerCanvass(s *search, m *wire.Report) {
	now := ss.Self.Now
	s.dark = s.dark || m.Dark
	switch {
	case m.Dark && s.canvasses():
		ss.allowCanvass(s, signCredit)
	case !s.canvasses() && (s.dark || s.canvass != nil) && s.home == 0:
		s.canvass, s.canvassAt, s.askAt = nil, base.Never, now+ss.askHome(s)
	}
	if s.canvass != nil {
		s.canvass.Learn(m)
		s.canvassAt = now
	}
}

// OnProgress notes how far a traced lookup has come.
func (ss *Searches) OnProgress(nonce uint64, path []skipplus.ID) {
	if s := ss.table.byNonce[nonce]; s != nil && s.trace && len(path) > len(s.farthest) {
		s.farthest = slices.Clone(path)
	}
}

func (ss *Searches) found(s *search, m *wire.Report) {
	answer := Answer{Outcome: Found, Gateway: m.Run[0], Profile: slices.Clone(m.Profile), Conflict: conflictOf(m.Run[0], m.Twin)}
	if answer.Gateway.ID != ss.Self.ID {
		answer.Hops, answer.Path = int(m.Hops), slices.Clone(m.Path)
	}
	ss.end(s, answer)
}

func conflictOf(listed wire.Pointer, twin netip.AddrPort) []wire.Pointer {
	if !twin.IsValid() {
		return nil
	}
	return []wire.Pointer{listed, {ID: listed.ID, Address: twin}}
}

// conclude ends a search if its proof covers the range, or a full page of it.
func (ss *Searches) conclude(s *search) bool {
	// What is absent from a part of the network, only a member of that part may say, and only on word that it had as one.
	if member := ss.Self.Joined && len(ss.Table.Neighbors) > 0; !member || s.outsider {
		if s.outsider = !member; member {
			s.proof.Reset()
			s.roll = roll{callAt: base.Never}
			s.canvass, s.canvassAt, s.cutAt, s.attempts, s.opened, s.dark, s.askAt = nil, base.Never, 0, 0, false, false, ss.Self.Now
		}
		return false
	}
	part, some := s.proof.Proved(s.want)
	if !some || part != s.want && s.proof.Living(part) < s.limit || ss.Self.Now < s.hopeUntil || ss.heardAt <= s.began || (ss.Self.Now-ss.heardAt).Abs() > base.MinSilence/2 {
		return false
	}
	members := s.proof.Members(part, s.limit+1)
	switch {
	case s.lookup && len(members) > 0:
		return false // it needs the word that comes with the profile
	case part.Contains(ss.Self.ID) && !s.proof.Lives(ss.Self.ID):
		return false // whoever says otherwise, this gateway is here
	case s.collected != nil:
		heap.Remove(&ss.table, s.index)
		s.collected(&s.proof, s.silentIn(part))
	case s.lookup:
		ss.end(s, Answer{Outcome: NotFound, Silent: s.silentIn(part)})
	default:
		answer := Answer{Outcome: Complete, Members: members[:min(len(members), s.limit)]}
		if answer.More = part != s.want || len(members) > s.limit; answer.More {
			answer.Next = members[s.limit-1].ID + 1
			part.To = answer.Next - 1
		}
		if answer.Silent = s.silentIn(part); len(members) == 0 {
			answer.Flanks = s.flanks()
		}
		ss.end(s, answer)
	}
	return true
}

// flanks returns the nearest living gateways that have been heard of on either side of an empty range.
func (s *search) flanks() (flanks []wire.Pointer) {
	for _, beside := range s.proof.Within(skipplus.Range{To: skipplus.MaxID}) {
		switch {
		case beside.Fate != wire.Alive && beside.Fate != wire.Suspected: // a slow flank is given by its witness
		case beside.ID < s.want.From:
			flanks = []wire.Pointer{beside.Pointer}
		case beside.ID > s.want.To:
			return append(flanks, beside.Pointer)
		}
	}
	if flanks == nil {
		return s.leasedFlanks
	}
	return flanks
}

// silentIn lists the gateways of a range that somebody has found silent, and that have not reported.
func (s *search) silentIn(r skipplus.Range) []wire.Pointer {
	silent := s.silent
	for _, heard := range s.proof.Within(r) {
		if heard.Fate == wire.Dead || heard.Fate == wire.Suspected {
			silent = append(silent, heard.Pointer)
		}
	}
	silent = slices.DeleteFunc(silent, func(p wire.Pointer) bool {
		return !r.Contains(p.ID) || s.proof.Lives(p.ID)
	})
	slices.SortStableFunc(silent, func(a, b wire.Pointer) int { return cmp.Compare(a.ID, b.ID) })
	return slices.CompactFunc(silent, func(a, b wire.Pointer) bool { return a.ID == b.ID })
}

func (ss *Searches) whyUnanswered(s *search) Reason {
	switch {
	case len(ss.Table.Neighbors) == 0:
		return ReasonIsolated
	case !ss.Self.Joined:
		return ReasonNotJoined
	case ss.Self.Warns(base.WarnRepliesOnly):
		return ReasonFirewall
	case s.proof.Len() > 0:
		return ReasonRepairing
	default:
		return ReasonTimeout
	}
}

func (ss *Searches) giveUp(s *search, reason Reason) {
	answer := Answer{Reason: reason, Silent: s.silentIn(s.want)}
	if !s.lookup {
		answer.Members = s.proof.Members(s.want, s.limit)
	}
	if s.errand == 0 {
		ss.keepLead(s)
	}
	ss.end(s, answer)
}

func (ss *Searches) end(s *search, answer Answer) {
	if heap.Remove(&ss.table, s.index); s.collected != nil {
		s.collected(nil, answer.Silent)
		return
	}
	if answer.Tag = s.tag; answer.Outcome != Found {
		answer.Path = s.farthest
	}
	for _, member := range answer.Members {
		answer.Conflict = append(answer.Conflict, conflictOf(member, s.proof.TwinOf(member.ID))...)
	}
	ss.answer(answer)
}

func (ss *Searches) answer(answer Answer) {
	c := &ss.Self.Counters
	*[...]*uint64{Retry: &c.Retry, Found: &c.Found, NotFound: &c.NotFound, Complete: &c.Complete}[answer.Outcome]++
	ss.Answer(answer)
}
