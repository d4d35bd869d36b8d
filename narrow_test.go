package fernmoor_test

import (
	"context"
	"strings"
	"testing"
	"time"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/internal/runtime/link"
	"fernmoor.example/fernmoor/internal/runtime/node"
	"fernmoor.example/fernmoor/internal/runtime/nodetest"
	"fernmoor.example/fernmoor/internal/runtime/profile"
)

func TestPagesThatEndEarlyOnANarrowLinkLoseNobody(t *testing.T) {
	t.Parallel()
	long := profile.Profile{Name: strings.Repeat("n", 60), Tags: []string{strings.Repeat("a", 30), strings.Repeat("b", 30), strings.Repeat("c", 30)}}
	fleet := nodetest.Fleet(t, 40, node.Config{Profile: long})
	origin := nodetest.Start(t, node.Config{ID: 1, Seeds: nodetest.Seeds(fleet[0]), LinkKbit: 64, Faults: node.Faults{Link: link.Profile{KbitS: 64}}})
	nodetest.AwaitStable(t, append(fleet, origin))
	ids, listed, timeout := fernmoor.Prefix(0, 0), 0, 300*time.Millisecond
	for next := &ids.From; next != nil; {
		ids.From = *next
		page, err := settled(t, func() (fernmoor.PageOf[fernmoor.Record], error) {
			timeout += 200 * time.Millisecond // the first that is enough for the list is too short for its profiles
			ctx, cancel := context.WithTimeout(t.Context(), timeout)
			defer cancel()
			return (*fernmoor.Gateway)(origin).Records(ctx, ids, 0)
		})
		if err != nil {
			t.Fatal(err)
		}
		listed, next = listed+len(page.Gateways), page.Next
	}
	if listed != len(fleet)+1 {
		t.Errorf("the pages list %d of %d", listed, len(fleet)+1)
	}
}
