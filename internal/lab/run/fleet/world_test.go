package fleet

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/lab/run/layout"
	"fernmoor.example/fernmoor/internal/lab/run/scenario"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/runtime/transport"
)

// newTestWorld has gateways 0 to 3 on slots 0 to 3. The first two are west, and the last is far.
func newTestWorld(t *testing.T) *world {
	t.Helper()
	s := &scenario.Scenario{
		Slots: 6, Links: map[string]scenario.Link{"radio": {Delay: 20 * time.Millisecond}},
		Groups: map[string][]skipplus.ID{"west": {0, 1}, "far": {3}},
	}
	for i := range 4 {
		s.Fleet = append(s.Fleet, scenario.Gateway{ID: skipplus.ID(i), Slot: scenario.Slot(i), Link: "radio", Up: true})
	}
	l, err := layout.New(s, layout.Site{Block: netip.MustParsePrefix("127.64.0.0/14"), BasePort: 9000})
	if err != nil {
		t.Fatal(err)
	}
	return newWorld(s, l, false)
}

func expectBlockedFrom(t *testing.T, w *world, sender skipplus.ID, want ...scenario.Slot) {
	t.Helper()
	set, err := transport.ParseAddressSet(w.addresses(func(peer skipplus.ID) bool { return w.drops(sender, peer) }))
	if err != nil {
		t.Fatal(err)
	}
	var got []scenario.Slot
	for slot := range scenario.Slot(4) {
		if set.Contains(w.layout.Endpoint(slot)) {
			got = append(got, slot)
		}
	}
	if !slices.Equal(got, want) {
		t.Errorf("gateway %d cannot reach slots %v, want %v", sender, got, want)
	}
}

func TestCutsOverlapAndEndSeparately(t *testing.T) {
	w := newTestWorld(t)
	w.apply(scenario.Fault{Op: scenario.OpPartition, Group: "west"})
	w.apply(scenario.Fault{Op: scenario.OpBlock, Group: scenario.GroupAll, To: "far"})
	expectBlockedFrom(t, w, 0, 2, 3)
	expectBlockedFrom(t, w, 2, 0, 1, 3)
	w.apply(scenario.Fault{Op: scenario.OpHeal, Group: "west"})
	expectBlockedFrom(t, w, 0, 3)
	expectBlockedFrom(t, w, 2, 3)
}

func TestCutFollowsGatewaysThatSwapAddresses(t *testing.T) {
	w := newTestWorld(t)
	w.apply(scenario.Fault{Op: scenario.OpPartition, Group: "west"})
	if w.apply(scenario.Fault{Op: scenario.OpStart, ID: 1, Slot: 1}) {
		t.Error("a restart in place asked for every gateway to be told")
	}
	w.apply(scenario.Fault{Op: scenario.OpStop, ID: 2})
	if !w.apply(scenario.Fault{Op: scenario.OpReaddress, ID: 1, Slot: 2}) || !w.apply(scenario.Fault{Op: scenario.OpStart, ID: 2, Slot: 1}) {
		t.Error("a slot changed sides unnoticed")
	}
	expectBlockedFrom(t, w, 0, 1, 3)
}

func TestDegradesAddUp(t *testing.T) {
	w := newTestWorld(t)
	for _, step := range []struct {
		fault   scenario.Fault
		delayMs float64
	}{
		{scenario.Fault{Op: scenario.OpDegrade, Group: "west", Extra: scenario.Link{Delay: 100 * time.Millisecond}}, 120},
		{scenario.Fault{Op: scenario.OpDegrade, Group: "far", Extra: scenario.Link{Delay: time.Second}}, 120},
		{scenario.Fault{Op: scenario.OpDegrade, Group: scenario.GroupAll, Extra: scenario.Link{Delay: 5 * time.Millisecond}}, 125},
		{scenario.Fault{Op: scenario.OpUndegrade, Group: "west"}, 25},
	} {
		w.apply(step.fault)
		if got, err := w.conditions(w.scenario.Fleet[0]); err != nil || got.Link.DelayMs != step.delayMs {
			t.Errorf("after %+v: %+v, %v; want a delay of %v ms", step.fault, got, err, step.delayMs)
		}
	}
}

func TestOnRealLinksOnlyTheFaultsAreImitated(t *testing.T) {
	w := newTestWorld(t)
	w.realLinks = true
	w.apply(scenario.Fault{Op: scenario.OpDegrade, Group: "far", Extra: scenario.Link{Delay: 300 * time.Millisecond}})
	for place, wantMs := range [...]float64{0, 0, 0, 300} {
		if c, err := w.conditions(w.scenario.Fleet[place]); err != nil || c.Link.DelayMs != wantMs {
			t.Errorf("gateway %d imitates %+v, error %v", place, c.Link, err)
		}
	}
}
