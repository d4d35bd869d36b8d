package fernmoor

import (
	"cmp"
	"context"
	"encoding/hex"
	"slices"

	"fernmoor.example/fernmoor/directory"
	"fernmoor.example/fernmoor/internal/protocol/wire"
	"fernmoor.example/fernmoor/internal/runtime/health"
)

// Health asks every gateway of a range for its version, keys, setup and warnings. Far gateways share the work, so 60,000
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
	addSetups(&report, tally.Groups)
	for _, ids := range tally.Unlisted {
		report.Unlisted = append(report.Unlisted, Stretch(ids))
	}
	if len(report.Unlisted) > 0 && ctx.Err() != nil {
		return report, ended(ctx)
	}
	return report, report.Err()
}

func addSetups(report *Health, groups []wire.Group) {
	var issuers, settings health.Sets
	report.Gateways = make([]GatewaySetup, 0, report.Answered)
	for _, group := range groups {
		setup := setupOf(group.Traits)
		if setup.Issuer != "" {
			issuers.Add(setup.Issuer, group.IDs)
		}
		if setup.Settings != "" {
			settings.Add(setup.Settings, group.IDs)
		}
		for i, id := range group.IDs {
			if len(group.Serials) == len(group.IDs) {
				setup.Serial = hex.EncodeToString([]byte(group.Serials[i]))
			}
			report.Gateways = append(report.Gateways, GatewaySetup{ID: id, Setup: setup})
		}
	}
	slices.SortFunc(report.Gateways, func(a, b GatewaySetup) int { return cmp.Compare(a.ID, b.ID) })
	report.Issuers, report.Settings = groupsOf(issuers, 1), groupsOf(settings, 1)
}

func setupOf(traits wire.Traits) Setup {
	setup := Setup{Issuer: traits.Issuer, Serial: hex.EncodeToString([]byte(traits.Serial))}
	if traits.Settings != 0 {
		setup.Settings = wire.FormatFingerprint(traits.Settings)
	}
	for _, tag := range traits.Signers {
		setup.Trusts = append(setup.Trusts, wire.FormatFingerprint(tag))
	}
	return setup
}

// groupsOf puts the largest first, and leaves the ids out of so many.
func groupsOf(sets health.Sets, unnamed int) []Group {
	groups := make([]Group, 0, len(sets))
	for value, set := range sets {
		slices.Sort(set.IDs)
		groups = append(groups, Group{Value: value, Count: len(set.IDs), IDs: set.IDs, Peers: set.Peers})
	}
	directory.SortGroups(groups, unnamed)
	return groups
}
