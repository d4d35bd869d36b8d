package gateway

import (
	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/contact"
	"fernmoor.example/fernmoor/internal/protocol/search"
)

// Time is a reading of the driver's monotonic clock.
type Time = base.Time

// Event is a change in a gateway's state.
type Event = base.Event

// EventKind says what an Event is about.
type EventKind = base.EventKind

// Counters only grow while a gateway runs.
type Counters = base.Counters

// Warning is trouble that holds now.
type Warning = base.Warning

// WarningCode is a stable name for a kind of trouble.
type WarningCode = base.WarningCode

// Planted is a pointer for Plant.
type Planted = contact.Planted

// The kinds of event and of trouble.
const (
	EventJoined          = base.EventJoined
	EventUnjoined        = base.EventUnjoined
	EventNeighborAdded   = base.EventNeighborAdded
	EventNeighborRemoved = base.EventNeighborRemoved
	EventPeerLost        = base.EventPeerLost
	EventRosterChanged   = base.EventRosterChanged
	EventRateChanged     = base.EventRateChanged

	WarnIsolated           = base.WarnIsolated
	WarnPartitioned        = base.WarnPartitioned
	WarnWrongKey           = base.WarnWrongKey
	WarnRetiredKey         = base.WarnRetiredKey
	WarnOtherVersion       = base.WarnOtherVersion
	WarnDuplicateID        = base.WarnDuplicateID
	WarnUnreachableAddress = base.WarnUnreachableAddress
	WarnRelayed            = base.WarnRelayed
	WarnRepliesOnly        = base.WarnRepliesOnly
	WarnLinkOutage         = base.WarnLinkOutage
	WarnSlowLink           = base.WarnSlowLink
	WarnLossyLink          = base.WarnLossyLink
	WarnShortOfCPU         = base.WarnShortOfCPU
	WarnOverBudget         = base.WarnOverBudget
	WarnHighDegree         = base.WarnHighDegree
)

// LookupRequest asks where one gateway is.
type LookupRequest = search.LookupRequest

// RangeRequest asks for the first gateways of a range.
type RangeRequest = search.RangeRequest

// Answer ends a request.
type Answer = search.Answer

// Outcome is the kind of an Answer.
type Outcome = search.Outcome

// Reason says why an Answer is Retry.
type Reason = search.Reason

// The outcomes and the reasons.
const (
	Retry    = search.Retry
	Found    = search.Found
	NotFound = search.NotFound
	Complete = search.Complete

	ReasonNotJoined  = search.ReasonNotJoined
	ReasonIsolated   = search.ReasonIsolated
	ReasonBusy       = search.ReasonBusy
	ReasonOverloaded = search.ReasonOverloaded
	ReasonRepairing  = search.ReasonRepairing
	ReasonTimeout    = search.ReasonTimeout
	ReasonStopping   = search.ReasonStopping

	OverloadAdvice = search.OverloadAdvice
)
