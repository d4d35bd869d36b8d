package search

import (
	"fernmoor.example/fernmoor/internal/protocol/base"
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
	// maxHolesAsked bounds the holes that one try asks about.
	maxHolesAsked = 8
)

// room is how many more entries a proof can take.
func (s *search) room() int { return 2*s.limit + spareEntries - len(s.entries) }

func (s *search) full() bool { return s.room() <= 0 }

// planRange enters the first ids that the roster expects, and decides who searches for them.
func (a *asker) planRange(s *search) {
	s.unplanned, s.hasUnplanned = s.want.From, true
	count := min(a.planMore(s), s.limit)
	if s.want.Contains(a.Self.ID) {
		s.enter(a.Self.ID).opens = true
	}
	a.awaitOpeners(s)
	if s.flanksBy > a.Self.Now {
		a.Launch(a.query(s, wire.Open, wire.ByID))
	}
	if s.role != origin || a.planRetry(s) || (s.lavish && count > 3*leastShare/2 || a.Pacer.Takes(count) > slowRetry && count > maxCollected) && a.delegator.shareOut(s, count) {
		return
	}
	if a.delegator.joinCrowd(s) {
		return
	}
	if count > fewMembers && count <= mostCharged && s.collectable() && s.wholesale {
		s.delegate.on(memberIsCrowded)
		s.delegate.collectors = 1
		return
	}
	if count > fewMembers && s.collectable() && a.BetterPlaced() != nil {
		s.delegate.on(neighborIsQuicker)
		return
	}
	a.callBookedMembers(s)
}

// askAboutHoles asks about the stretches up to end for which nobody has vouched, and returns when to do so again.
// Two other rosters can say who might be there. So can the tenure of those beside the hole, once that is old enough.
func (a *asker) askAboutHoles(s *search, end skipplus.ID, since base.Time) base.Time {
	if s.holes.askedAt < since && s.waiters[0].since > s.holes.askedAt {
		s.holes = ask{}
	}
	if !s.holes.due(a.Self.Now) {
		return s.holes.dueAt
	}
	asked := 0
	for hole := range s.gaps(skipplus.Range{From: s.want.From, To: end}, since) {
		if asked == 0 && !s.full() && (s.dark || s.holes.tries > 0) {
			a.askRosters(s, skipplus.Range{From: hole.From, To: end})
		}
		if a.askBeside(s, hole); asked == maxHolesAsked {
			break
		}
		asked++
	}
	if asked == 0 {
		return base.Never
	}
	a.waits.tried(&s.holes, a.waits.routeTakes(s))
	return s.holes.dueAt
}

// askRosters asks one neighbor more than is needed, each once.
func (a *asker) askRosters(s *search, ids skipplus.Range) {
	q, neighbors := a.query(s, wire.Expect, wire.Last), a.Table.Neighbors
	q.Range = ids
	wanted := 3
	for _, i := range a.Self.Random.Perm(len(neighbors)) {
		if n := neighbors[i]; wanted > 0 && !n.Suspect(a.Self.Now) && !a.Detector.Alarm.Unheard(n) && (s.holes.tries > 0 || !s.want.Contains(n.ID)) {
			a.Forward(q, n.Pointer)
			wanted--
		}
	}
}

// askBeside asks the nearest gateways known on either side of a hole, or looks for them along the line.
// A dead district has only two flanks, so those are left alone while the roster may do.
func (a *asker) askBeside(s *search, hole skipplus.Range) {
	q, asked := a.query(s, wire.Open, wire.ByKin), false
	q.Range, q.Copy = hole, s.holes.tries
	from, _ := s.search(hole.From)
	for _, i := range [...]int{from - 1, from + len(s.within(hole))} {
		if i >= 0 && i < len(s.entries) && s.entries[i].likely() {
			q.Subject, asked = s.entries[i].ID, s.want.Contains(s.entries[i].ID) || asked
			a.Forward(q, s.entries[i].Pointer)
		}
	}
	expected := len(s.within(hole))
	// On a slow path a few tries take all of a request's time, and one neighbor has too few rosters.
	rostersFail := s.holes.tries >= base.BriefTries || s.holes.tries > 0 && a.Self.Now-s.holes.askedAt > 2*slowRetry || len(a.Table.Neighbors) < 2
	if !asked && expected == 0 || expected > longStretch || rostersFail {
		q.Way, q.Subject = wire.ByID, [...]skipplus.ID{hole.From, hole.To}[s.holes.tries%2]
		a.Launch(q)
	}
}
