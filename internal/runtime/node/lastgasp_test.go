package node_test

import (
	"errors"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/runtime/node"
	"fernmoor.example/fernmoor/internal/runtime/nodetest"
)

func TestALastGaspEndsRequestsAndMayBeFollowedByAClose(t *testing.T) {
	t.Parallel()
	fleet := nodetest.Fleet(t, 3, node.Config{})
	fleet[1].LastGasp()
	fleet[1].LastGasp()
	if answer := <-lookup(fleet[1], search.LookupRequest{ID: 0x10, Timeout: time.Second}); answer.Reason != search.ReasonStopping {
		t.Errorf("got %+v", answer)
	}
	if _, err := fleet[1].Watch([]skipplus.Range{skipplus.WholeLine}); !errors.Is(err, node.ErrStopping) {
		t.Errorf("a watch got %v", err)
	}
	must(t, fleet[1].Close())
	fleet[1].LastGasp()
	nodetest.Eventually(t, "it is dropped", func() bool { return len(fleet[0].Status().Neighbors) == 1 })
	if status := fleet[0].Status(); status.Counters.Evictions != 0 || fleet[1].Status().Joined {
		t.Errorf("its neighbor has %+v", status)
	}
}
