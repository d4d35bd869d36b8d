package dns

import (
	"sync/atomic"
	"testing"

	"github.com/miekg/dns"
)

func TestQueriesThatAreRefusedAtOnceAreCounted(t *testing.T) {
	const extra = 3
	h, query := newHandler(t, stuck{testFleet()}), pack(t, question("0xdead", dns.TypeA))
	h.refused = new(atomic.Uint64)
	for range MaxQueries + extra {
		handOver(t, h, "::1", query)
	}
	if got := h.refused.Load(); got != extra {
		t.Errorf("counted %d", got)
	}
}
