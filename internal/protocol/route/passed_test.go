package route

import (
	"testing"

	"fernmoor.example/fernmoor/internal/protocol/coretest"
	"fernmoor.example/fernmoor/internal/protocol/repairtest"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// A stale view may name as a holder of the target the very gateway that passed the lookup on for not knowing it.
func TestALookupIsNeverSentAsideToAnEarlierHop(t *testing.T) {
	for _, hops := range [][]skipplus.ID{{600}, {600, 33}, {33, 600, 44}} {
		f, q := newFixture(t, 400, 600), lookup(777)
		f.Show(600, 777)
		q.To, q.Origin, q.Doubt, q.Hops = coretest.Peer(own), coretest.Peer(origin).Address, true, uint8(len(hops))
		for _, id := range hops[:len(hops)-1] {
			q.Pass(id)
		}
		f.router.OnQuery(repairtest.From(hops[len(hops)-1]), &q)
		o := f.take()
		f.mustPass(o, 777)
	}
}

func TestALookupCarriesItsEarlierHopsOn(t *testing.T) {
	f, q := newFixture(t, 400, 600), lookup(777)
	f.Show(600, 777)
	q.To, q.Origin, q.Doubt, q.Hops = coretest.Peer(own), coretest.Peer(origin).Address, true, 1
	f.router.OnQuery(repairtest.From(33), &q)
	o := f.take()
	if f.mustPass(o, 600); !o.queries[0].Message.MayHavePassed(33) {
		t.Error("its first hop was lost on the way")
	}
}
