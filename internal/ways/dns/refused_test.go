package dns

import (
	"testing"

	"github.com/miekg/dns"

	"fernmoor.example/fernmoor/internal/ways/directorytest"
)

func TestQueriesThatAreRefusedAtOnceAreCounted(t *testing.T) {
	const extra = 3
	h, query := newHandler(t, stuck{testFleet()}), pack(t, question("0xdead", dns.TypeA))
	for range MaxQueries + extra {
		handOver(t, h, "::1", query)
	}
	if got := h.tally.Refused.Load(); got != extra {
		t.Errorf("counted %d", got)
	}
}

func TestQueriesAreCountedByTheirReplies(t *testing.T) {
	fleet := directorytest.NewFake(2, 2)
	fleet.Clone(directorytest.FeederID(1, 2))
	for name, want := range map[string][4]uint64{
		"0101000000000001": {1, 0, 0, 0}, "0xdead": {0, 1, 0, 0}, "0102000000000000-16.feeder": {0, 0, 1, 0},
		"0101000000000002": {0, 0, 0, 1}, "0101000000000000-16.feeder": {0, 0, 0, 1}, serverLabel: {}, "printer": {},
	} {
		h := newHandler(t, fleet)
		<-handOver(t, h, "::1", pack(t, question(name, dns.TypeA)))
		if got := [4]uint64{h.tally.Found.Load(), h.tally.NotFound.Load(), h.tally.Complete.Load(), h.tally.Retry.Load()}; got != want {
			t.Errorf("%s counts as %v, want %v", name, got, want)
		}
	}
}

func TestQueriesUnderWayAreCharged(t *testing.T) {
	h := newHandler(t, stuck{testFleet()})
	if handOver(t, h, "::1", pack(t, question("0xdead", dns.TypeA))); h.held.Load() != slotBytes {
		t.Errorf("charged %d", h.held.Load())
	}
}
