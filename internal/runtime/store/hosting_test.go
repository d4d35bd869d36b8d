package store

import (
	"os"
	"path/filepath"
	"testing"

	"fernmoor.example/fernmoor/internal/protocol/host"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

func TestWhatAHostSavesComesBackWholeOrNotAtAll(t *testing.T) {
	dir := t.TempDir()
	f := openFolder(t, dir)
	saved := host.Saved{Gone: 3, Alone: []host.Alone{
		{Holder: 1, Leaves: []skipplus.ID{5, skipplus.MaxID}}, {Holder: 3, Leaves: []skipplus.ID{4}},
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
