package ledger

import (
	"cmp"
	"slices"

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
	// rank is that of its last retirement, which may have ended.
	rank   int64
	record *Ledger
}

func (l *Ledger) account(id skipplus.ID, vouched rangeSet, now instant) account {
	a := account{until: l.watchedUntil(id), current: vouched.has(id), record: l}
	if i, found := l.search(id); found {
		a.member, a.rank = l.members[i], l.rank(l.members[i])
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

// undoes reports whether an entry is from after the end of another's retirement.
func (m *member) undoes(other account) bool {
	return m.retiredAt < 0 && other.phase == retired && other.rank <= int64(-m.retiredAt)
}

// standing is the least rank of a retirement that is to stand beside this account.
func (a account) standing() int64 {
	if a.member != nil && a.retiredAt < 0 {
		return rankAt(a.rank + rankStep)
	}
	return a.rank
}

// outranks reports whether it has a retirement that stands, and is later than any that another account knows of.
func (a account) outranks(other account) bool { return a.rank > other.rank && a.phase == retired }

// kinship is what is known of how two records are related.
type kinship uint8

const (
	// strangers may have been kept apart, as on a card and below its mount point.
	strangers kinship = iota
	// copiedIn: the other was put in this one's folder, so it is hardly a later record.
	copiedIn
	// akin: one has come of the other.
	akin
	// sameFile: one is what release 0.3.0 has made of the other, or a backup in its place.
	sameFile
)

// merge takes in another ledger, which is used up.
func (l *Ledger) merge(other *Ledger, related kinship, now instant) {
	vouched := l.vouched()
	var ids []skipplus.ID
	for _, m := range slices.Concat(l.members, other.members) {
		ids = append(ids, m.ID)
	}
	slices.Sort(ids)
	var members []*member
	for _, id := range slices.Compact(ids) {
		own, theirs := l.account(id, vouched, now), other.account(id, nil, now)
		own, theirs = own.beside(theirs, related, l.clock, now), theirs.beside(own, related, l.clock, now)
		m := joinAccounts(own, theirs)
		// Kin that had seen the gateway return would have ended the retirement, whatever the dates say. No date before a rank shows a return.
		switch {
		case m.phase == retired:
		case own.outranks(theirs) && (related != strangers || theirs.member != nil && l.clock.unixMilli(theirs.ranAt()) < own.rank-rankStep):
			m = own.member
		case theirs.outranks(own) && related >= akin:
			m = theirs.member
		}
		if l.ranks[id] = max(own.standing(), theirs.standing()); m.phase != retired {
			m.retiredAt = -instant(laterRank(own.rank, theirs.rank))
			delete(l.ranks, id)
		}
		members = append(members, m)
	}
	l.members, l.carriedRank = members, max(l.carriedRank, other.carriedRank)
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

// yieldTo drops what cannot be put in order with another ledger's entries.
func (l *Ledger) yieldTo(other *Ledger) {
	l.members = slices.DeleteFunc(l.members, func(m *member) bool {
		i, found := other.search(m.ID)
		return found && (other.members[i].run != 0 || m.living())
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
	switch {
	case earlier.member == nil || m.decided:
	case m.living() && earlier.phase == retired && !m.undoes(earlier) && max(later.ranAt(), later.at) < min(earlier.retiredAt, earlier.darkBy()):
		m = *earlier.member // It was found dark, and retired, after the last that the other saw of it.
	case m.phase == dark && earlier.phase == retired && !m.undoes(earlier) && !later.returnedAfter(earlier):
		m.phase, m.retiredAt = retired, earlier.retiredAt
	case m.phase == retired && earlier.undoes(later):
		m.phase = dark // One death has two dates, if a backup has missed a correction of the clock.
	}
	return &m
}

// returnedAfter reports whether the gateway ran after another account's retirement.
// The clocks of earlier boots may have been wrong, so their dates show that only of another run.
func (a account) returnedAfter(other account) bool {
	return a.ranAt() >= other.retiredAt && (a.run != other.run || a.ranAt().ofThisBoot())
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
		m.Pointer, m.run, m.profile = second.Pointer, second.run, second.profile
	}
	if second.living() {
		return m
	}
	if m.darkBy() < second.darkBy() {
		m.recheckedAt = second.darkBy()
	}
	// A retirement stands unless it is known to have been undone.
	decider := own
	if !own.decided && (own.phase != retired && !own.undoes(other) || other.undoes(own)) {
		decider = other
	}
	if m.phase, m.retiredAt, m.decided = decider.phase, decider.retiredAt, own.decided; m.phase == retired {
		if other.phase == retired && (m.retiredAt == 0 || !own.decided && other.rank > own.rank) {
			m.retiredAt = other.retiredAt
		}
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
