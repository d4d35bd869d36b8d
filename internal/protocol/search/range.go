package search

import (
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/canvass"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

const (
	// waveQuota is how many known gateways one query is spread over.
	waveQuota = 72
	// maxHolesAsked bounds the holes that one attempt asks for.
	maxHolesAsked = 16
	// popularTakes is how long a range may take that is gathered with others.
	popularTakes = 1100 * time.Millisecond
	// A range has so many homes, so that one on a poor link does not hold up every request. homeStride sets their names apart.
	homes      = 2
	homeStride = 0x9e3779b97f4a7c15
)

// askForRange opens a range, then mends what was lost, and if holes remain canvasses or turns to the range's home. It returns how long to wait.
func (ss *Searches) askForRange(s *search) base.Time {
	switch {
	case !s.canvasses() && (s.dark || s.home > 0 || s.attempts >= eagerAttempts):
		return ss.askHome(s)
	case s.attempts == 0 && s.opened: // by a lead
		return s.roll.lateAt - ss.Self.Now
	case !s.opened && s.canvass != nil && s.proof.Len() > 0:
		ss.allowCanvass(s, signCredit) // it is making its way, and the flanks may be hard pressed
		return ss.patience(s)
	case !s.opened:
		q := ss.query(s, s.want)
		q.Doubt = false // the way there failed, which is no reason to ask the members apart
		ss.launch(s, &q)
		return max(ss.patience(s), popularTakes, 2*ss.Pacer.RoundTrip()) // receipts see to the way there
	case s.attempts >= eagerAttempts:
		if s.canvasses() && (s.pace <= base.SlowRoundTrip || s.dark) {
			ss.allowCanvass(s, signCredit)
		}
		ss.mend(s, maxHolesAsked/4) // all must close, and they are most likely waiting for the same repair
		return ss.patience(s)
	}
	if s.dark {
		ss.allowCanvass(s, signCredit)
	}
	if ss.mend(s, maxHolesAsked); !s.lavish {
		return ss.patience(s)
	}
	return ss.callTakes(s)
}

// mend asks for the first holes of the page that neither the roll call nor a verdict is about to close.
func (ss *Searches) mend(s *search, most int) {
	page := s.page()
	for hole := range s.proof.Holes(page) {
		if s.roll.explains(hole, &s.proof) {
			continue
		}
		if s.dark && s.proof.Living(page) == 0 && s.attempts%eagerAttempts > 0 {
			continue
		}
		if s.dark && s.proof.Living(page) == 0 || !ss.askBeside(s, hole) {
			q := ss.query(s, hole)
			ss.launch(s, &q)
		}
		if most--; most == 0 {
			return
		}
	}
}

// advanceWave follows the progress of a range: it asks for the next wave, or waits for the rest of this one.
func (ss *Searches) advanceWave(s *search, m *wire.Report) {
	now, last := ss.Self.Now, m.Run[len(m.Run)-1]
	switch {
	case s.attempts > 1: // the mending goes on at its own pace
	case now < s.roll.lateAt:
		s.askAt = s.roll.lateAt
	default:
		s.askAt = now + ss.burstGap(s)
	}
	if m.Cut && last.ID < s.page().To && last.ID >= s.cutAt {
		ss.askNextWave(s, last)
	}
	if s.cutAt > last.ID {
		s.askAt = now + max(canvass.Hedge(ss.Pacer), 2*s.pace)
	}
}

// askNextWave has the last member of a wave open the next.
func (ss *Searches) askNextWave(s *search, last wire.Pointer) {
	s.cutAt, s.attempts = last.ID+1, 1
	q := ss.query(s, skipplus.Range{From: s.cutAt, To: s.want.To})
	q.Way, q.Doubt, q.Detour = wire.Beside, false, false
	ss.Router.Forward(&q, last)
}

// askHome leaves a range to the gateway that searches it for all who ask. That lies anywhere on the
// line, so it outlives the range, and what it costs the range does not grow with the crowd.
func (ss *Searches) askHome(s *search) base.Time {
	q := ss.query(s, s.want)
	s.home++
	q.Way, q.Collect, q.Copy = wire.ByBits, true, 0
	q.Subject = s.want.From + skipplus.ID((s.nonce+uint64(s.home))%homes)*homeStride
	ss.launch(s, &q)
	return max(2*canvass.Hedge(ss.Pacer), ss.patience(s)) // then the other home, in case this one is stuck
}

// quota keeps the reports of one wave within the page.
func (s *search) quota(part skipplus.Range) uint8 {
	before := s.proof.Living(skipplus.Range{From: s.want.From, To: part.From})
	return uint8(min(waveQuota, max(s.limit-before, 1)))
}

// askBeside sends a query to the living gateways on either side of a hole, which saves the routing. It reports whether there are any.
func (ss *Searches) askBeside(s *search, hole skipplus.Range) bool {
	var sides []wire.Pointer
	for _, beside := range s.proof.Around(hole) {
		if beside.Fate == wire.Alive && !hole.Contains(beside.ID) {
			sides = append(sides, beside.Pointer)
		}
	}
	q := ss.query(s, hole)
	q.Way = wire.Beside
	if len(sides) == 2 && (!s.lavish || ss.Pacer.OnSlowLink()) {
		sides = sides[s.attempts%2:][:1]
	}
	for _, side := range sides {
		ss.Router.Forward(&q, side)
	}
	return len(sides) > 0
}

// page returns the part of a range up to where its limit is reached.
func (s *search) page() skipplus.Range {
	if s.proof.Len() >= s.limit {
		if members := s.proof.Members(s.want, s.limit); len(members) == s.limit {
			return skipplus.Range{From: s.want.From, To: members[s.limit-1].ID}
		}
	}
	return s.want
}

// burstGap is how long after a report the next of its burst may come. Those still missing then are lost.
func (ss *Searches) burstGap(s *search) base.Time {
	return max(ss.Pacer.Timeout(0)*2/3, s.pace*2/3)
}
