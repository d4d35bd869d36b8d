package route

import (
	"cmp"
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/pacer"
	"fernmoor.example/fernmoor/internal/protocol/session"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

const (
	// A query passes runLength members in a row before the last reports for all. That takes a
	// third of the bytes of a query and a report for each, and a leg more.
	runLength = 3
	// fanOut is the most runs that one gateway starts. Longer ones are split again.
	fanOut = 24
	// A range may start at any of its first earlyReach members, which all know one another.
	earlyReach = 24
	// maxKnown bounds the members that one gateway shares a range out among.
	maxKnown = 256
)

// mayCover reports whether a range can start here, a hop short of its first member. One that fits a wave can start anywhere.
func (r *Router) mayCover(q *wire.Query) bool {
	if !q.Range.Contains(r.Self.ID) || r.Crowds.Tired() {
		return false
	}
	var room [maxKnown]wire.Pointer
	members, early := r.known.Within(room[:0], q.Range, int(q.Quota)), min(earlyReach, int(q.Quota)/2)
	return len(members) < int(q.Quota) || len(members) > early && members[early].ID > r.Self.ID
}

// anyMember swaps a range's first hop inside it for any of its first members, so that they share the work of opening it.
func (r *Router) anyMember(q *wire.Query, next wire.Pointer) wire.Pointer {
	if q.Way != wire.ByID || q.Direct || !q.Range.Contains(next.ID) || q.Range.Contains(r.Self.ID) {
		return next
	}
	var room [earlyReach]wire.Pointer
	if members := r.known.Within(room[:0], q.Range, min(earlyReach, int(q.Quota)/2)); len(members) > 0 {
		return members[r.Self.Random.IntN(len(members))]
	}
	return next
}

// cover gives this gateway's word on a range, and sees to it that the rest of the range does.
func (r *Router) cover(q *wire.Query) {
	inside, flank := q.Range.Contains(r.Self.ID), q.Way == wire.Along
	if inside && q.Lookup {
		r.speak(q)
		return
	}
	strapped := flank && r.pace.strapped(q)
	if strapped {
		q.Run = nil // its word alone is the same for all origins, so that one bundle will do. They call the others
	}
	word := r.join(q)
	if flank && !inside || strapped {
		r.report(q, &word)
		return
	}
	var room [2 * fanOut]wire.Pointer
	members := r.withAdjacent(q, r.cutToQuota(q, room[:0]))
	// On a slow path each member names those beside it too, so that the origin can call whoever is missing at once.
	if opens := !flank && len(members) > runLength; !q.Direct && !q.Lookup && (opens || q.Doubt && len(members) > 0 || r.Pacer.RoundTrip() > base.SlowRoundTrip) {
		word.Roster = r.roster(q, members)
	}
	if len(word.Roster) > 0 && (q.Way == wire.Muster || !flank && r.pace.originCheaper(q)) {
		word.Unasked, word.Cut, q.Lossy = true, q.Cut, true
		r.answer(q, &word)
		return
	}
	part := *q
	part.Way, part.Careful, part.Weight, part.Run = wire.Along, false, 1, nil
	part.Doubt = q.Doubt && len(members) <= 2*runLength // a wide hole is not worth a query for each member
	if word.Roster != nil && len(members) > 0 {
		word.Due = wire.InPaceUnits(r.runsTake(&part, len(members)))
	}
	if inside {
		r.coverFromInside(q, part, &word, members)
		return
	}
	toward := base.SideOf(r.Self.ID, q.Range.From)
	word.Hoping = r.askLost(q)
	r.report(q, &word)
	part.Low, part.High = part.Low && toward == base.Left, part.High && toward == base.Right
	r.delegate(part, members, toward)
}

// join returns the run that a query has gathered, with this gateway added. A run that it does not continue is reported as it is.
func (r *Router) join(q *wire.Query) wire.Report {
	word := wire.Report{Left: r.Claims.Bound(base.Left), Right: r.Claims.Bound(base.Right), Twin: r.Self.TwinAt()}
	if len(q.Run) > 0 && word.Left != wire.BoundAt(q.Run[len(q.Run)-1].ID) {
		r.answer(q, &wire.Report{Run: q.Run, Left: q.Left, Right: wire.BoundAt(r.Self.ID)})
	} else if len(q.Run) > 0 {
		word.Run, word.Left = q.Run, q.Left
	}
	word.Run = append(word.Run, q.To)
	for side, asked := range [...]bool{base.Left: q.Range.From < r.Self.ID, base.Right: r.Self.ID < q.Range.To} {
		word.Dark = word.Dark || asked && !r.Claims.Vouches(base.Side(side))
		if n := r.Table.Adjacent(base.Side(side)); asked && q.Doubt && q.Way == wire.Beside && n != nil && r.pace.silent(n) {
			r.Detector.Probe(n)
		}
	}
	if n := r.Table.Adjacent(base.Right); n != nil && word.Right == wire.BoundAt(n.ID) && r.pace.slow(n) {
		word.Slow = wire.InPaceUnits(n.EchoTakes() - r.Pacer.RoundTrip())
	}
	word.Silent = r.Witness.Silent(r.claimedPart(q.Range))
	return word
}

// roster returns the members with the gateway on either side of them, as far as they fit a report.
func (r *Router) roster(q *wire.Query, members []wire.Pointer) []wire.Pointer {
	roster := make([]wire.Pointer, 0, len(members)+2)
	for flank := range r.known.Outward(q.Range.From, base.Left) {
		if q.Range.From <= r.Self.ID {
			roster = append(roster, flank)
		}
		break
	}
	roster = append(roster, members...)
	if q.Range.To < skipplus.MaxID && !q.Cut && r.Self.ID <= q.Range.To {
		roster = r.known.Within(roster, skipplus.Range{From: q.Range.To + 1, To: skipplus.MaxID}, len(roster)+1)
	}
	return wire.Fitting(roster, session.MaxMessageBytes*7/8)
}

// claimedPart returns the part of a range that this gateway's claims span.
func (r *Router) claimedPart(asked skipplus.Range) skipplus.Range {
	end := func(side base.Side, ofLine skipplus.ID) skipplus.ID {
		return [...]skipplus.ID{wire.BoundNone: r.Self.ID, wire.BoundGateway: r.Claims.Bound(side).ID, wire.BoundEnd: ofLine}[r.Claims.Bound(side).Kind]
	}
	return skipplus.Range{From: max(asked.From, end(base.Left, 0)), To: min(asked.To, end(base.Right, skipplus.MaxID))}
}

func (r *Router) report(q *wire.Query, word *wire.Report) {
	word.Cut = q.Cut && q.Range.To == r.Self.ID
	r.answer(q, word)
}

// coverFromInside shares out what lies to the left and far to the right, and carries the run on to the next member.
func (r *Router) coverFromInside(q *wire.Query, part wire.Query, word *wire.Report, members []wire.Pointer) {
	self := r.Self.ID
	middle, _ := placeOf(members, self)
	if q.Range.From < self {
		before := part
		before.Range.To, before.High, before.Cut = self-1, false, false
		r.delegate(before, members[:middle], base.Left)
	}
	r.Crowds.Ranged(q.Nonce, 1)
	after := members[middle:]
	if part.Low = false; self == q.Range.To {
		r.report(q, word)
		return
	}
	length, _ := r.plan(&part)
	if room := max(length-len(word.Run), 0); len(after) > room {
		rest := part
		rest.Range.From = after[room].ID
		r.delegate(rest, after[room:], base.Right)
		part.Range.To, part.High, part.Cut, after = after[room].ID-1, false, false, after[:room]
	}
	next, ok := r.nextInRun(&part, after)
	if ok && word.Right == wire.BoundAt(next.ID) && word.Slow == 0 && !word.Dark && word.Silent == nil && word.Roster == nil && !word.Twin.IsValid() {
		part.Run, part.Left = word.Run, word.Left
	} else {
		r.report(q, word)
	}
	if ok {
		part.Range.From = min(next.ID, part.Range.To)
		r.Forward(&part, next)
	}
}

// nextInRun returns the next member, or the flank if it must report.
func (r *Router) nextInRun(part *wire.Query, after []wire.Pointer) (wire.Pointer, bool) {
	if len(after) > 0 {
		return after[0], true
	}
	return r.flankToAsk(part, base.Right)
}

// flankToAsk returns the nearest neighbor on one side that is not doubted, if the query wants the flank there. For a slow
// flank this gateway gives the claims that it last heard, so that the answer about others does not wait for it.
func (r *Router) flankToAsk(q *wire.Query, side base.Side) (wire.Pointer, bool) {
	for n := range r.Table.Neighbors.Outward(r.Self.ID, side) {
		if n.Doubted() || ![...]bool{q.Low, q.High}[side] {
			continue
		}
		if r.pace.slow(n) && !q.Range.Contains(n.ID) && n.InOrder() && r.Claims.Bound(side) == wire.BoundAt(n.ID) {
			last := r.Witness.Suspicion(n)
			if r.answer(q, &last); [...]wire.Bound{last.Right, last.Left}[side] == wire.BoundAt(r.Self.ID) {
				break
			}
		}
		return n.Pointer, true
	}
	return wire.Pointer{}, false
}

// plan returns how many members a run passes, and how many runs this gateway starts at most.
// On a slow path a leg costs more than the bytes do, and the link may have no room for a long burst.
func (r *Router) plan(q *wire.Query) (length, most int) {
	length, most = runLength, max(fanOut*r.Self.Budget/base.DefaultBudget, 2)
	if q.Doubt || q.Lossy || r.Pacer.RoundTrip() > base.SlowRoundTrip {
		return 1, max(min(most, fanOut*runLength)/2, 2)
	}
	return length, min(most, fanOut*runLength)
}

// runsTake is how much later than this gateway's own report the last of a range's comes, if none is lost.
func (r *Router) runsTake(q *wire.Query, members int) base.Time {
	legs, most := r.plan(q)
	if members > legs*most {
		legs++
	}
	return base.Time(legs)*r.Pacer.RoundTrip()/2 + r.Pacer.Timeout(0)/8 + r.Pacer.AirTime(members*pacer.SmallPacket/4)
}

// cutToQuota returns the gateways known in a query's range, having shortened a range
// that holds more than the origin can take in at once. Hints thin out with distance,
// so the first few dozen of them stand for a bounded number of gateways.
func (r *Router) cutToQuota(q *wire.Query, room []wire.Pointer) []wire.Pointer {
	if q.Quota == 0 {
		return r.known.Within(room, q.Range, maxKnown)
	}
	keep := int(q.Quota)
	members := r.known.Within(room, q.Range, keep+1)
	if q.Quota = 0; len(members) > keep {
		members = members[:keep]
		q.Range.To, q.High, q.Cut = members[keep-1].ID, false, true
		if q.Range.From <= r.Self.ID {
			q.Range.To = max(q.Range.To, r.Self.ID)
		}
	}
	return members
}

// withAdjacent adds the adjacent neighbors that lie in a query's range, if they were left out for a missed receipt or two. The range needs their word all the same.
func (r *Router) withAdjacent(q *wire.Query, members []wire.Pointer) []wire.Pointer {
	for _, side := range base.BothSides {
		n := r.Table.Adjacent(side)
		if n == nil || !q.Range.Contains(n.ID) || n.PresumedDead() || n.Doubted() && !q.Doubt {
			continue
		}
		if i, found := placeOf(members, n.ID); !found {
			members = slices.Insert(members, i, n.Pointer)
		}
	}
	return members
}

func placeOf(members []wire.Pointer, id skipplus.ID) (int, bool) {
	return slices.BinarySearchFunc(members, id, func(p wire.Pointer, id skipplus.ID) int { return cmp.Compare(p.ID, id) })
}

// delegate splits a range into runs among the members known inside it. With none, the flank on that side is asked.
func (r *Router) delegate(q wire.Query, members []wire.Pointer, side base.Side) {
	if len(members) == 0 {
		if flank, ok := r.flankToAsk(&q, side); ok {
			r.Forward(&q, flank)
		}
		return
	}
	length, most := r.plan(&q)
	runs := min((len(members)+length-1)/length, most)
	r.Crowds.Ranged(q.Nonce, runs)
	for i := range runs {
		// The last run is the shortest, as the flank may have to be added to it.
		first, next := (i*len(members)+runs-1)/runs, ((i+1)*len(members)+runs-1)/runs
		part := q
		if i > 0 {
			part.Range.From, part.Low = members[first].ID, false
		}
		if i < runs-1 {
			part.Range.To, part.High, part.Cut = members[next].ID-1, false, false
		}
		r.Forward(&part, members[first])
	}
}

// askLost sends a lookup to the lost peer that it asks for, and reports whether there is one.
// A peer that is back is so found at once, and not denied until the next knock.
func (r *Router) askLost(q *wire.Query) bool {
	if !q.Lookup || r.Replier.Busy() {
		return false
	}
	pointer, ok := r.Contacts.Knocks.FindLost(q.Subject)
	return ok && r.Forward(q, pointer)
}
