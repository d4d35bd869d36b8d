package store

import (
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/host"
	"fernmoor.example/fernmoor/internal/protocol/hostid"
	"fernmoor.example/fernmoor/internal/protocol/leaflist"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

func TestSavedLeasesShowARunOnlyByASteadyClock(t *testing.T) {
	dir := t.TempDir()
	f := openFolder(t, dir)
	saved := []host.Lease{
		{ID: 5, Boot: 1 << 47, Seconds: 300, Profile: "\xff\x00", Number: 1 << 63, RanAt: time.Second, HeardAt: 2 * time.Second, Until: time.Hour},
		{ID: 6, Boot: 1, Address: netip.MustParseAddrPort("[fd00::1]:3"), RanAt: base.LongAgo},
	}
	if err := f.SaveLeases(saved, LeaseClock{MachineClock{Boot: 7, Origin: time.Minute}, 100 * time.Hour}); err != nil {
		t.Fatal(err)
	}
	got := f.LoadLeases(LeaseClock{MachineClock{Boot: 7, Origin: 3 * time.Minute}, time.Hour})
	if !slices.Equal(got, host.Shifted(saved, -2*time.Minute, true)) || got[0].RanAt != -119*time.Second {
		t.Errorf("after a restart, in which the time of day was set: %+v", got)
	}
	got = f.LoadLeases(LeaseClock{MachineClock{Boot: 8, Origin: time.Minute}, 100*time.Hour + 10*time.Minute})
	if got[0].RanAt != base.LongAgo || got[0].Until != 50*time.Minute {
		t.Errorf("after a reboot: %+v", got)
	}
	if err := os.Truncate(filepath.Join(dir, leasesName), 200); err != nil {
		t.Fatal(err)
	}
	if got := f.LoadLeases(LeaseClock{}); got != nil {
		t.Errorf("a file that was cut short gives %+v", got)
	}
}

func TestTheListThatHasSpreadComesBack(t *testing.T) {
	f := openFolder(t, t.TempDir())
	address := netip.MustParseAddrPort("10.0.0.255:7470")
	hosts := []leaflist.Host{{Pointer: wire.Pointer{ID: hostid.Reserved.From, Address: address}, ForLeaves: address}}
	list := leaflist.Listing(hosts, []leaflist.Leaf{{ID: 1, Keepalive: time.Hour}, {ID: 2, Keepalive: time.Minute}})
	if err := f.SaveSpread(list); err != nil {
		t.Fatal(err)
	}
	if got := f.LoadSpread(); got.Sum() != list.Sum() || got.Hosts.Summary() != list.Hosts.Summary() {
		t.Errorf("got %+v", got)
	}
}
