package join_test

import (
	"net/netip"
	"testing"

	"fernmoor.example/fernmoor/internal/protocol/coretest"
	"fernmoor.example/fernmoor/internal/protocol/repairtest"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

func TestTheParentIsToldAtOnceOfWhateverEndsRest(t *testing.T) {
	for name, stir := range map[string]func(*rig){
		"a gateway in range that only a view lists": func(r *rig) { r.Show(near, inside) },
		"a new neighbor that does not hold it": func(r *rig) {
			r.meetNovice(edge)
			r.Table.ApplyView(r.Neighbor(edge), &wire.Sync{Wanted: true})
		},
		"a seed that has not answered": func(r *rig) { r.Contacts.Knocks.SetSeeds([]netip.AddrPort{coretest.Peer(beyond).Address}) },
	} {
		r := novices(t, near)
		// A gateway with few neighbors has another reason to wait for a seed.
		for _, id := range repairtest.Span(lower, own-1, 1) {
			r.Befriend(id)
			r.meetNovice(id)
		}
		if r.Pass(moment); !r.reportsRest(lower) {
			t.Fatal("it is not at rest to begin with")
		}
		r.Show(lower)
		stir(r)
		r.Neighbor(lower).Joining, r.Neighbor(near).Joining = true, true
		if r.Pass(moment); !r.Probed(lower) || r.reportsRest(lower) {
			t.Errorf("after %s, it calls its parent: %v, and reports rest: %v", name, r.Probed(lower), r.reportsRest(lower))
		}
	}
}
