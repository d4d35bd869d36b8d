package fernmoor_test

import (
	"fmt"
	"testing"

	"fernmoor.example/fernmoor/directory"
	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/gateway"
	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/protocol/watch"
	"fernmoor.example/fernmoor/internal/protocol/wire"
	"fernmoor.example/fernmoor/internal/runtime/ledger"
)

// Neither may import the other.
func TestThePublishedLimitsAndCodesAreTheCoresOwn(t *testing.T) {
	for name, pair := range map[string][2]any{
		"DefaultTimeout":   {directory.DefaultTimeout, gateway.DefaultTimeout},
		"MaxTimeout":       {directory.MaxTimeout, gateway.MaxTimeout},
		"DefaultLimit":     {directory.DefaultLimit, gateway.DefaultLimit},
		"MaxLimit":         {directory.MaxLimit, gateway.MaxLimit},
		"MaxWatches":       {directory.MaxWatches, watch.MaxWatches},
		"MaxWatchedRanges": {directory.MaxWatchedRanges, watch.MaxRanges},
		"MaxProfileBytes":  {directory.MaxProfileBytes, wire.MaxProfileBytes},
		"WarnDuplicateID":  {directory.WarnDuplicateID, base.WarnDuplicateID},
		"ReasonIsolated":   {directory.ReasonIsolated, search.ReasonIsolated},
		"ReasonNotJoined":  {directory.ReasonNotJoined, search.ReasonNotJoined},
		"EventRetired":     {directory.EventRetired, ledger.KindRetired},
		"EventUnretired":   {directory.EventUnretired, ledger.KindUnretired},
		"EventUnlisted":    {directory.EventUnlisted, ledger.KindUnlisted},
		"EventGap":         {directory.EventGap, ledger.KindGap},
	} {
		if published, own := fmt.Sprint(pair[0]), fmt.Sprint(pair[1]); published != own {
			t.Errorf("%s is published as %q, and the gateway has %q", name, published, own)
		}
	}
}
