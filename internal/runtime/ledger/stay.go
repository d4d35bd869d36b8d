package ledger

import (
	"cmp"
	"math"
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// Releases 0.3.0 and 0.4.0 keep no ranks, and no trace of a retirement that has ended. So a file of theirs counts as one decision
// on every gateway in it, made at its last date: who is retired was retired then, and who is not was unretired.
// That puts a stay with them after all that came before it, and their backups before all that came later.

// rankRange is in the file only to carry its highest rank through a stay, so that a wrong clock cannot put the stay before that.
// It has the number of steps for the end of its watching, which those releases take for a day in 1970.
// CarriedRange likewise has what the last stay did carry, and its gap ends at the rank of that stay.
var (
	rankRange    = skipplus.Range{From: skipplus.MaxID - 2, To: skipplus.MaxID - 1}
	carriedRange = skipplus.Range{From: skipplus.MaxID - 4, To: skipplus.MaxID - 3}
)

const (
	// presumedEnd is added to the rank of a retirement that may never have been made.
	presumedEnd = 1
	// maxDrift is how far two clocks may differ and both pass for right.
	maxDrift = 5 * time.Minute
	// maxStayRank leaves room for later ranks in the file's 32 bits, whatever a clock has said.
	maxStayRank = math.MaxUint32 / 8 * 7 * msPerSecond
)

func presumed(rank int64) bool { return rank%rankStep == presumedEnd }

// laterRank returns the rank for the end of two retirements. It is presumed only if neither is known to have been made.
func laterRank(a, b int64) int64 {
	if min(a, b) == 0 || presumed(a) && presumed(b) {
		return max(a, b)
	}
	return rankAt(max(a, b))
}

// stay tells which ranks came after a file of an earlier release, which is then a backup. The zero value is for any other file.
type stay struct {
	// lastRank is the highest that the file can have known of by its dates, and carried the highest that it has from this release.
	lastRank, carried int64
	// present is the highest that the present clock could give.
	present int64
}

// precedes does not go by a last date in the future, unless the rank is there too, and so the present clock is wrong.
func (s stay) precedes(rank int64) bool {
	return s.lastRank != 0 && (rankAt(rank) > s.lastRank || s.lastRank > s.present && rank <= s.present && rankAt(rank) > s.carried)
}

// rankStay ranks all entries of an earlier release's file. If it is not sound, a retirement may be missing from it.
func (r *loader) rankStay(present clock, sound bool) stay {
	l := r.ledger
	// A rank follows no correction of the clock, so it goes by the dates as they were written.
	lastDate := cmp.Or(r.written, &present).fixed(max(l.latest(), r.lastRetiredAt))
	s := stay{max(r.topRank, rankAt(min(int64(lastDate), maxStayRank))), r.topRank, present.unixMilli(r.now.add(maxDrift))}
	l.storedRank, l.stayRank, l.carriedRank = s.lastRank+rankStep, s.lastRank+rankStep, s.carried
	for _, m := range l.members {
		if m.phase == retired {
			l.ranks[m.ID] = l.storedRank
		} else if sound {
			m.retiredAt = -instant(l.storedRank + presumedEnd)
		}
	}
	return s
}

// yieldDecisions takes the ranks of a stay back where another record has one that came later, and yet is no higher.
func (l *Ledger) yieldDecisions(other *Ledger, s stay) {
	for _, theirs := range other.members {
		i, found := l.search(theirs.ID)
		if rank := other.rank(theirs); !found || rank == 0 || !s.precedes(rank) || rankAt(rank) > l.rank(l.members[i]) {
			continue
		}
		if m := l.members[i]; m.phase == retired {
			l.ranks[m.ID] = rankStep
		} else {
			m.retiredAt = 0
		}
	}
}

// missed reports whether an account that presumes the end of a retirement shows that its record never had another's.
func (a account) missed(other account, related kinship, c clock) bool {
	after := c.fixed(a.at).since(c.fixed(other.at))
	if related == sameFile {
		return false
	}
	if related == strangers {
		return a.living() || after.Abs() > minStep // Only one record has come of the other if they have one sighting of the death.
	}
	// It was first missed by a record that had begun afresh.
	return a.run == 0 && after > minStep && c.unixMilli(a.at) > other.rank-rankStep && c.unixMilli(a.at) < a.rank
}

// overtakenBy reports whether an account has a stay's rank only because that began from an older file than another.
func (a account) overtakenBy(other account, c clock) bool {
	switch {
	case !other.record.ranked || rankAt(other.rank) <= a.record.carriedRank || other.rank == 0:
		return false
	case presumed(a.rank) && other.phase == retired:
		// One that the other has from a stay too was in both files, if this record was being kept when it was made.
		return other.rank != other.record.stayRank || !a.record.watchedAt(a.ID, c.fixed(other.retiredAt), c)
	case presumed(a.rank):
		return rankAt(other.rank) < a.record.stayRank
	case a.phase != retired || a.rank != a.record.stayRank || c.unixMilli(a.retiredAt) >= other.rank+rankStep:
		return false
	}
	// A retirement with no date may be later than an end that is only presumed.
	return !presumed(other.rank) || a.retiredAt != 0 || c.fixed(other.ranAt()) > c.fixed(a.darkBy())
}

func (l *Ledger) watchedAt(id skipplus.ID, date instant, c clock) bool {
	for r, s := range l.spans {
		if r.Contains(id) && slices.ContainsFunc(s.stretches(), func(g gap) bool { return c.fixed(g.from) <= date && date <= c.fixed(g.to) }) {
			return true
		}
	}
	return false
}

// recall takes from the record before a stay what that has dropped of its retirements.
func (l *Ledger) recall(before *Ledger) {
	for _, was := range before.members {
		i, found := l.search(was.ID)
		if !found || !was.everRetired() {
			continue
		}
		switch m := l.members[i]; {
		case m.phase == retired && m.retiredAt == 0 && was.phase == retired && m.run == was.run:
			m.retiredAt = was.retiredAt
		case before.ranked && was.phase == retired && before.rank(was) > l.carriedRank:
			// The stay began from an older file, and has ended nothing.
		case m.phase != retired && (was.phase != retired || before.rank(was) <= l.rank(m)):
			rank := laterRank(l.rank(m), before.rank(was))
			if m.run == 0 && was.run != 0 {
				rank = rankAt(rank) // It has been seen to run, which this entry does not show.
			}
			m.retiredAt = -instant(rank)
		}
	}
}

// beside returns an account as it is to be compared with another of the same gateway.
func (a account) beside(other account, related kinship, c clock, now instant) account {
	if a.member == nil || other.member == nil {
		return a
	}
	m := *a.member
	switch seenAt := max(other.at, other.ranAt()); {
	case presumed(a.rank) && (a.overtakenBy(other, c) || other.phase == retired && a.missed(other, related, c)):
		m.retiredAt, a.rank = 0, 0
	case a.overtakenBy(other, c):
		a.rank = rankStep
	case other.rank > a.rank && !a.current && !seenAt.ofThisBoot() && c.fixed(a.ranAt()) <= seenAt.add(minStep) && (seenAt <= c.fixed(now) || a.run == other.run):
		// Release 0.3.0 drops the signs of this boot's dates. Those that a backup has kept are no later for that.
		for _, i := range [...]*instant{&m.at, &m.aliveAt, &m.recheckedAt, &a.until} {
			*i = c.fixed(*i)
		}
		if m.phase == retired {
			m.retiredAt = c.fixed(m.retiredAt)
		}
	default:
		return a
	}
	a.member = &m
	return a
}
