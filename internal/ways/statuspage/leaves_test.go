package statuspage_test

import (
	"net/netip"
	"testing"

	"fernmoor.example/fernmoor"
)

func TestThePageShowsLeavesAndHosts(t *testing.T) {
	p, a := openPage(t)
	fleet := testFleet()
	fleet.Self.Leaf = &fernmoor.LeafStatus{Hosts: fleet.Members[2:3], KeepaliveMs: 25_000, UsedBytes: 1_250_000, MonthlyBytes: 50e6}
	fleet.Self.Host = &fernmoor.HostStatus{Leases: 1200, KeptOut: fleet.Members[3:4]}
	a.serve(fleet)
	for _, fact := range []string{"every 25 s", "1.25 MB", "50 MB a month", "0101000000000003", "1,200 leases", "0101000000000004"} {
		p.sees("", "about", fact)
	}

	fleet = testFleet()
	leaf := []fernmoor.ID{fleet.Members[1].ID}
	fleet.Full, fleet.Members[1].Address = true, netip.AddrPort{}
	fleet.Marks = fernmoor.AddressMarks{Leaves: leaf, Translated: leaf}
	a.serve(fleet)
	p.lacks("about", "keep-alive")
	for _, test := range []struct{ query, want string }{
		{"0101000000000002", "None: a leaf behind NAT"},
		{"0101000000000001 0101000000000003", "3 gateways reachable"},
		{"0101000000000001 0101000000000002", "2 gateways reachable"},
		{"status 0101000000000002", "Its hosts gave this"},
	} {
		p.enter("#query", test.query)
		p.sees("leaf", "result", test.want)
		p.sees("", "result", "None: a leaf behind NAT")
	}
}
