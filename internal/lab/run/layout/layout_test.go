package layout

import (
	"net/netip"
	"slices"
	"strings"
	"testing"

	"fernmoor.example/fernmoor/internal/lab/run/generate"
	"fernmoor.example/fernmoor/internal/lab/run/scenario"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

func generated(t *testing.T, kind string, gateways int) *scenario.Scenario {
	t.Helper()
	s, err := generate.New(kind, gateways, 1)
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func hosts(count int) (all []netip.Addr) {
	for address := netip.MustParseAddr("10.0.0.1"); len(all) < count; address = address.Next() {
		all = append(all, address)
	}
	return all
}

func TestEverySlotOfAGatewayIsOnItsMachine(t *testing.T) {
	s := generated(t, "mixed", 6000)
	for _, site := range []Site{
		{Hosts: hosts(7), BasePort: 9000},
		{Hosts: hosts(7), BasePort: 9000, Scatter: true},
		{Hosts: hosts(7), BasePort: 9000, Zones: 3},
		{Hosts: hosts(2500), BasePort: 9000},
	} {
		expectBindable(t, s, site)
	}
}

func expectBindable(t *testing.T, s *scenario.Scenario, site Site) {
	t.Helper()
	l, err := New(s, site)
	if err != nil {
		t.Fatal(err)
	}
	hostOf := map[skipplus.ID]netip.Addr{}
	for machine, share := range l.Machines {
		for _, id := range share.IDs() {
			hostOf[id] = site.Hosts[machine]
		}
	}
	for _, gateway := range s.Fleet {
		if got := l.Endpoint(gateway.Slot).Addr(); got != hostOf[gateway.ID] {
			t.Fatalf("%s runs on %s, and its slot is on %s", gateway.ID, hostOf[gateway.ID], got)
		}
	}
	for _, f := range s.Faults {
		if moves := f.Op == scenario.OpStart || f.Op == scenario.OpReaddress; moves && l.Endpoint(f.Slot).Addr() != hostOf[f.ID] {
			t.Fatalf("%s runs on %s, and moves to %s", f.ID, hostOf[f.ID], l.Endpoint(f.Slot))
		}
	}
	for slot := range scenario.Slot(s.Slots) {
		if endpoint := l.Endpoint(slot); l.Slot(endpoint) != slot || !slices.Contains(site.Hosts, endpoint.Addr()) {
			t.Fatalf("slot %d has endpoint %s, which is not its own", slot, endpoint)
		}
	}
}

func TestSharesAndPiecesAreEven(t *testing.T) {
	l, err := New(generated(t, "storm", 6000), Site{Hosts: hosts(25), BasePort: 9000})
	if err != nil {
		t.Fatal(err)
	}
	for machine, share := range l.Machines {
		var sizes []int
		for _, piece := range share.Pack(100) {
			sizes = append(sizes, len(piece.IDs()))
		}
		if !slices.Equal(sizes, []int{100, 100, 40}) {
			t.Errorf("machine %d has pieces of %v", machine, sizes)
		}
	}
}

func TestAZoneDealsItsStretchInTurn(t *testing.T) {
	s := generated(t, "storm", 600)
	l, err := New(s, Site{Hosts: hosts(10), BasePort: 9000, Zones: 3})
	if err != nil {
		t.Fatal(err)
	}
	ids := s.Members(scenario.GroupAll)
	for machine, place := range map[int]struct{ first, stride int }{0: {0, 3}, 2: {2, 3}, 3: {180, 3}, 6: {360, 4}, 9: {363, 4}} {
		var want []skipplus.ID
		for i := range 60 {
			want = append(want, ids[place.first+i*place.stride])
		}
		if got := l.Machines[machine].IDs(); !slices.Equal(got, want) {
			t.Errorf("machine %d has %v, want %v", machine, got, want)
		}
		if monitor := l.Monitors[machine]; l.Slot(monitor) != scenario.NoSlot {
			t.Errorf("the lab's own endpoint %s is a gateway's too", monitor)
		}
	}
}

func TestSitesThatDoNotFitAreRefused(t *testing.T) {
	s := generated(t, "storm", 1000)
	for want, site := range map[string]Site{
		"lower the base port":     {Hosts: hosts(1), BasePort: 65000},
		"twice":                   {Hosts: append(hosts(2), hosts(1)...), BasePort: 9000},
		"cannot form 3 zones":     {Hosts: hosts(2), BasePort: 9000, Zones: 3},
		"at least one host":       {BasePort: 9000},
		"the most on one machine": {Block: netip.MustParsePrefix("127.64.0.0/24"), BasePort: 9000},
	} {
		if _, err := New(s, site); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want an error with %q", err, want)
		}
	}
}

func TestConcurrentRunsGetSeparateBlocks(t *testing.T) {
	var blocks []netip.Prefix
	for range 3 {
		site, claim, err := ClaimLoopback()
		if err != nil {
			t.Fatal(err)
		}
		defer claim.Close()
		if slices.ContainsFunc(blocks, site.Block.Overlaps) || !site.Block.Addr().IsLoopback() {
			t.Errorf("got %s after %v", site.Block, blocks)
		}
		blocks = append(blocks, site.Block)
	}
}

func TestACenterHasAProcessOfItsOwnAndAmongManyAMachine(t *testing.T) {
	s := generated(t, "storm", 600)
	center := &s.Fleet[300]
	center.RoundDatagrams = 4096
	for machines, want := range map[int]int{1: 2, machinesPerCenter: 1} {
		l, err := New(s, Site{Hosts: hosts(machines), BasePort: 9000})
		if err != nil {
			t.Fatal(err)
		}
		pieces := l.Machines[machines-1].Pack(600)
		if len(pieces) != want || !slices.Equal(pieces[want-1].IDs(), []skipplus.ID{center.ID}) {
			t.Errorf("of %d machines, the last has %d pieces and %d gateways", machines, len(pieces), len(l.Machines[machines-1].IDs()))
		}
	}
}
