package search

import (
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// The reasons that concern leaves.
const (
	ReasonLeafSilent Reason = "a leaf does not answer, and its lease has yet to lapse"
	ReasonMetered    Reason = "a leaf's data plan pays for no more calls now: ask with a longer max_age"
	ReasonLeafAsks   Reason = "a leaf can only look up and list: ask a gateway that is not one"
	ReasonHostBusy   Reason = "this leaf's host is overloaded: ask less, or add hosts"
	ReasonNoHost     Reason = "no host of leaves has answered in time"
)

// Leaf is what an answer says of a gateway that is one. If it is behind NAT, its pointer has no address.
type Leaf struct {
	ID skipplus.ID
	// Heard is how long ago its host last heard it.
	Heard time.Duration
}

// ForLeaf returns an answer as a host passes it on. That may be too long for one datagram.
func (a *Answer) ForLeaf() wire.Outcome {
	m := wire.Outcome{Partitioned: a.Partitioned, More: a.More, Next: a.Next, Reason: []byte(a.Reason)}
	m.Definite, m.Partial = a.Outcome != Retry && a.Outcome != Partial, a.Outcome == Partial
	pointers, details := a.Members, a.Details
	if a.Outcome == Found {
		pointers, details = []wire.Pointer{a.Gateway}, []wire.Detail{{Given: true, Profile: a.Profile}}
	}
	gateways := make([]wire.Gateway, len(pointers))
	for i, pointer := range pointers {
		g := &gateways[i]
		g.Pointer = pointer
		if i < len(details) {
			g.Detail = details[i]
		}
		g.Marks = wire.AddressMarks{
			Relayed: slices.Contains(a.Relayed, g.ID), Translated: slices.Contains(a.Translated, g.ID),
		}
		if at := slices.IndexFunc(a.Leaves, func(leaf Leaf) bool { return leaf.ID == g.ID }); at >= 0 {
			g.HeardMs = uint32(max(a.Leaves[at].Heard/time.Millisecond, 1))
		}
		if at := slices.Index(a.Conflict, pointer); at >= 0 && at+1 < len(a.Conflict) {
			g.Twin = a.Conflict[at+1].Address
		}
	}
	m.Gateways = gateways
	return m
}

// FromHost is the inverse of [Answer.ForLeaf].
func FromHost(m *wire.Outcome, isRange, detailed bool) Answer {
	a := Answer{Reason: Reason(m.Reason), Partitioned: m.Partitioned}
	for _, g := range m.Gateways {
		a.list([]wire.Word{g.Word}, detailed || !isRange)
		if g.HeardMs > 0 {
			a.Leaves = append(a.Leaves, Leaf{g.ID, time.Duration(g.HeardMs) * time.Millisecond})
		}
	}
	switch {
	case m.Partial:
		a.Outcome = Partial
	case !m.Definite:
	case isRange:
		a.Outcome, a.More, a.Next = Complete, m.More, m.Next
	case len(a.Members) == 0:
		a.Outcome = NotFound
	default:
		a.Outcome, a.Gateway, a.Profile = Found, a.Members[0], a.Details[0].Profile
		a.Members, a.Details = nil, nil
	}
	return a
}

// CountIn adds an answer to the counts of those that clients have had.
func (a *Answer) CountIn(c *base.Counters) {
	if a.Outcome != Partial {
		*[...]*uint64{Retry: &c.Retry, Found: &c.Found, NotFound: &c.NotFound, Complete: &c.Complete}[a.Outcome]++
	}
}
