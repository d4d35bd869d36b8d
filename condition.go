package fernmoor

import (
	"cmp"
	"context"
	"time"

	"fernmoor.example/fernmoor/directory"
	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/gateway"
	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// StatusOf finds a gateway and asks how it is doing. It fails as [Gateway.Lookup] does.
// A leaf's hosts answer for it, as of its last keep-alive.
func (g *Gateway) StatusOf(ctx context.Context, id ID) (Condition, error) {
	ctx, cancel := context.WithTimeout(ctx, timeoutOf(ctx))
	defer cancel()
	answer, err := g.awaitLookup(withLeavesUncalled(ctx), id, false)
	found := foundOf(answer)
	if err != nil {
		return Condition{Caveats: found.Caveats}, err
	}
	return g.conditionOf(ctx, found)
}

// withLeavesUncalled has any leaf with a lease found at no cost in data, unless the caller has set a limit.
func withLeavesUncalled(ctx context.Context) context.Context {
	return directory.WithMaxAge(ctx, cmp.Or(directory.MaxAgeOf(ctx), directory.LongestMaxAge))
}

func (g *Gateway) conditionOf(ctx context.Context, found Found) (Condition, error) {
	answer, err := g.await(ctx, func(timeout time.Duration, done func(search.Answer)) uint64 {
		return g.node().Inquire(gateway.InquiryRequest{Gateway: wire.Pointer(found.Gateway.Peer), Leaf: len(found.Leaves) > 0, Timeout: timeout}, done)
	})
	if err != nil {
		return Condition{}, err
	}
	far := answer.Condition
	condition := Condition{
		Gateway: found.Gateway, Caveats: found.Caveats, Run: far.Boot, Version: far.Version, Joined: far.Joined, Stable: far.Stable,
		Neighbors: int(far.Neighbors), Reach: Reach{Now: int(far.Reachable), Before: int(far.Remembered), SeedsSilent: far.SeedsSilent},
		Warnings: make([]Warning, len(far.Troubles)), Keys: make([]string, len(far.Keys)),
		KeptOut: appendPeers(nil, far.KeptOut), Setup: setupOf(far.Traits),
	}
	for i, trouble := range far.Troubles {
		condition.Warnings[i] = explain(base.Warning{Code: base.WarningCode(trouble.Code), Peer: trouble.Peer})
	}
	for i, fingerprint := range far.Keys {
		condition.Keys[i] = wire.FormatFingerprint(fingerprint)
	}
	return condition, condition.Contested()
}
