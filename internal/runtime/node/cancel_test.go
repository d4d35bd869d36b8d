package node_test

import (
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/runtime/node"
	"fernmoor.example/fernmoor/internal/runtime/nodetest"
)

// A client with thousands of connections exits, and each of them gives up its own lookup.
func TestCancelingACrowdOneByOneTakesWorkInProportion(t *testing.T) {
	const crowd, looksEach = 4000, 10
	n := nodetest.Start(t, node.Config{ID: 2, Seeds: []string{silentAddress(t)}, Budget: 4096})
	requests := make([]search.LookupRequest, crowd)
	for i := range requests {
		requests[i] = search.LookupRequest{ID: 7, Timeout: time.Minute}
	}
	tags := n.Lookups(requests, func(int, search.Answer) {})
	open, counts, began := int64(n.Counters().Waiting), n.CountCancelsLooks(), time.Now()
	for _, tag := range tags {
		n.Cancel(tag)
	}
	// However slow the machine, the core may be told once a round.
	rounds := int64(time.Since(began)/base.DefaultRound) + 1
	if looks, most := counts.Looks.Load(), open*(looksEach+rounds); looks > most || open == 0 {
		t.Errorf("the core looked at %d requests to cancel %d, want at most %d", looks, open, most)
	}
	if dropped := counts.Dropped.Load(); dropped != open {
		t.Errorf("the core has dropped %d of %d", dropped, open)
	}
}
