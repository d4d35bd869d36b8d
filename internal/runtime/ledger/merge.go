package ledger

import (
	"cmp"
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/register"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// This file joins two records of one fleet, as when the data folder is mounted late or a backup is copied back.
// Either may be the older, and joining a record with itself changes nothing.

// account is what one record says of a gateway: its entry, if any, and until when a change would have been seen.
type account struct {
	*member
	until instant
	// current: a watch vouches for the id now.
	current bool
}

func (l *Ledger) account(id skipplus.ID, vouched rangeSet, now instant) account {
	a := account{until: l.watchedUntil(id), current: vouched.has(id)}
	if i, found := l.search(id); found {
		a.member = l.members[i]
	}
	if a.current {
		a.until = now
	}
	return a
}

// ranAt is the latest time at which the gateway surely ran.
func (a account) ranAt() instant {
	switch a.phase {
	case up:
		return max(a.aliveAt, a.until.add(-NoticeWithin))
	case suspect:
		return max(a.aliveAt, min(a.until, a.at).add(-NoticeWithin))
	default:
		return a.aliveAt
	}
}

// merge takes in another ledger, which is used up.
func (l *Ledger) merge(other *Ledger, now instant) {
	vouched := l.vouched()
	var ids []skipplus.ID
	for _, m := range slices.Concat(l.members, other.members) {
		ids = append(ids, m.ID)
	}
	slices.Sort(ids)
	var members []*member
	for _, id := range slices.Compact(ids) {
		own, theirs := l.account(id, vouched, now), other.account(id, nil, now)
		version, retiredAt := laterDecision(own.member, theirs.member)
		m := joinAccounts(own, theirs)
		if m.version, m.retiredAt, m.sighted = version, retiredAt, own.member != nil && own.sighted; !m.living() {
			if m.phase = dark; register.IsRetired(version) {
				m.phase = retired
			}
		}
		members = append(members, m)
	}
	l.members = members
	for r, s := range other.spans {
		l.span(r).join(s)
	}
	if l.lostAt = max(l.lostAt, other.lostAt); len(vouched) == 0 {
		l.cutAt = cmp.Or(l.cutAt, other.cutAt)
	}
	for len(l.members) > maxMembers {
		l.dropOldest(now)
	}
	l.epoch++
	l.file.renew()
}

// laterDecision goes by the versions alone. But a file was written before this process came to read it,
// so its retirement has been undone if the process has seen another run.
func laterDecision(own, theirs *member) (version uint64, retiredAt instant) {
	switch {
	case theirs == nil:
		return own.version, own.retiredAt
	case own == nil:
		return theirs.version, theirs.retiredAt
	case own.version >= theirs.version && own.run == theirs.run && own.retiredAt == 0 && register.IsRetired(own.version):
		return own.version, theirs.retiredAt // Release 0.3.0 kept no date.
	case own.version >= theirs.version:
		return own.version, own.retiredAt
	case own.sighted && own.run != theirs.run && register.IsRetired(theirs.version):
		return theirs.version + 1, 0
	}
	return theirs.version, theirs.retiredAt
}

// yieldTo drops the dates that cannot be put in order with those of a ledger into which it is about to be merged.
func (l *Ledger) yieldTo(other *Ledger) {
	l.members = slices.DeleteFunc(l.members, func(m *member) bool {
		i, found := other.search(m.ID)
		if !found || other.members[i].run == 0 && !m.living() {
			return false
		}
		kept := other.members[i]
		kept.version, kept.retiredAt = laterDecision(kept, m)
		return true
	})
	for _, s := range l.spans {
		s.until, s.gaps = 0, nil
	}
}

// joinAccounts goes by the one that knows of the later run, and adds what the other watched afterwards.
func joinAccounts(own, other account) *member {
	if own.member != nil && own.listed > 0 {
		return own.member // A watch of this process has it up.
	}
	later, earlier := own, other
	if own.member == nil || other.member != nil && outdates(other, own) {
		later, earlier = other, own
	}
	m := *later.member
	if earlier.member != nil && !m.living() && (earlier.living() || m.aliveAt <= earlier.at) {
		m = sameOutage(own, other)
	}
	switch {
	case earlier.until <= later.until && !earlier.current:
	case !m.living():
		if m.darkBy() < earlier.until && (earlier.member == nil || !earlier.living()) {
			m.recheckedAt = earlier.until
		}
	case earlier.current:
		m.phase, m.cause, m.aliveAt, m.at, m.witnessed = dark, silent, later.ranAt(), earlier.until, false
	case earlier.until.add(-NoticeWithin) > later.ranAt():
		// The other's watching must not pass for a sign of its life.
		m.phase, m.at, m.witnessed = suspect, later.ranAt().add(NoticeWithin), false
	}
	return &m
}

// outdates reports whether one account is to be gone by rather than another. Of one outage, that is the first to have seen it.
func outdates(a, b account) bool {
	switch {
	case a.living() && b.living():
		return a.ranAt() > b.ranAt()
	case b.living():
		return max(b.ranAt(), b.at) <= a.at
	case a.ranAt() > b.at || a.living() && a.at > b.at:
		return true
	default:
		return !a.living() && b.aliveAt <= a.at && a.at < b.at
	}
}

// sameOutage joins two accounts of which one at least is dark, and neither knows of a return.
func sameOutage(own, other account) member {
	first, second := own, other
	if outdates(other, own) {
		first, second = other, own
	}
	m := *first.member
	if m.run == 0 {
		m.Pointer, m.run, m.returns, m.profile = second.Pointer, second.run, second.returns, second.profile
	}
	if second.living() {
		return m
	}
	if m.darkBy() < second.darkBy() {
		m.recheckedAt = second.darkBy()
	}
	return m
}

// stretches returns the times in which a span was watched.
func (s *span) stretches() (watched []gap) {
	for i, g := range s.gaps {
		end := s.until
		if i+1 < len(s.gaps) {
			end = s.gaps[i+1].from
		} else if s.vouching > 0 {
			end = thisBoot * 2 // It has none yet.
		}
		if end >= g.to {
			watched = append(watched, gap{g.to, end})
		}
	}
	return watched
}

// join leaves as gaps the times that neither span watched.
func (s *span) join(other *span) {
	watched := append(s.stretches(), other.stretches()...)
	slices.SortFunc(watched, func(a, b gap) int { return cmp.Compare(a.from, b.from) })
	s.gaps = nil
	var end instant
	for _, stretch := range watched {
		if stretch.from > end {
			s.addGap(gap{end, stretch.from})
		}
		end = max(end, stretch.to)
	}
	s.until, s.keptUntil = max(s.until, other.until), max(s.keptUntil, other.keptUntil)
	if end < s.until {
		s.addGap(gap{end, s.until})
	}
}
