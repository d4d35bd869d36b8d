package fernmoor

import (
	"cmp"
	"context"
	"net/netip"
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/runtime/health"
)

// Health is how the gateways of a range are doing. Each gave its own word, after the request began.
type Health struct {
	// Answered counts the gateways that did.
	Answered int `json:"answered"`
	// Versions and Keys sort them all, the commonest first. That group names nobody, and the others are those that differ.
	// A value of Keys is a gateway's fingerprints with commas between, the sealing key first.
	Versions []Group `json:"versions"`
	Keys     []Group `json:"keys"`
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

// Group is the gateways that share a version, keys or a warning.
type Group struct {
	Value string `json:"value"`
	Count int    `json:"count"`
	// IDs are in order.
	IDs []ID `json:"ids,omitempty"`
	// Peers are up to eight of the other parties to a warning.
	Peers []netip.AddrPort `json:"peers,omitempty"`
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
		return &RetryError{Reason: "a part of the range could not be listed", After: retryAfter}
	case len(h.Unanswered) > 0:
		return &RetryError{Reason: "some gateways did not answer", After: retryAfter}
	case slices.ContainsFunc(h.Warnings, func(g Group) bool { return g.Value == string(base.WarnDuplicateID) }):
		return ErrConflict // The twin is in no count.
	}
	return nil
}

// Health asks every gateway of a range for its version, keys and warnings. Far gateways share the work, so 60,000
// take about a minute and leave room for other requests. Progress, unless nil, is called each round with the count so far.
// The report holds all that was learned, also when the error is [Health.Err] or the context's.
func (g *Gateway) Health(ctx context.Context, r Range, progress func(answered int)) (Health, error) {
	if err := checkRange(r); err != nil {
		return Health{}, err
	}
	if progress == nil {
		progress = func(int) {}
	}
	tally := g.node().Survey(ctx, r, progress)
	report := Health{
		Answered: tally.Answered, Versions: groupsOf(tally.Versions, 1), Keys: groupsOf(tally.Keys, 1), Warnings: groupsOf(tally.Warnings, 0),
		Unanswered: append([]ID{}, tally.Unanswered...), Silent: append([]ID{}, tally.Silent...), Unlisted: []Stretch{},
		Partitioned: tally.Partitioned,
	}
	for _, ids := range tally.Unlisted {
		report.Unlisted = append(report.Unlisted, Stretch(ids))
	}
	if len(report.Unlisted) > 0 && ctx.Err() != nil {
		return report, ended(ctx)
	}
	return report, report.Err()
}

// groupsOf puts the largest first, and leaves the ids out of so many.
func groupsOf(sets health.Sets, unnamed int) []Group {
	groups := make([]Group, 0, len(sets))
	for value, set := range sets {
		slices.Sort(set.IDs)
		groups = append(groups, Group{Value: value, Count: len(set.IDs), IDs: set.IDs, Peers: set.Peers})
	}
	slices.SortFunc(groups, func(a, b Group) int { return cmp.Or(b.Count-a.Count, cmp.Compare(a.Value, b.Value)) })
	for i := range min(unnamed, len(groups)) {
		groups[i].IDs = nil
	}
	return groups
}
