package search

import (
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// LookupRequest asks where one gateway is.
type LookupRequest struct {
	// Tag is the caller's own, and comes back in the Answer. It names its [Owner], so a driver counts up from zero.
	Tag     uint64
	ID      skipplus.ID
	Timeout time.Duration
	// Trace asks for Answer.Path.
	Trace bool
	// MaxAge is how long before the request a leaf may have run, and be found with no call.
	MaxAge time.Duration
}

// RangeRequest asks for the first Limit gateways of a range.
type RangeRequest struct {
	Tag     uint64
	Range   skipplus.Range
	Limit   int
	Timeout time.Duration
	// Flanks asks for Answer.Flanks.
	Flanks bool
	// Detailed asks for Answer.Details, and Streamed for Partial answers before the last.
	Detailed, Streamed bool
	// MaxAge is as for a lookup.
	MaxAge time.Duration
}

// Outcome is the kind of an Answer.
type Outcome uint8

// The outcomes. A lookup ends Found, NotFound or Retry; a range, Complete or Retry.
const (
	Retry Outcome = iota
	Found
	NotFound
	Complete
	// Partial ends nothing. It has the Members, Waiting and Silent of a streamed range that are new since the last.
	Partial
)

// String returns the outcome's name in the HTTP API.
func (o Outcome) String() string {
	return [...]string{"retry", "found", "not_found", "complete", "partial"}[o]
}

// Reason says, in plain words, why an Answer is Retry.
type Reason string

// OverloadAdvice ends each reason that blames overload.
const OverloadAdvice = "ask less, or raise its --budget if link and CPU allow"

// The reasons. ReasonBusy refuses a request at once, and ReasonOverloaded ends one that was tried.
const (
	ReasonNotJoined  Reason = "this gateway has not joined yet"
	ReasonIsolated   Reason = "this gateway has no neighbors"
	ReasonBusy       Reason = "this gateway is overloaded, being over its message budget or short of CPU: " + OverloadAdvice
	ReasonOverloaded Reason = "this gateway is overloaded, so the request waited too long for its message budget: " + OverloadAdvice
	ReasonRepairing  Reason = "that part of the directory is being repaired"
	ReasonFirewall   Reason = "a firewall lets only replies in to this gateway"
	ReasonTimeout    Reason = "no answer in time"
	ReasonStopping   Reason = "this gateway is stopping"
)

// Answer ends a request. Its slices belong to the driver.
type Answer struct {
	Tag     uint64
	Outcome Outcome
	Reason  Reason

	// Gateway, Profile, Hops and Path describe a Found answer. Path lists the
	// gateways that the lookup passed after its origin, the target last.
	Gateway wire.Pointer
	Profile []byte
	Hops    int
	Path    []skipplus.ID

	// Members are a range's gateways in id order; with Retry, those confirmed so far.
	Members []wire.Pointer
	// Details, if asked for, has one for each of Members, or none on a narrow link. Some may not have been given.
	Details []wire.Detail
	// Waiting, with Partial, are expected and have neither answered nor been denied. Each has its last address, if that is known.
	Waiting []wire.Pointer
	// Unconfirmed, with a range's Retry, are the expected that were neither confirmed nor ruled out, if those are known and few.
	Unconfirmed []wire.Awaited
	// More says that a Complete page ends before the range does. The next starts at Next.
	More bool
	Next skipplus.ID
	// Flanks, with a Complete range that is empty, are the gateways beside it, if they were found in time.
	Flanks []wire.Pointer

	// Silent lists, in id order, the gateways asked about that are known to have
	// stopped answering lately. It may lack some. It is empty with Found.
	Silent []wire.Pointer
	// SilentFor, with NotFound, is how long that id has been silent at the least. It is zero for an unknown id.
	SilentFor time.Duration
	// Conflict has two entries for each gateway of the answer whose id another uses too: itself, then the other.
	Conflict []wire.Pointer
	// Relayed and Translated are, in id order, the gateways of the answer that have those [wire.AddressMarks].
	Relayed, Translated []skipplus.ID
	// Partitioned, with NotFound, Complete or Partial, says that this gateway reached less than half of the fleet it knew,
	// or had yet to recover from that, at some time since the request Began.
	Partitioned bool
	Began       time.Duration

	// Condition is what an inquiry has found.
	Condition *wire.Condition

	// Leaves has an entry for Gateway, or for each of Members, that is a leaf.
	Leaves []Leaf
}

// list adds members to an answer.
func (a *Answer) list(words []wire.Word, detailed bool) {
	a.Members = slices.Grow(a.Members, len(words))
	for _, word := range words {
		if a.Members = append(a.Members, word.Pointer); detailed {
			a.Details = append(a.Details, word.Detail)
		}
		a.noteWord(word)
	}
}

// noteWord takes in what a word says beside the gateway's address and profile.
func (a *Answer) noteWord(word wire.Word) {
	if word.Marks.Relayed {
		a.Relayed = append(a.Relayed, word.ID)
	}
	if word.Marks.Translated {
		a.Translated = append(a.Translated, word.ID)
	}
	if word.Twin.IsValid() {
		a.Conflict = append(a.Conflict, word.Pointer, wire.Pointer{ID: word.ID, Address: word.Twin})
	}
}
