// Package route takes each query one step further, answers it, or hands it back to be kept.
//
// A query about one gateway goes to its kin, who share the most bits with it. They are its neighbors, so they
// reach it if it runs and have tenure for it if it does not, and they lie all over the line. Each hop is closer
// kin than the last, and a query that is sent aside goes no further, so there are no loops.
package route

import (
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/contact"
	"fernmoor.example/fernmoor/internal/protocol/detector"
	"fernmoor.example/fernmoor/internal/protocol/known"
	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/pacer"
	"fernmoor.example/fernmoor/internal/protocol/reply"
	"fernmoor.example/fernmoor/internal/protocol/roster"
	"fernmoor.example/fernmoor/internal/protocol/session"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/tenure"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

const (
	// maxHops backs up the rule that each hop gets strictly closer.
	maxHops = 24
	// repeatsKept is plenty, since a repeat leaves right behind the first.
	repeatsKept = 16
	// joinersAsked bounds the copies that a joining best kin sends to other joiners on one side, as in a cold start.
	joinersAsked = 3
)

// Parts are the layers that routing works with.
type Parts struct {
	Self     *base.Self
	Port     *session.Port
	Pacer    *pacer.Pacer
	Table    *overlay.Table
	Detector *detector.Detector
	Contacts *contact.Contacts
	Tenure   *tenure.Tenure
	Roster   *roster.Roster
	Replier  *reply.Replier
	View     View
	// Profile is returned with each answer to a lookup of this gateway.
	Profile []byte
}

// Router handles the queries that pass this gateway.
type Router struct {
	Parts
	known    known.Gateways
	receipts receipts
	repeats  []queryKey
	demand   demand
	crowds   crowds
	standing standing
	early    early
	// kept are the queries that have ended here unanswered, until Kept hands them over.
	kept []wire.Query
	// introducedAt is when slow neighbors were last introduced to their kin.
	introducedAt base.Time
	// passedOn is the last gateway that this one introduced to its likely neighbors, at passedOnAt.
	passedOn   skipplus.ID
	passedOnAt base.Time
}

// New returns a router with no query in hand.
func New(parts Parts) Router { return Router{Parts: parts, known: known.In(parts.Self, parts.Table)} }

// Center reports whether this gateway may ask far more than its neighbors can carry, as a control center does.
func (r *Router) Center() bool { return r.Self.Budget > 2*base.DefaultBudget }

// squeezed reports whether this gateway has so small a part of a shared channel that its repair takes seconds.
func (r *Router) squeezed() bool {
	return r.Pacer.Shared() && base.Time(r.Detector.Slack())*wire.SlackUnit > time.Second
}

// queryKey tells a query from all others but its repeat.
type queryKey struct {
	ticket     wire.Ticket
	subject    skipplus.ID
	copy, hops uint8
}

// OnQuery takes in a query.
func (r *Router) OnQuery(from *session.Sender, q *wire.Query) {
	if q.To.ID != r.Self.ID || q.Hops >= maxHops || r.Self.Behind() && q.Subject != r.Self.ID && q.Purpose != wire.Open {
		return
	}
	if q.Receipt != 0 {
		r.giveReceipt(from.Address, q.Receipt)
	}
	if key := (queryKey{q.Ticket, q.Subject, q.Copy, q.Hops}); q.Twice {
		if slices.Contains(r.repeats, key) {
			return
		}
		r.repeats = append(r.repeats[max(0, len(r.repeats)-repeatsKept+1):], key)
	}
	if !q.Origin.IsValid() {
		q.Origin = from.Address
	}
	q.Receipt, q.Hops = 0, q.Hops+1
	if q.Origin == q.To.Address && q.Subject != r.Self.ID {
		q.Hops, q.Passed, q.Path = 0, 0, nil // it is back at its origin, and its way begins here
	} else if q.Trace {
		q.Path = append(q.Path[:min(len(q.Path), maxHops)], r.Self.ID)
	}
	if q.Trace && q.Doubt && r.Pacer.Afford(1) {
		r.Replier.Directly(&wire.Report{Finding: wire.Passing}, reply.AskerOf(q))
	}
	r.step(q, 0)
}

// step takes a query one step, after some hops have failed to give a receipt for it.
func (r *Router) step(q *wire.Query, failures uint8) {
	switch {
	case q.Purpose == wire.Expect:
		r.tellRoster(q)
	case q.Way == wire.Help, q.Way == wire.Last && q.Purpose == wire.List:
		r.keep(q)
	case q.Purpose == wire.List:
		r.toCollector(q, failures)
	case q.Purpose == wire.Introduce:
		r.introduce(q, failures)
	case q.Way == wire.ByID:
		r.follow(q, failures)
	case q.Subject == r.Self.ID:
		r.speak(q)
	default:
		r.seek(q, failures)
	}
}

// seek takes a query toward those who can speak for its subject.
func (r *Router) seek(q *wire.Query, failures uint8) {
	subject, trusted := r.known.Find(q.Subject)
	held := r.Table.Neighbors.Find(q.Subject) != nil
	if trusted && r.goesStraight(q) && (q.Way != wire.Last || !held) {
		r.Forward(q, subject) // nothing is gained by going around it, and a popular one would pay for the receipts
		return
	}
	switch {
	case held || q.Way == wire.Last || r.Tenure.Expects(q.Subject) || r.Tenure.Judge(q.Subject, tenure.Settled) != tenure.Outside:
		r.end(q)
	case q.Shared: // its sender keeps it too
	case r.gathers(q) && failures == 0:
		q.Way = wire.Help
		r.keep(q)
	case r.refer(q, failures), r.climb(q, failures):
	default:
		// This gateway is the best kin that runs. If closer kin have just died, it is not yet those who can deny.
		q.Way = wire.Last
		if r.Tenure.Judge(q.Subject, tenure.Recent) == tenure.Outside && r.Pacer.State() < pacer.Full {
			for _, other := range r.mayDeny(q.Subject, q.Doubt) {
				if q.Passed&q.Mark(other.ID) == 0 {
					r.Forward(q, other)
				}
			}
		}
		r.end(q)
	}
}

// mayDeny returns those who are likeliest to have tenure for an id whose best kin is this gateway. If that is still joining, so may
// they all be. The nearest acknowledged neighbor on either side of the id may then have it from before they came.
// Nearer joiners keep a retry too, since one may gain tenure while it waits, and outlast this run.
func (r *Router) mayDeny(id skipplus.ID, retry bool) []wire.Pointer {
	others := r.known.LikelyNeighbors(r.known.Subject(id))
	if r.Self.Joined && r.Pacer.AmongChannels() && len(others) > 1 {
		i := r.Self.Random.IntN(len(others))
		return others[i : i+1] // each retry draws another
	}
	if r.Self.Joined {
		return others
	}
	for _, side := range base.BothSides {
		joiners := 0
		for n := range r.Table.Neighbors.Outward(id, side) {
			if n.Doubted() || n.Joining && (!retry || joiners == joinersAsked || !r.Pacer.Afford(joinersAsked)) {
				continue
			}
			if !slices.Contains(others, n.Pointer) {
				others = append(others, n.Pointer)
			}
			if !n.Joining {
				break
			}
			joiners++
		}
	}
	return others
}

// goesStraight reports whether any gateway that knows the address of a query's subject may send it there.
func (r *Router) goesStraight(q *wire.Query) bool {
	if q.Purpose == wire.Locate {
		return !q.Doubt && !r.Table.Shielded(q.Subject)
	}
	return !q.Doubt && !r.Table.Spares(q.Subject)
}

// gathers reports whether this hop holds a retry for a popular id, and asks once for all that come, so that they do not all reach
// its few keepers. A gatherer's own query has a weight and is never held, so no two wait for each other.
func (r *Router) gathers(q *wire.Query) bool {
	retry := q.Purpose == wire.Locate && q.Doubt && q.Origin.IsValid() && !q.Trace
	return retry && q.Weight == 0 && r.Self.Joined && r.Table.Spares(q.Subject)
}

// end denies a query's subject, or keeps the query until that can be done or the subject has spoken.
func (r *Router) end(q *wire.Query) {
	r.count(q)
	if _, lost := r.Contacts.Knocks.FindLost(q.Subject); lost || r.Tenure.Judge(q.Subject, AgeFor(q)) != tenure.Absent {
		r.keep(q)
		return
	}
	r.Replier.Reply(r.View.Qualify(&wire.Report{Finding: wire.Result, Range: skipplus.Only(q.Subject), SilentMs: r.SilentMs(q.Subject)}), reply.AskerOf(q))
}

// AgeFor returns how old a tenure must be to deny a query's subject.
func AgeFor(q *wire.Query) tenure.Age {
	if q.Way == wire.Last {
		return tenure.Recent
	}
	return tenure.Settled
}

// refer sends a query to a neighbor that holds its subject, and reports whether there is one.
func (r *Router) refer(q *wire.Query, failures uint8) bool {
	var best *overlay.Neighbor
	holders, far := 0, q.Doubt && !r.Table.Spares(q.Subject)
	for n := range r.known.Holders(q.Subject) {
		if q.Passed&q.Mark(n.ID) != 0 {
			continue
		}
		// The farthest from a silent gateway is likeliest to have outlived it. A popular one needs all its neighbors.
		if holders++; best == nil || far && skipplus.Distance(n.ID, q.Subject) > skipplus.Distance(best.ID, q.Subject) || !far && r.Self.Random.IntN(holders) == 0 {
			best = n
		}
	}
	if best != nil {
		r.relay(q, wire.Last, best.Pointer, failures)
	}
	return best != nil
}

// climb sends a query to closer kin of its subject, and reports whether any is known.
func (r *Router) climb(q *wire.Query, failures uint8) bool {
	choices := 1
	if r.Table.Spares(q.Subject) && q.Purpose != wire.List {
		choices = known.MaxKin
	}
	var room [known.MaxKin]wire.Pointer
	closer := r.known.CloserKin(room[:0], r.known.Subject(q.Subject), choices)
	if len(closer) > 0 {
		r.relay(q, wire.ByKin, closer[r.Self.Random.IntN(len(closer))], failures)
	}
	return len(closer) > 0
}

// toCollector takes a query to the best kin of its range's name, which leaves the work to a neighbor if that is far better placed.
func (r *Router) toCollector(q *wire.Query, failures uint8) {
	if r.climb(q, failures) {
		return
	}
	r.count(q)
	n := r.BetterPlaced()
	if n == nil && !r.Self.Joined {
		n = r.Table.QuickestToSearch()
	}
	if n == nil || failures > 0 {
		r.keep(q)
		return
	}
	r.relay(q, wire.Last, n.Pointer, failures)
}

// BetterPlaced returns a neighbor that seems to need far less time than this gateway to call a feeder, or nil.
func (r *Router) BetterPlaced() *overlay.Neighbor {
	n, cost := r.Table.QuickestToSearch(), r.Pacer.Cost()
	// A range takes about three rounds of calls, and a neighbor adds a round trip.
	if n == nil || n.Suspect(r.Self.Now) || cost < 2*base.UsualCost || 3*n.Cost()+n.EchoTakes() > 5*cost/2 {
		return nil
	}
	if fragile, _ := n.Jam(); fragile || r.Pacer.Fragile() {
		return nil // a jam comes and goes faster than round trips are measured, and may hold both
	}
	return n
}

// follow takes a query along the line, to a member of its range or else to a gateway beside it.
func (r *Router) follow(q *wire.Query, failures uint8) {
	own := skipplus.Distance(r.Self.ID, q.Subject)
	// Gateways that are near each other tend to fail together, so each failure leads further from the last.
	next, found := r.nearest(q.Subject, 1<<(2*failures)/4, own)
	if q.Range.Contains(r.Self.ID) || !found {
		r.speak(q)
		return
	}
	r.relay(q, wire.ByID, next, failures)
}

// nearest returns the known gateway that is nearest to an id, after passing over some, if any is within a distance.
func (r *Router) nearest(id skipplus.ID, skip int, within uint64) (next wire.Pointer, found bool) {
	for pointer := range r.known.Nearest(id) {
		if skip < 0 || skipplus.Distance(pointer.ID, id) >= within {
			break
		}
		next, found, skip = pointer, true, skip-1
	}
	return next, found
}

// Forward sends a query, and forgets it.
func (r *Router) Forward(q *wire.Query, to wire.Pointer) { r.forward(q, to, q.Purpose != wire.Call) }

// Call is Forward for a search's query to its subject. Those of a client's go ahead of others' queries, since the lobby has paced them.
func (r *Router) Call(q *wire.Query, subject wire.Pointer, forClient bool) {
	r.forward(q, subject, forClient || q.Purpose != wire.Call)
}

func (r *Router) forward(q *wire.Query, to wire.Pointer, ownFirst bool) {
	if q.Way != wire.Help && (to.ID != q.Subject || q.Leg != 0) && r.Tenure.Vetoes.Burdens(to.Address) {
		return // its origin has the ways search, which ask once for all
	}
	sent, lane := *q, pacer.Queries
	ferries := q.Purpose == wire.List && q.Leg != 0
	if q.Purpose == wire.Introduce || ferries || q.Leg == wire.Scout {
		lane = pacer.Notices // the queries that it would spare must not crowd it out
	}
	sent.To, sent.Twice = to, q.Twice || r.Pacer.Lossy()
	if q.Origin.IsValid() {
		r.Self.Counters.Forwarded++
		if to.ID != q.Subject && q.Hops > 0 {
			sent.Passed |= q.Mark(r.Self.ID)
		} else {
			sent.Passed = 0
		}
	} else if ownFirst && r.Pacer.Waiting(pacer.Queries) > 0 && r.Pacer.Waiting(pacer.Notices) < base.MinBudget {
		lane = pacer.Notices // this gateway's own few queries could be shut out for good by others'
	}
	r.Replier.Post(lane, to.Address, &sent, sent.Twice && q.Weight <= 1 && !r.narrow(to.ID)) // a narrow link loses most in its own queue
	// A collector would tell only the members.
	if q.Purpose != wire.Call {
		r.tellCrowds(lane, to.Address)
	}
}

func (r *Router) keep(q *wire.Query) {
	if len(r.kept) < 16*r.Self.Budget {
		kept := *q
		kept.Path = slices.Clone(q.Path)
		r.kept = append(r.kept, kept)
	}
}

// Kept hands over the queries that have ended here unanswered.
func (r *Router) Kept() []wire.Query {
	kept := r.kept
	r.kept = nil
	return kept
}

// Advance does the work that is due.
func (r *Router) Advance() {
	r.answerEarly()
	r.goAroundSilent()
	r.introduceSlow()
	r.repeatWord()
}

// DueAt returns when Advance is next needed.
func (r *Router) DueAt() base.Time {
	at := min(r.receiptDueAt(), r.beatDueAt())
	if r.Tenure.Bereaved() || r.squeezed() {
		at = min(at, r.introducedAt+introduceEvery)
	}
	return at
}
