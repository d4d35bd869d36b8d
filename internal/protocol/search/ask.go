package search

import (
	"math"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/canvass"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

const (
	// eagerAttempts follow each other closely. Later ones come every slowRetry.
	eagerAttempts = 3
	slowRetry     = time.Second
	// A search canvasses after unheardHedges even with no sign of the dead, or on a slow path after longestUnheard.
	unheardHedges, longestUnheard = 4, 1300 * time.Millisecond
	// signCredit is how many gateways it may ask about on such a sign.
	signCredit = 8
)

// ask makes one attempt, and sets the time of the next.
func (ss *Searches) ask(s *search) {
	now := ss.Self.Now
	if len(ss.Table.Neighbors) == 0 && s.want.From != ss.Self.ID {
		s.askAt = now + ss.Self.Round
		return
	}
	if s.lookup {
		s.askAt = now + ss.askForTarget(s)
	} else {
		s.askAt = now + ss.askForRange(s)
	}
	if unheard := !s.lookup && !s.opened && s.attempts > 0 && s.lavish && !s.adopted; s.canvasses() && (unheard || now-s.began >= min(unheardHedges*canvass.Hedge(ss.Pacer), longestUnheard) && !s.adopted && (s.lookup || s.attempts > 1)) {
		ss.allowCanvass(s, 2)
	}
	s.attempts = min(s.attempts, math.MaxUint8-1) + 1
}

// patience is how long an attempt that goes through the overlay is given.
func (ss *Searches) patience(s *search) base.Time {
	wait := max(canvass.Hedge(ss.Pacer), 2*s.pace)
	if s.attempts >= eagerAttempts {
		return max(wait, ss.Self.Jitter(slowRetry))
	}
	return wait
}

// query returns the next query of a search, for one part of what it wants.
func (ss *Searches) query(s *search, part skipplus.Range) wire.Query {
	q := wire.Query{
		Nonce: s.nonce, Way: wire.ByID, Range: part, Subject: part.From, Low: true, High: true,
		Doubt: s.attempts > 0, Detour: s.attempts > 1, Copy: s.copies,
	}
	if s.copies++; s.copies == 0 {
		s.copies = math.MaxUint8 / 2
	}
	if s.collected != nil {
		q.Weight = 2 // it stands for another gateway's too
	}
	if s.lookup {
		q.Lookup, q.Trace = true, s.trace
	} else {
		q.Quota = s.quota(part)
	}
	return q
}

// launch sends a query through the overlay. Receipts are worth their cost to all but a busy origin.
func (ss *Searches) launch(s *search, q *wire.Query) {
	q.Careful = s.lavish
	ss.Router.Launch(q)
}

// askForTarget sends a lookup to its target's kin. It goes two ways at first, since then no single loss delays it.
func (ss *Searches) askForTarget(s *search) base.Time {
	copies := 1
	if s.lavish && (s.attempts == 0 || s.attempts == 1 && ss.Pacer.RoundTrip() <= base.SlowRoundTrip) && s.proof.Len() == 0 {
		copies = 2
	}
	for range copies {
		q := ss.query(s, s.want)
		// What witnesses keep of the flanks' claims may be stale, so late tries ask the flanks themselves in turn.
		if s.flanksAsked == 0 || s.attempts <= eagerAttempts || s.attempts%2 == 1 {
			q.Way = wire.ByBits
		}
		ss.launch(s, &q)
	}
	return ss.patience(s)
}

// askFlanks sends a lookup along the line, since its target's kin have not heard of it.
func (ss *Searches) askFlanks(s *search) {
	retried := s.attempts > 1
	if s.flanksAsked > 2 || s.flanksAsked == 2 && (s.dark || !retried) {
		return // a flank that has not answered by now is better left alone
	}
	s.flanksAsked++
	q := ss.query(s, s.want)
	q.Copy = q.Copy&^3 | q.Copy&1
	// A busy flank gives no receipts, and each that is missed would send the query to it again. So only a retry asks for them.
	q.Careful = s.lavish && retried
	ss.Router.Launch(&q)
	s.askAt = max(s.askAt, ss.Self.Now+canvass.Hedge(ss.Pacer))
}

// canvasses reports whether a search makes its own way among the dead. A client's crowded range leaves that to its home.
func (s *search) canvasses() bool {
	return s.lookup || !s.crowded || s.homeless || s.collected != nil && s.errand == 0 || s.cutAt > 0
}

// allowCanvass lets the search's canvass ask about more gateways, and starts it if there is none.
func (ss *Searches) allowCanvass(s *search, credit int) {
	if s.canvassAt = ss.Self.Now; s.canvass != nil {
		s.canvass.Allow(credit)
		return
	}
	s.canvass = canvass.New(ss.Self, ss.Pacer, ss.Router, wire.Query{Nonce: s.nonce, Trace: s.trace}, credit)
	s.canvass.Awaited, s.canvass.LeastRoom = s.roll.awaits, s.leastRoom
	s.canvass.Follow(ss.Witness.Near(s.want)...)
	for _, heard := range s.proof.Statements() {
		s.canvass.FollowBounds(heard.Left, heard.Right)
	}
}
