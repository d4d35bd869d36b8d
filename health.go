package fernmoor

import (
	"cmp"
	"context"
	"slices"

	"fernmoor.example/fernmoor/directory"
	"fernmoor.example/fernmoor/internal/runtime/health"
)

// Health asks every gateway of a range for its version, keys and warnings. Far gateways share the work, so 60,000
// take about a minute and leave room for other requests. Progress, unless nil, is called each round with the count so far.
// The report holds all that was learned, also when the error is [Health.Err] or the context's.
func (g *Gateway) Health(ctx context.Context, r Range, progress func(answered int)) (Health, error) {
	if err := directory.CheckRange(r); err != nil {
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
