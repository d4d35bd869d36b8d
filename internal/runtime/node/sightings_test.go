package node

import (
	"crypto/sha256"
	"os"
	"path/filepath"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/register"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
	"fernmoor.example/fernmoor/internal/runtime/clock"
	"fernmoor.example/fernmoor/internal/runtime/store"
)

func TestTheTimelineOutlastsAKilledProcess(t *testing.T) {
	if t.Parallel(); clock.Boot() == 0 {
		t.Skip("this machine does not tell its boots apart")
	}
	witnessed := func(n *Node) (w register.Witnessed) {
		n.turn(func() { w = n.core.Witnessed() })
		return w
	}
	dir := t.TempDir()
	n := startWithOneDark(t, dir)
	if _, err := n.Retire(skipplus.Only(2)); err != nil {
		t.Fatal(err)
	}
	await(t, "it is saved", func() bool { _, err := os.Stat(filepath.Join(dir, "sightings")); return err == nil })
	before := witnessed(n)
	_ = n.Kill()
	if after := witnessed(startWithOneDark(t, dir)); before.Timeline == 0 || after.Timeline != before.Timeline || after.Began != before.Began {
		t.Errorf("it was %+v, and is %+v", before, after)
	}
}

// A neighbor may be retired beyond the cut at any time, and then lose power together with this witness.
func TestSightingsAreSavedAgainAndAgainDuringACut(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	start := func(config Config) *Node {
		config.Keys, config.Listen, config.ExpectGateways = []wire.Key{sha256.Sum256([]byte(dir))}, "127.0.0.1:0", 10
		n, err := Start(config)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = n.Kill() })
		return n
	}
	reader, _ := store.OpenUnlocked(dir) // It would then find nothing.
	n := start(Config{ID: 1, DataDir: dir, Picture: []skipplus.Range{skipplus.WholeLine}})
	start(Config{ID: 2, Seeds: []string{n.Address().String()}})
	await(t, "a sighting from long after the last change is saved", func() bool {
		seen := reader.LoadSightings(machineClock()).Sightings
		return len(seen) > 0 && time.Duration(seen[0].Seconds)*time.Second > 12*time.Second
	})
}
