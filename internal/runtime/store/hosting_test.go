package store

import (
	"net/netip"
	"os"
	"path/filepath"
	"testing"

	"fernmoor.example/fernmoor/internal/protocol/host"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

func TestWhatAHostSavesComesBackWholeOrNotAtAll(t *testing.T) {
	dir := t.TempDir()
	f := openFolder(t, dir)
	saved := host.Saved{Gone: 3, Sleepers: []host.Sleeper{
		{ID: 5, Boot: 1, Source: netip.MustParseAddrPort("10.0.0.1:2")},
		{ID: skipplus.MaxID, Boot: 1 << 47, Source: netip.MustParseAddrPort("[fd00::1]:3")},
	}}
	if err := f.SaveHosting(saved); err != nil {
		t.Fatal(err)
	}
	if got, err := f.LoadHosting(); err != nil || !got.Equal(saved) {
		t.Errorf("got %+v, %v", got, err)
	}
	if err := os.Truncate(filepath.Join(dir, hostingName), 60); err != nil {
		t.Fatal(err)
	}
	if got, err := f.LoadHosting(); err == nil || !got.Equal(host.Saved{}) {
		t.Errorf("a file that was cut short gives %+v, %v", got, err)
	}
}
