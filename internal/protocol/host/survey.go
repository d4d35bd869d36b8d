package host

import (
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/safety"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// lastTries is the end of a lease in which its leaf is overdue.
// Its first try and its second have had their time by then.
const lastTries = safety.Grace - 2*time.Second

// survey is what one look at all leases shows. It does not depend on the order of the look.
type survey struct {
	// leased counts the leaves with a lease, and overdue those whose lease is about to lapse.
	leased, overdue int
	// Of this host's own leaves, so many are known, have a lease, are overdue, have just been
	// heard, and are not expected back.
	own struct{ known, leased, overdue, heard, gone int }
	// latest and next are two leaves that may be called to test the link: the one last heard, and the next in turn.
	latest, next *entry
	// alone are the leaves that have lost the other site, in no order.
	alone []skipplus.ID
	// lapsed are those whose lease has ended, or whose twin has come or gone, since the last look.
	lapsed []skipplus.ID
}

// survey looks at the table. The last witness was the one with this id.
func (t *table) survey(now base.Time, witness skipplus.ID) (s survey) {
	for _, e := range t.byID {
		if e == nil {
			continue
		}
		leased, twinned := now < e.leasedUntil(), e.twin(now).IsValid()
		lapsed := e.wasLeased && !leased || e.wasPresent && now >= e.until
		if lapsed || e.hadTwin != twinned {
			s.lapsed = append(s.lapsed, e.id)
		}
		e.wasLeased, e.wasPresent, e.hadTwin = leased, now < e.until, twinned
		if e.own {
			s.countOwn(now, e)
		}
		if now >= e.until {
			continue
		}
		s.leased++
		if e.alone {
			s.alone = append(s.alone, e.id)
		}
		if e.overdue(now) {
			s.overdue++
		} else if e.affords(now) {
			s.considerWitness(e, witness)
		}
	}
	return s
}

func (r *run) overdue(now base.Time) bool { return now < r.until && r.until-now <= lastTries }

func (s *survey) countOwn(now base.Time, e *entry) {
	if e.boot == 0 {
		return
	}
	s.own.known++
	switch {
	case e.left || now-e.until > goneAfter || e.retiredAt <= now && now >= e.until:
		s.own.gone++
	case now < e.until:
		s.own.leased++
		if e.overdue(now) {
			s.own.overdue++
		} else if now-e.heardAt <= lastTries {
			s.own.heard++
		}
	}
}

func (s *survey) considerWitness(e *entry, last skipplus.ID) {
	if s.latest == nil || e.heardAfter(s.latest) {
		s.latest = e
	}
	// The differences wrap, so the turn comes round to the lowest id again.
	if s.next == nil || e.id-last-1 < s.next.id-last-1 {
		s.next = e
	}
}

func (e *entry) heardAfter(other *entry) bool {
	if e.heardAt != other.heardAt {
		return e.heardAt > other.heardAt
	}
	return e.id > other.id
}
