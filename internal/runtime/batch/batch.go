// Package batch looks many ids up through one gateway, within its budget.
//
// It has no clock and asks nothing itself, so the same code runs on a node and in the simulator.
package batch

import (
	"cmp"
	"iter"
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/gateway"
	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

const (
	// MaxInFlight is the most lookups that a batch has under way.
	MaxInFlight = 2048
	maxTries    = 3
	// maxBusyRounds in a row end a batch: other clients are using up the budget.
	maxBusyRounds = 100
)

// Request is one lookup for the gateway.
type Request struct {
	ID    skipplus.ID
	tries uint8
	// firstBit is the highest of the id's bits.
	firstBit uint8
}

// Result is the last word on one id.
type Result struct {
	ID skipplus.ID
	search.Answer
}

// Batch is the state of one batch. The driver calls Round once a round, asks what
// it returns, and gives each answer to Answer, until Done.
type Batch struct {
	waiting []Request
	flying  int
	pace    pace
}

// New returns a batch of the distinct ids.
func New(ids []skipplus.ID, now base.Time, status gateway.Status) *Batch {
	waiting := make([]Request, len(ids))
	for i, id := range ids {
		waiting[i] = Request{ID: id, firstBit: uint8(skipplus.BitsOf(status.Network, id) >> 63)}
	}
	// A lookup's first hop lies near its id and shares its first bits. In this order, those that start together share datagrams.
	// More bits made it no faster, and had more requests refused.
	slices.SortFunc(waiting, func(a, b Request) int { return cmp.Or(cmp.Compare(a.firstBit, b.firstBit), byID(a, b)) })
	return &Batch{waiting: slices.Compact(waiting), pace: newPace(now, status)}
}

func byID(a, b Request) int { return cmp.Compare(a.ID, b.ID) }

// Done reports whether every id has had its result.
func (b *Batch) Done() bool { return len(b.waiting) == 0 && b.flying == 0 }

// Round returns the lookups to start now.
func (b *Batch) Round(now base.Time, status gateway.Status) (requests []Request) {
	b.pace.review(now, status)
	for len(b.waiting) > 0 && b.flying < MaxInFlight && b.pace.allows(len(requests), b.flying) {
		requests, b.waiting = append(requests, b.waiting[0]), b.waiting[1:]
		b.flying++
	}
	return requests
}

// Answer takes the answer to a request, and returns the results that it settles.
func (b *Batch) Answer(request Request, answer search.Answer) iter.Seq[Result] {
	b.flying--
	b.pace.ended(answer)
	if answer.Reason != search.ReasonBusy {
		request.tries++
	}
	switch {
	case answer.Outcome == search.Retry && b.hopeless(answer.Reason):
		return b.abandon(request, answer.Reason)
	case answer.Outcome != search.Retry || request.tries >= maxTries:
		return slices.Values([]Result{{request.ID, answer}})
	}
	b.waiting = append(b.waiting, request)
	return slices.Values([]Result{})
}

// hopeless reports whether a refusal is about the asking gateway, so that every other id would fare the same.
func (b *Batch) hopeless(reason search.Reason) bool {
	return reason == search.ReasonNotJoined || reason == search.ReasonIsolated || reason == search.ReasonStopping ||
		reason == search.ReasonBusy && b.pace.busyRounds >= maxBusyRounds
}

// abandon makes each result only when it is read: those of a full batch would take 16 MiB.
func (b *Batch) abandon(last Request, reason search.Reason) iter.Seq[Result] {
	requests := slices.Concat(b.waiting, []Request{last})
	b.waiting = nil
	return func(yield func(Result) bool) {
		for _, request := range requests {
			if !yield(Result{request.ID, search.Answer{Reason: reason}}) {
				return
			}
		}
	}
}
