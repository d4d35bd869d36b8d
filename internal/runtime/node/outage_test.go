package node_test

import (
	"errors"
	"os"
	"path/filepath"
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/internal/protocol/wire"
	"fernmoor.example/fernmoor/internal/runtime/node"
	"fernmoor.example/fernmoor/internal/runtime/nodetest"
)

func TestDatesFollowACorrectionOfTheClock(t *testing.T) {
	const wrongBy = -48 * time.Hour
	fleet := nodetest.Fleet(t, 4, node.Config{})
	config := node.Config{ID: 1, Seeds: nodetest.Seeds(fleet[0]), DataDir: t.TempDir(), Picture: []fernmoor.Range{fernmoor.Prefix(0, 0)}}
	var skew atomic.Int64
	start := func() *fernmoor.Gateway {
		*node.TimeOfDay = func() time.Time { return time.Now().Add(time.Duration(skew.Load())) }
		defer func() { *node.TimeOfDay = time.Now }()
		return (*fernmoor.Gateway)(nodetest.Start(t, config))
	}
	skew.Store(int64(wrongBy))
	began, g := time.Now(), start()
	nodetest.Eventually(t, "the picture is complete", func() bool { return g.Outage().Complete })
	stopping := time.Now()
	must(t, fleet[2].Close())
	nodetest.Eventually(t, "one is dark", func() bool { return len(g.Outage().Dark) == 1 })
	seen := time.Now()
	// A step ahead may also end a pause, so the date then reaches back to what the clock said before.
	check := func(when string, want time.Duration, witnessed bool) {
		dark := g.Outage().Dark[0]
		if dark.First != nil {
			dark.Date = dark.First.Date
		}
		at, after := dark.Time.Add(-want), dark.After.Add(-3*wrongBy)
		if dark.Witnessed != witnessed || !witnessed && (after.Before(began.Add(-time.Second)) || after.After(stopping)) ||
			at.Before(stopping.Add(-time.Second)) || at.After(seen.Add(time.Second)) {
			t.Errorf("%s: a death at %s is dated %+v", when, stopping, dark.Date)
		}
	}
	check("by the wrong clock", wrongBy, true)
	skew.Store(int64(2 * wrongBy))
	check("after a step back", 2*wrongBy, true)
	must(t, g.Close())
	skew.Store(int64(3 * wrongBy))
	// Only Linux tells one boot from another.
	if g = start(); runtime.GOOS != "linux" {
		return
	}
	check("after a step back while it was stopped", 3*wrongBy, true)
	skew.Store(int64(-time.Hour))
	check("after a step ahead", -time.Hour, false)

	must(t, g.Close())
	skew.Store(0)
	g = start()
	check("after a correction while it was stopped", 0, false)
}

// A folder in a file's place stops even root from replacing that.
func TestAFileThatCannotBeSavedHoldsUpNoOther(t *testing.T) {
	fleet, dir := nodetest.Fleet(t, 4, node.Config{}), t.TempDir()
	must(t, os.MkdirAll(filepath.Join(dir, "peers", "obstacle"), 0o700))
	n := nodetest.Start(t, node.Config{ID: 1, Seeds: nodetest.Seeds(fleet[0]), DataDir: dir})
	nodetest.Eventually(t, "the roster and the fleet's size are saved", func() bool {
		failed := n.Save() != nil
		_, rosterErr := os.Stat(filepath.Join(dir, "roster"))
		_, fleetErr := os.Stat(filepath.Join(dir, "fleet"))
		return failed && errors.Join(rosterErr, fleetErr) == nil
	})
	if !warns(n, node.WarnCannotSave) {
		t.Error("it does not warn")
	}
	must(t, os.RemoveAll(filepath.Join(dir, "peers")))
	if err := n.Save(); err != nil || warns(n, node.WarnCannotSave) {
		t.Errorf("with the cause gone: %v", err)
	}
}

// retireUnderOneKey leaves a folder in which one gateway is retired, and returns the settings for a start there with another key.
func retireUnderOneKey(t *testing.T) node.Config {
	t.Helper()
	const dark = 0x99
	first := nodetest.Fleet(t, 3, node.Config{Keys: []wire.Key{{1}}})
	config := node.Config{ID: dark, Keys: []wire.Key{{1}}, Seeds: nodetest.Seeds(first[0])}
	gone := nodetest.Start(t, config)
	config.ID, config.DataDir, config.Picture = 1, t.TempDir(), []fernmoor.Range{fernmoor.Prefix(0, 0)}
	g := (*fernmoor.Gateway)(nodetest.Start(t, config))
	nodetest.AwaitStable(t, append(first, gone, (*node.Node)(g)))
	nodetest.Eventually(t, "the picture is complete", func() bool { return g.Outage().Complete })
	must(t, gone.Close())
	nodetest.Eventually(t, "one is retired", func() bool {
		count, err := g.Retire(fernmoor.Prefix(dark, 64))
		return count == 1 || err != nil
	})
	must(t, g.Close())
	config.Keys, config.Seeds = []wire.Key{{2}}, nil
	return config
}

// The gateway reaches nobody, since the others still have the first key.
func TestARecordOutlastsAMissedKeyRotation(t *testing.T) {
	t.Parallel()
	config := retireUnderOneKey(t)
	for start := range 2 {
		g := (*fernmoor.Gateway)(nodetest.Start(t, config))
		if retired := g.Retired(); len(retired) != 1 {
			t.Errorf("retired at start %d: %+v", start, retired)
		}
		must(t, g.Close())
	}
}

func TestABenchsRecordWithTheFleetsNetworkNameIsNotBelieved(t *testing.T) {
	t.Parallel()
	config := retireUnderOneKey(t)
	seed := nodetest.Start(t, node.Config{ID: 0x1000, Keys: config.Keys})
	config.Seeds = nodetest.Seeds(seed)
	nodetest.AwaitFound(t, nodetest.Start(t, node.Config{ID: 0x2000, Keys: config.Keys, Seeds: config.Seeds}), seed)
	g := (*fernmoor.Gateway)(nodetest.Start(t, config))
	nodetest.Eventually(t, "the picture is complete again", func() bool { return g.Outage().Complete })
	if retired, dark := len(g.Retired()), len(g.Outage().Dark); retired+dark > 0 {
		t.Errorf("%d of the bench's gateways are listed as dark, and %d as retired", dark, retired)
	}
}
