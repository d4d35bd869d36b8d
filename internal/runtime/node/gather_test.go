package node_test

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/runtime/node"
	"fernmoor.example/fernmoor/internal/runtime/nodetest"
)

func TestEachRequestOfACrowdEndsOnceUnlessItIsCanceled(t *testing.T) {
	n := nodetest.Start(t, node.Config{ID: 2, Seeds: []string{silentAddress(t)}, Budget: 1024})
	const clients, each = 50, 20
	var ended, late atomic.Int32
	var crowd sync.WaitGroup
	for range clients {
		crowd.Go(func() {
			for range each {
				var canceled atomic.Bool
				n.Lookup(search.LookupRequest{ID: 7, Timeout: time.Minute}, func(search.Answer) { ended.Add(1) })
				n.Cancel(n.Lookup(search.LookupRequest{ID: 8, Timeout: time.Minute}, func(search.Answer) {
					if canceled.Load() {
						late.Add(1)
					}
				}))
				canceled.Store(true)
			}
		})
	}
	crowd.Wait()
	if err := n.Close(); err != nil || ended.Load() != clients*each || late.Load() > 0 {
		t.Errorf("%d of %d have ended, and %d after they were canceled: %v", ended.Load(), clients*each, late.Load(), err)
	}
}
