package join_test

import (
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/pacer"
	"fernmoor.example/fernmoor/internal/protocol/repairtest"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

func TestAReturnerThatLagsWaitsForItsPeersBeforeItCallsFartherOnesOrTakesItsPlace(t *testing.T) {
	for _, c := range []struct {
		lag           time.Duration
		fellow, waits bool
	}{{100 * time.Millisecond, true, true}, {0, true, false}, {100 * time.Millisecond, false, false}} {
		r := newRig(t, false, near)
		r.Self.Listed, r.Self.BeganAt = 1000, r.Self.Now
		r.Neighbor(near).Joining = c.fellow
		r.Contacts.Recall(repairtest.Peers(inside))
		r.Contacts.OnRefer(&wire.Refer{Pointers: repairtest.Peers(edge)})
		callsEdge := func(period time.Duration) bool {
			for range period / r.Self.Round {
				r.Self.NoteLag(c.lag)
				r.Contacts.Review()
				r.Contacts.Contact(pacer.SpareRepair)
				r.Pass(r.Self.Round)
			}
			return slices.Contains(repairtest.Receivers(repairtest.Only[*wire.Sync](r.Take())), edge)
		}
		if called, placed := callsEdge(2*time.Second), r.Tenure.Place.Since() != base.Never; called == c.waits || placed == c.waits {
			t.Errorf("%+v: it calls the farther one: %v, and is placed: %v", c, called, placed)
		}
		if c.waits && (!callsEdge(time.Second) || r.Tenure.Place.Since() == base.Never) {
			t.Errorf("%+v: it still waits", c)
		}
	}
}
