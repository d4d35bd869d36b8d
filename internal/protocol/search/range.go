package search

import (
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

const (
	// spareEntries is the room in a proof for the dead and for those past the limit. A wider hole waits for its flanks' tenure.
	spareEntries = 384
	// One member in openEvery is asked for the addresses of those around it.
	openEvery = 32
	// More than longStretch ids are dearer to deny one by one than their flanks are to ask.
	longStretch = 4 * openEvery
	// Up to fewMembers are as cheap to look up as a collector is to find.
	fewMembers = 4
	// maxHolesAsked bounds the holes that one try asks about.
	maxHolesAsked = 8
	// maxCollected is the longest page that a collector finds.
	maxCollected = 256
	// leastShare is the fewest members of a long page that one neighbor is given.
	leastShare = 64
	// nameStride sets a range's names apart. Each has its own collector.
	nameStride = 0x9e3779b97f4a7c15
)

// room is how many more entries a proof can take.
func (s *search) room() int { return 2*s.limit + spareEntries - len(s.entries) }

func (s *search) full() bool { return s.room() <= 0 }

// planRange enters the first ids that the roster expects, and decides who searches for them.
func (ss *Searches) planRange(s *search) {
	s.unplanned, s.hasUnplanned = s.want.From, true
	count := min(s.planMore(ss), s.limit)
	if s.want.Contains(ss.Self.ID) {
		s.enter(ss.Self.ID).opens = true
	}
	s.awaitOpeners(ss)
	if s.flanksBy > ss.Self.Now {
		ss.Launch(ss.query(s, wire.Open, wire.ByID))
	}
	s.handedOver = s.role == origin && s.limit <= maxCollected && ss.BetterPlaced() != nil
	if s.role == origin && s.lavish && count > 3*leastShare/2 {
		ss.shareOut(s, count)
	}
}

// shareOut gives the parts of a long page to neighbors, since one budget calls only a few hundred members a second.
// Whatever they have not accounted for in good time is searched for as usual.
func (ss *Searches) shareOut(s *search, count int) {
	now := ss.Self.Now
	helpers := slices.DeleteFunc(slices.Clone(ss.Table.Neighbors), func(n *overlay.Neighbor) bool {
		return n.Suspect(now) || n.Joining || n.Cost() > base.UsualCost
	})
	share := max(leastShare, (count-1)/max(len(helpers), 1)+1)
	if share > maxCollected || len(helpers) < 2 {
		return
	}
	ss.Self.Random.Shuffle(len(helpers), func(i, j int) { helpers[i], helpers[j] = helpers[j], helpers[i] })
	q := ss.query(s, wire.List, wire.Help)
	q.Limit, q.Twice = maxCollected, true
	for i := 0; i*share < count; i++ {
		q.Subject, q.Range.To = q.Range.From, s.want.To
		if end := min((i+1)*share, count); end < len(s.entries) {
			q.Range.To = s.entries[end].ID - 1
		}
		ss.Forward(q, helpers[i].Pointer)
		q.Range.From = q.Range.To + 1
	}
	s.promised = 3*ss.routeTakes(s) + base.Time(share)*base.UsualCost/32
	s.handedOver, s.rosterAt, s.holes = false, now+s.promised+ss.routeTakes(s), ask{tries: 1, askedAt: now, dueAt: now + s.promised}
	for i := range s.entries[:count] {
		if e := &s.entries[i]; e.opens {
			e.ask = s.holes
		}
	}
}

// askAboutHoles asks about the stretches up to end for which nobody has vouched, and returns when to do so again.
// Two other rosters can say who might be there. So can the tenure of those beside the hole, once that is old enough.
func (ss *Searches) askAboutHoles(s *search, end skipplus.ID, since base.Time) base.Time {
	if s.holes.askedAt < since && s.waiters[0].since > s.holes.askedAt {
		s.holes = ask{}
	}
	if !s.holes.due(ss.Self.Now) {
		return s.holes.dueAt
	}
	asked := 0
	for hole := range s.gaps(skipplus.Range{From: s.want.From, To: end}, since) {
		if asked == 0 && !s.full() && (s.dark || s.holes.tries > 0) {
			ss.askRosters(s, skipplus.Range{From: hole.From, To: end})
		}
		if ss.askBeside(s, hole); asked == maxHolesAsked {
			break
		}
		asked++
	}
	if asked == 0 {
		return base.Never
	}
	ss.tried(&s.holes, ss.routeTakes(s))
	return s.holes.dueAt
}

// askRosters asks one neighbor more than is needed, each once.
func (ss *Searches) askRosters(s *search, ids skipplus.Range) {
	q, neighbors := ss.query(s, wire.Expect, wire.Last), ss.Table.Neighbors
	q.Range = ids
	wanted := 3
	for _, i := range ss.Self.Random.Perm(len(neighbors)) {
		if n := neighbors[i]; wanted > 0 && !n.Suspect(ss.Self.Now) && !ss.Detector.Unheard(n) && (s.holes.tries > 0 || !s.want.Contains(n.ID)) {
			ss.Forward(q, n.Pointer)
			wanted--
		}
	}
}

// askBeside asks the nearest gateways known on either side of a hole, or looks for them along the line.
// A dead district has only two flanks, so those are left alone while the roster may do.
func (ss *Searches) askBeside(s *search, hole skipplus.Range) {
	q, asked := ss.query(s, wire.Open, wire.ByKin), false
	q.Range, q.Copy = hole, s.holes.tries
	from, _ := s.search(hole.From)
	for _, i := range [...]int{from - 1, from + len(s.within(hole))} {
		if i >= 0 && i < len(s.entries) && s.entries[i].likely() {
			q.Subject, asked = s.entries[i].ID, s.want.Contains(s.entries[i].ID) || asked
			ss.Forward(q, s.entries[i].Pointer)
		}
	}
	expected := len(s.within(hole))
	if !asked && expected == 0 || expected > longStretch || s.holes.tries >= base.BriefTries {
		q.Way, q.Subject = wire.ByID, [...]skipplus.ID{hole.From, hole.To}[s.holes.tries%2]
		ss.Launch(q)
	}
}

// handOver has another gateway do the search, and returns when it is next needed. A crowded range goes to a collector, and
// any range of a gateway that is badly placed to a neighbor. So does a search that hears nothing, in case only neighbors reach this gateway.
func (ss *Searches) handOver(s *search) base.Time {
	now, a := ss.Self.Now, &s.handOver
	if s.role != collector && s.purpose == wire.List && s.limit <= maxCollected && !s.handedOver && a.tries == 0 && len(s.covers) == 0 && len(s.entries) > fewMembers && now >= s.rosterAt {
		// Its members are dead or slow. Looking them all up is dear, so one gateway does it for all who ask.
		s.handedOver, s.collectors, s.blind = true, 1, true
	}
	switch helpAt := s.heardAt + base.BriefTries*ss.routeTakes(s) + s.promised; {
	case len(ss.Table.Neighbors) == 0 || s.role != origin && !s.handedOver:
		return base.Never
	case !s.handedOver && now < helpAt:
		return helpAt
	case !a.due(now):
		return a.dueAt
	}
	q := ss.query(s, s.purpose, wire.Help)
	q.Limit, q.Copy, q.Doubt = uint16(s.limit), a.tries, s.blind
	// Any word since the last waiter came will do, so a collector may already have it.
	since := max(s.waiters[len(s.waiters)-1].since, s.began)
	q.Ticket.Stamp, q.Age = s.stamp(since), max(wire.SpanOf((now-since)*15/16), 1)-1
	// Whoever has the search may be cut off from the range, so a long wait turns to another.
	turn := (now - s.waiters[0].since) / (5*slowRetry + 4*ss.Pacer.RoundTrip())
	switch better := ss.BetterPlaced(); {
	case s.collectors > 0 && (a.tries%4 != 3 || s.role == helper):
		turn += base.Time(s.number % uint32(s.collectors))
		q.Way, q.Subject, q.Careful = wire.ByKin, s.want.From+(s.want.To+skipplus.ID(turn))*nameStride, s.collectors == 1
		ss.Launch(q)
	case better != nil && a.tries < base.BriefTries && turn == 0:
		ss.Forward(q, better.Pointer)
	default:
		ss.Forward(q, ss.Table.Draw().Pointer)
		s.handedOver = s.collectors > 0
		ss.Self.Counters.Unheard++
	}
	ss.tried(a, slowRetry/2+ss.routeTakes(s))
	return a.dueAt
}
