package directory

import (
	"cmp"
	"net/netip"
	"slices"
)

// MaxGroupPeers is the most [Group.Peers].
const MaxGroupPeers = 8

// Health is how the gateways of a range are doing. Each gave its own word, after the request began.
// A leaf's is that of its last keep-alive.
type Health struct {
	// Answered counts the gateways that did.
	Answered int `json:"answered"`
	// Versions and Keys sort them all, the commonest first. That group names nobody, and the others are those that differ.
	// A value of Keys is a gateway's fingerprints with commas between, the sealing key first. A leaf with a certificate has none.
	Versions []Group `json:"versions"`
	Keys     []Group `json:"keys"`
	// Issuers and Settings do so with the gateways whose [Setup] has those.
	Issuers  []Group `json:"issuers,omitempty"`
	Settings []Group `json:"settings,omitempty"`
	// Gateways has each that answered, in id order.
	Gateways []GatewaySetup `json:"gateways,omitempty"`
	// Warnings has a group for each code that some gateway reports.
	Warnings []Group `json:"warnings"`
	// Unanswered were listed as running, and then did not answer.
	Unanswered []ID `json:"unanswered"`
	// Silent are known to have stopped answering. As in [Caveats], it may lack some.
	Silent []ID `json:"silent"`
	// Unlisted are the stretches that could not be listed, so their gateways are in no count.
	Unlisted []Stretch `json:"unlisted"`
	// Partitioned is as in [Caveats].
	Partitioned bool `json:"partitioned,omitempty"`
}

// Group is the gateways that share a value, such as a version or a warning.
type Group struct {
	Value string `json:"value"`
	Count int    `json:"count"`
	// IDs are in order.
	IDs []ID `json:"ids,omitempty"`
	// Peers are up to eight of the other parties to a warning.
	Peers []netip.AddrPort `json:"peers,omitempty"`
}

// SortGroups puts the largest first, and leaves the ids out of so many.
func SortGroups(groups []Group, unnamed int) {
	slices.SortFunc(groups, func(a, b Group) int { return cmp.Or(b.Count-a.Count, cmp.Compare(a.Value, b.Value)) })
	for i := range min(unnamed, len(groups)) {
		groups[i].IDs = nil
	}
}

// Stretch is a [Range] as JSON spells it.
type Stretch struct {
	From ID `json:"from"`
	To   ID `json:"to"`
}

// Err is nil if the report covers every running gateway of its range, and else a [*RetryError] such as [ErrConflict].
func (h Health) Err() error {
	switch {
	case len(h.Unlisted) > 0:
		return &RetryError{Reason: "a part of the range could not be listed", After: RetryAfter}
	case len(h.Unanswered) > 0:
		return &RetryError{Reason: "some gateways did not answer", After: RetryAfter}
	case slices.ContainsFunc(h.Warnings, func(g Group) bool { return g.Value == WarnDuplicateID }):
		return ErrConflict // The twin is in no count.
	}
	return nil
}
