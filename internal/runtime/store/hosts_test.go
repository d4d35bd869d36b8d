package store

import (
	"net/netip"
	"slices"
	"testing"

	"fernmoor.example/fernmoor/internal/protocol/hostid"
	"fernmoor.example/fernmoor/internal/protocol/leaflist"
	"fernmoor.example/fernmoor/internal/protocol/register"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// Only a running host takes a retired one off the list, and there may be none.
func TestARetiredHostKeepsNoFolderFromARollback(t *testing.T) {
	dir, address := t.TempDir(), netip.MustParseAddrPort("192.0.2.1:7470")
	retired, other := hostid.Reserved.From, hostid.Reserved.From+1
	var hosts []leaflist.Host
	for _, id := range []skipplus.ID{retired, other} {
		hosts = append(hosts, leaflist.Host{Pointer: wire.Pointer{ID: id, Address: address}, ForLeaves: address})
	}
	saver := Saver{Folder: openFolder(t, dir), Network: "net", Health: new(Health)}
	must(t, saver.SaveLeafList(leaflist.Listing(hosts, nil)))
	retirements, _ := register.Table{}.With(slices.Values([]register.Entry{register.Retirement(retired, register.Reversed(0), 1)}))
	must(t, saver.Folder.Register(RetirementsName, "net").Save(retirements))
	if got := HostsIn(dir, "net"); !slices.Equal(got, []skipplus.ID{other}) {
		t.Errorf("got %v", got)
	}
}
