// Package batch answers many ids through one gateway, within its budget.
//
// A lookup costs the gateway a datagram for one id, and a range about as much
// for a whole stretch. So a batch sorts its ids, asks those that lie close
// together as ranges, and looks up the rest. It has no clock and asks nothing
// itself, so the same code runs on a node and in the simulator.
package batch

import (
	"cmp"
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/gateway"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

const (
	// MaxInFlight is the most requests that a batch has under way.
	MaxInFlight = 2048
	// rangeTries is how often an id is asked in a range before it is asked alone.
	// One unsure gateway spoils a range, but no lookup of another.
	rangeTries = 2
	// maxTries counts both kinds. The last try is always a lookup.
	maxTries = rangeTries + 1
	// maxBusyRounds in a row end a batch: other clients are using up the budget.
	maxBusyRounds = 100
)

// Request is one question for the gateway.
type Request struct {
	// Range holds one id if Limit is zero, and is then a lookup.
	Range skipplus.Range
	Limit int

	stretch
	// weight is how many gateways are expected in the answer.
	weight int
}

// stretch is ids in order that have been tried equally often.
type stretch struct {
	ids   []skipplus.ID
	tries int
}

// Result is the last word on one id. Its Answer has the form of a lookup's.
type Result struct {
	ID skipplus.ID
	gateway.Answer
}

// Batch is the state of one batch. The driver calls Round once a round, asks what
// it returns, and gives each answer to Answer, until Done.
type Batch struct {
	waiting []stretch
	// open counts the ids without a result.
	open int
	// singly says that every id is looked up.
	singly bool
	pace   pace
	flying int
}

// New returns a batch of the distinct ids. Only lookups bring profiles, so one that wants them asks no range.
func New(ids []skipplus.ID, profiles bool, now gateway.Time, status gateway.Status) *Batch {
	all := stretch{ids: slices.Compact(slices.Sorted(slices.Values(ids)))}
	b := &Batch{open: len(all.ids), pace: newPace(now, status)}
	// A few ids are answered soonest one by one.
	b.singly = profiles || len(all.ids) <= status.Budget
	b.requeue(all)
	return b
}

// Done reports whether every id has had its result.
func (b *Batch) Done() bool { return b.open == 0 }

// Round returns the requests to start now. They are in id order, so that those for one region can share datagrams.
func (b *Batch) Round(now gateway.Time, status gateway.Status) (requests []*Request) {
	b.pace.review(now, status)
	for len(b.waiting) > 0 && b.flying < MaxInFlight && b.pace.allows(len(requests)) {
		request := b.take(status)
		b.pace.started(request.weight)
		b.flying++
		requests = append(requests, request)
	}
	return requests
}

func (b *Batch) take(status gateway.Status) *Request {
	head, limit := &b.waiting[0], b.pace.pageLimit()
	count, weight := 1, 1
	if head.tries < rangeTries && !b.singly && status.RosterTrusted {
		count, weight = group(head.ids, status.Roster, limit)
	}
	request := &Request{
		Range:   skipplus.Range{From: head.ids[0], To: head.ids[count-1]},
		stretch: stretch{head.ids[:count], head.tries}, weight: weight,
	}
	if count > 1 {
		request.Limit = limit
	}
	if head.ids = head.ids[count:]; len(head.ids) == 0 {
		b.waiting = b.waiting[1:]
	}
	return request
}

func (b *Batch) requeue(s stretch) {
	if len(s.ids) > 0 {
		b.waiting = append(b.waiting, s)
	}
}

// Answer takes the answer to a request, and returns the results that it settles.
func (b *Batch) Answer(request *Request, answer gateway.Answer) []Result {
	b.flying--
	b.pace.ended(request.weight, answer)
	results := b.settle(request, answer)
	b.open -= len(results)
	return results
}

func (b *Batch) settle(request *Request, answer gateway.Answer) []Result {
	switch {
	case answer.Outcome == gateway.Complete:
		return b.settlePage(request, answer)
	case answer.Outcome != gateway.Retry:
		return []Result{{request.ids[0], answer}}
	case b.hopeless(answer.Reason):
		return b.abandon(request, answer.Reason)
	case answer.Reason == gateway.ReasonBusy:
		b.requeue(request.stretch)
		return nil
	case request.Limit > 0:
		return b.settlePage(request, answer)
	case request.tries+1 >= maxTries:
		return []Result{{request.ids[0], answer}}
	}
	b.requeue(stretch{request.ids, rangeTries})
	return nil
}

// hopeless reports whether a refusal is about the asking gateway, so that every other id would fare the same.
func (b *Batch) hopeless(reason gateway.Reason) bool {
	return reason == gateway.ReasonNotJoined || reason == gateway.ReasonIsolated || reason == gateway.ReasonStopping ||
		reason == gateway.ReasonBusy && b.pace.busyRounds >= maxBusyRounds
}

func (b *Batch) abandon(request *Request, reason gateway.Reason) (results []Result) {
	for _, s := range append(b.waiting, request.stretch) {
		for _, id := range s.ids {
			results = append(results, Result{id, gateway.Answer{Reason: reason}})
		}
	}
	b.waiting = nil
	return results
}

// settlePage finds the ids among a page's members. Only a complete page shows that the others are absent.
func (b *Batch) settlePage(request *Request, page gateway.Answer) (results []Result) {
	complete, rest := page.Outcome == gateway.Complete, stretch{tries: request.tries}
	for _, id := range request.ids {
		if member := about(id, page.Members); len(member) > 0 {
			results = append(results, Result{id, gateway.Answer{Outcome: gateway.Found, Gateway: member[0], Conflict: about(id, page.Conflict)}})
		} else if complete && (!page.More || id < page.Next) {
			absent := gateway.Answer{Outcome: gateway.NotFound, Silent: about(id, page.Silent), Partitioned: page.Partitioned}
			results = append(results, Result{id, absent})
		} else {
			rest.ids = append(rest.ids, id)
		}
	}
	if !complete || len(results) == 0 {
		rest.tries++
	}
	b.requeue(rest)
	return results
}

// about returns those of the sorted pointers that name id.
func about(id skipplus.ID, pointers []wire.Pointer) []wire.Pointer {
	from := position(pointers, id)
	to := from
	for to < len(pointers) && pointers[to].ID == id {
		to++
	}
	return pointers[from:to:to]
}

// position counts the sorted pointers that lie before id.
func position(pointers []wire.Pointer, id skipplus.ID) int {
	i, _ := slices.BinarySearchFunc(pointers, id, func(p wire.Pointer, id skipplus.ID) int { return cmp.Compare(p.ID, id) })
	return i
}
