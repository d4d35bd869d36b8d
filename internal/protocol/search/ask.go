package search

import (
	"math"
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/canvass"
	"fernmoor.example/fernmoor/internal/protocol/proof"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

const (
	// waveQuota is how many known gateways one query is spread over, and leastQuota how many on the slowest link.
	waveQuota, leastQuota = 72, 24
	// memberBytes is about what one member of a range takes of its origin's link.
	memberBytes = 40
	// maxHolesAsked bounds the queries that one attempt sends.
	maxHolesAsked = 16
	// eagerAttempts follow each other closely. Later ones come every slowRetry.
	eagerAttempts = 3
	slowRetry     = time.Second
	// A search canvasses after unheardHedges even with no sign of the dead. A popular range may take nearly that long.
	unheardHedges = 4
	// slowPace is a round trip of which a request has only a handful.
	slowPace = 250 * time.Millisecond
	// signCredit is how many gateways it may ask about on such a sign.
	signCredit = 8
)

// ask makes one attempt: a lookup asks again, and a range asks for its holes.
func (ss *Searches) ask(s *search) {
	now, hedge := ss.Self.Now, canvass.Hedge(ss.Pacer)
	if len(ss.Table.Neighbors) == 0 && s.want.From != ss.Self.ID {
		s.askAt = now + ss.Self.Round
		return
	}
	wait := max(hedge, 2*s.pace)
	switch {
	case len(s.forecasts) > 0 && s.attempts > eagerAttempts:
		wait = max(wait, slowRetry/2)
	case s.attempts >= s.eager() || s.canvass != nil && s.attempts > 0 && s.proof.Living(s.want) == 0:
		wait = max(wait, ss.Self.Jitter(slowRetry))
	case !s.lookup && (!s.opened || s.thronged()):
		wait += 7 * ss.Pacer.RoundTrip() // a popular range takes that much longer, and receipts see to the way there
	case !s.lookup && s.lavish:
		wait = max(ss.Pacer.Timeout(0), s.pace*2/3)
	}
	if s.askAt = now + wait; s.opened && s.attempts >= eagerAttempts && s.pace <= slowPace {
		ss.allowCanvass(s, signCredit)
	} else if now-s.began >= unheardHedges*hedge {
		ss.allowCanvass(s, 1)
	}
	if s.canvass != nil {
		s.canvassAt = now // a hole may no longer be awaited
	}
	if s.lookup {
		ss.launch(s, s.want)
	} else {
		ss.askForHoles(s)
	}
	s.attempts = min(s.attempts, math.MaxUint8-1) + 1
}

func (ss *Searches) askForHoles(s *search) {
	left := maxHolesAsked
	if s.attempts >= s.eager() {
		left = 2 // all must close, and they are most likely waiting for the same repair
	}
	page := ss.page(s)
	if !s.opened || s.thronged() && s.cutAt == 0 {
		ss.launch(s, s.want) // that can be gathered with the rest of a crowd, where a query for a hole would add to it
		return
	}
	for hole := range s.proof.Holes(page) {
		switch {
		case s.awaited(hole, ss.Self.Now):
			continue
		case s.canvass != nil && s.proof.Living(page) == 0:
			ss.launch(s, hole)
		case s.attempts < s.eager() && ss.callRoll(s, hole) && (s.attempts == 1 || s.pace > slowPace && s.attempts%eagerAttempts > 0):
		case !ss.askBeside(s, hole):
			ss.launch(s, hole)
		}
		if left--; left == 0 {
			return
		}
	}
}

// forecast is a gateway's promise to report again by some time.
type forecast struct {
	id    skipplus.ID
	until base.Time
}

// awaited reports whether the living gateways on both sides of a hole have promised to report again.
func (s *search) awaited(hole skipplus.Range, now base.Time) bool {
	promised := 0
	for _, f := range s.forecasts {
		if f.until > now && slices.ContainsFunc(s.proof.Around(hole), func(beside proof.Statement) bool { return beside.ID == f.id }) {
			promised++
		}
	}
	return promised >= 2
}

// thronged reports whether a crowded range has had the two rounds of mending that its members can spare.
func (s *search) thronged() bool { return s.crowded && s.attempts > 2 }

// eager is how many attempts follow each other closely. A range's are cheap, as they ask only for what is missing.
func (s *search) eager() uint8 {
	if s.lookup || !s.opened {
		return eagerAttempts
	}
	return 2 * eagerAttempts
}

// callRoll asks the gateways that the roster names in and beside a hole, and that have not been heard. It reports whether there are any.
func (ss *Searches) callRoll(s *search, hole skipplus.Range) (called bool) {
	for i, member := range s.roster {
		beside := member.ID < hole.From && (i+1 == len(s.roster) || s.roster[i+1].ID >= hole.From) ||
			member.ID > hole.To && (i == 0 || s.roster[i-1].ID <= hole.To)
		if _, heard := s.proof.Search(member.ID); heard || !beside && !hole.Contains(member.ID) {
			continue
		}
		q := ss.query(s, skipplus.Range{From: member.ID, To: member.ID})
		q.Way, q.Quota = wire.Along, 0
		q.Lossy = s.attempts > 1 || s.pace > slowPace // there is no time for many more rounds
		called = ss.Router.Forward(&q, member) || called
	}
	return called
}

// page returns the part of a range up to where its limit is reached.
func (ss *Searches) page(s *search) skipplus.Range {
	if s.proof.Len() >= s.limit {
		if members := s.proof.Members(s.want, s.limit); len(members) == s.limit {
			return skipplus.Range{From: s.want.From, To: members[s.limit-1].ID}
		}
	}
	return s.want
}

// query returns the next query of a search, for one hole.
func (ss *Searches) query(s *search, hole skipplus.Range) wire.Query {
	before := s.proof.Living(skipplus.Range{From: s.want.From, To: hole.From})
	quota := min(max(3*ss.Pacer.LinkBytes()/memberBytes, leastQuota), waveQuota, max(s.limit-before, 1))
	q := wire.Query{
		Nonce: s.nonce, Way: wire.ByID, Range: hole, Subject: hole.From, Quota: uint8(quota), Low: true, High: true,
		Doubt: s.attempts > 0, Detour: s.attempts > 1, Copy: s.copies,
	}
	if s.copies++; s.copies == 0 {
		s.copies = math.MaxUint8 / 2
	}
	if s.lookup {
		q.Way, q.Lookup, q.Trace, q.Quota = wire.ByBits, true, s.trace, 0
	}
	return q
}

// launch sends a query through the overlay. A lookup goes two ways at first, since then no single loss delays it.
func (ss *Searches) launch(s *search, hole skipplus.Range) {
	copies := 1
	if s.lookup && s.lavish && s.attempts < 2 && s.proof.Len() == 0 {
		copies = 2
	}
	for range copies {
		q := ss.query(s, hole)
		q.Careful = s.lavish
		if !s.lookup && (s.thronged() || !s.opened && s.attempts < 2) {
			q.Doubt = false // the way there failed, which is no reason to ask the members apart
		}
		ss.Router.Launch(&q)
	}
}

// askFlanks sends a lookup along the line, since its target's kin have not heard of it.
func (ss *Searches) askFlanks(s *search) {
	q := ss.query(s, s.want)
	q.Way, q.Careful, q.Copy = wire.ByID, s.lavish, q.Copy&^3|q.Copy&1
	ss.Router.Launch(&q)
	s.askAt = max(s.askAt, ss.Self.Now+canvass.Hedge(ss.Pacer))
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

// allowCanvass lets the search's canvass ask about more gateways, and starts it if there is none.
func (ss *Searches) allowCanvass(s *search, credit int) {
	if s.canvassAt = ss.Self.Now; s.canvass != nil {
		s.canvass.Allow(credit)
		return
	}
	s.canvass = canvass.New(ss.Self, ss.Pacer, ss.Router, wire.Query{Nonce: s.nonce, Trace: s.trace}, credit)
	s.canvass.Awaited = func(hole skipplus.Range) bool { return s.awaited(hole, ss.Self.Now) }
	s.canvass.Follow(ss.Witness.Near(s.want)...)
	for _, heard := range s.proof.Statements() {
		s.canvass.FollowBounds(heard.Left, heard.Right)
	}
}

// burstGap is how long after a report the next of its burst may come. Those still missing then are lost.
func (ss *Searches) burstGap(s *search) base.Time {
	return max(ss.Pacer.Timeout(0)*2/3, s.pace*2/3)
}

// waveTakes is how long after a roster the last report of its wave is due. That has come three or four legs further, or on slow links two.
func (ss *Searches) waveTakes(s *search) base.Time {
	if s.pace > slowPace {
		return s.pace * 3 / 2
	}
	return 2*ss.Pacer.RoundTrip() + ss.Self.Round/4
}
