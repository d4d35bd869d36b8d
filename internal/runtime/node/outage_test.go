package node_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/internal/protocol/wire"
	"fernmoor.example/fernmoor/internal/runtime/ledger"
	"fernmoor.example/fernmoor/internal/runtime/link"
	"fernmoor.example/fernmoor/internal/runtime/node"
	"fernmoor.example/fernmoor/internal/runtime/nodetest"
	"fernmoor.example/fernmoor/internal/runtime/recorder"
	"fernmoor.example/fernmoor/internal/runtime/store"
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
	first := nodetest.Fleet(t, 3, node.Config{Keys: []wire.Key{keyOf(t, 1)}})
	config := node.Config{ID: dark, Keys: []wire.Key{keyOf(t, 1)}, Seeds: nodetest.Seeds(first[0])}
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
	config.Keys, config.Seeds = []wire.Key{keyOf(t, 2)}, nil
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

// A bench with the fleet's network name looks like a site that missed a key, and has lost gateways.
func TestWhatMayBeABenchsIsListedAsDarkUnlessThereIsAnInventory(t *testing.T) {
	t.Parallel()
	config := retireUnderOneKey(t)
	seed := nodetest.Start(t, node.Config{ID: 0x1000, Keys: config.Keys})
	config.Seeds, config.ExpectGateways = nodetest.Seeds(seed), 3 // The dark are more than the living, which would pass for a cut.
	nodetest.AwaitFound(t, nodetest.Start(t, node.Config{ID: 0x2000, Keys: config.Keys, Seeds: config.Seeds}), seed)
	mustList := func(want ...fernmoor.ID) {
		t.Helper()
		g := (*fernmoor.Gateway)(nodetest.Start(t, config))
		nodetest.Eventually(t, "the picture is complete again", func() bool { return g.Outage().Complete })
		picture, err := g.Picture(fernmoor.PictureRequest{Range: fernmoor.Prefix(0, 0)})
		if got := idsOf(g.Outage().Dark); !slices.Equal(got, want) || err != nil || picture.Dark != len(want) || picture.Up != 3 {
			t.Errorf("dark: %v, want %v; the picture has %+v, %v", got, want, picture.Counts, err)
		}
		must(t, g.Close())
	}
	mustList(0x10, 0x20, 0x30)
	// It has one that runs, one that is retired, one that has died and one that never ran.
	config.Picture, config.Inventory = nil, []fernmoor.ID{0x2000, 0x99, 0x20, 0x3000}
	mustList(0x20, 0x3000)
}

func idsOf(dark []fernmoor.Dark) (ids []fernmoor.ID) {
	for _, d := range dark {
		ids = append(ids, d.Gateway.ID)
	}
	return ids
}

// centers are two agents with a picture, in a small fleet of which one has stopped.
type centers struct {
	t       *testing.T
	fleet   []*node.Node
	configs [2]node.Config
	agents  [2]*fernmoor.Gateway
}

const stopped fernmoor.ID = 0x30

func startCenters(t *testing.T) *centers {
	c := &centers{t: t, fleet: nodetest.Fleet(t, 5, node.Config{DataDir: t.TempDir()})}
	for i := range c.agents {
		c.configs[i] = node.Config{ID: fernmoor.ID(1 + i), Seeds: nodetest.Seeds(c.fleet[0]), DataDir: t.TempDir(), Picture: []fernmoor.Range{fernmoor.Prefix(0, 0)}}
		c.start(i)
	}
	c.await("both watch", func(g *fernmoor.Gateway) bool { return g.Outage().Complete })
	must(t, c.fleet[2].Close())
	c.awaitRetired(false)
	return c
}

func (c *centers) start(i int) { c.agents[i] = (*fernmoor.Gateway)(nodetest.Start(c.t, c.configs[i])) }

func (c *centers) await(what string, holds func(*fernmoor.Gateway) bool) {
	c.t.Helper()
	nodetest.Eventually(c.t, what, func() bool { return holds(c.agents[0]) && holds(c.agents[1]) })
}

func (c *centers) awaitRetired(want bool) {
	c.t.Helper()
	c.await(fmt.Sprint("it is retired: ", want), func(g *fernmoor.Gateway) bool {
		outage := g.Outage()
		return outage.Complete && slices.Contains(idsOf(outage.Dark), stopped) != want && slices.Contains(idsOf(g.Retired()), stopped) == want
	})
}

func (c *centers) mustChange(change func(fernmoor.Range) (int, error)) {
	c.t.Helper()
	if count, err := change(fernmoor.Prefix(stopped, 64)); count != 1 || err != nil {
		c.t.Fatalf("changed %d: %v", count, err)
	}
}

// mustTake is mustChange at an agent that reaches nobody.
func (c *centers) mustTake(change func(fernmoor.Range) (int, error)) {
	c.t.Helper()
	count, err := change(fernmoor.Prefix(stopped, 64))
	retry, isRetry := errors.AsType[*fernmoor.RetryError](err)
	if count != 1 || !isRetry || !retry.Taken {
		c.t.Fatalf("changed %d: %v", count, err)
	}
}

func TestTwoCentersAgreeAndWhatARestoredOneDecidesStands(t *testing.T) {
	t.Parallel()
	c, backup := startCenters(t), filepath.Join(t.TempDir(), "backup")
	// A backup from the fleet's first seconds lacks its steady clock. Nothing would then show the order, and the gateway would be listed.
	nodetest.Eventually(t, "the center has saved the fleet's clock", func() bool {
		saved, _ := os.ReadFile(filepath.Join(c.configs[1].DataDir, "sightings"))
		return strings.Contains(string(saved), "\ntimeline ")
	})
	must(t, c.agents[1].Close())
	must(t, os.CopyFS(backup, os.DirFS(c.configs[1].DataDir)))
	c.start(1)
	c.mustChange(c.agents[0].Retire)
	c.awaitRetired(true)
	c.mustChange((*fernmoor.Gateway)(c.fleet[4]).Unretire) // which watches nothing
	c.awaitRetired(false)

	// The backup has the gateway as dark, and knows nothing of those two decisions. Nor can its agent hear of them.
	must(t, c.agents[1].Close())
	c.configs[1].DataDir, c.configs[1].Faults = backup, node.Faults{Link: link.Profile{Loss: 1}}
	c.start(1)
	time.Sleep(7 * time.Second) // No clock orders decisions that are under 5 s apart.
	c.mustTake(c.agents[1].Retire)
	must(t, (*node.Node)(c.agents[1]).Kill())
	c.configs[1].Faults = node.Faults{}
	c.start(1)
	c.awaitRetired(true)
}

func TestAReturnThatNobodyWatchedEndsARetirement(t *testing.T) {
	t.Parallel()
	c := startCenters(t)
	c.mustChange(c.agents[0].Retire)
	c.awaitRetired(true)
	must(t, errors.Join(c.agents[0].Close(), c.agents[1].Close()))
	back := nodetest.Start(t, node.Config{ID: stopped, Seeds: nodetest.Seeds(c.fleet[0])})
	nodetest.AwaitFound(t, c.fleet[0], back)
	must(t, back.Kill())
	c.start(0)
	c.start(1)
	c.awaitRetired(false)
}

func TestAReaderOfTheHistoryIsWokenByEachEvent(t *testing.T) {
	t.Parallel()
	c := startCenters(t)
	if recorded := c.fleet[0].Recorded(); len(recorded) > 0 {
		t.Errorf("one that watches nothing records %v", recorded)
	}
	c.mustChange(c.agents[0].Retire)
	var kinds []ledger.Kind
	for after := (store.Cursor{}); len(kinds) < 3; {
		page, err := (*node.Node)(c.agents[1]).History(after, 2)
		must(t, err)
		for _, e := range page.Events {
			if after = e.Cursor; e.IDs == fernmoor.Prefix(stopped, 64) {
				kinds = append(kinds, e.Kind)
			}
		}
		if len(page.Events) == 0 {
			select {
			case <-page.Grown:
			case <-time.After(time.Minute):
				t.Fatalf("nothing follows %v", kinds)
			}
		}
	}
	if !slices.Equal(kinds, []ledger.Kind{ledger.KindUp, ledger.KindDown, ledger.KindRetired}) {
		t.Errorf("got %v", kinds)
	}
}

func TestARestoredCenterTakesNoBackupForTheFleetsRetirements(t *testing.T) {
	t.Parallel()
	c := startCenters(t)
	must(t, c.agents[1].Close())
	c.mustChange(c.agents[0].Retire)
	c.configs[1].Faults = node.Faults{Link: link.Profile{Loss: 1}}
	c.start(1)
	if count, err := (*node.Node)(c.agents[1]).Unretire(fernmoor.Prefix(stopped, 64)); !errors.Is(err, recorder.ErrUnfetched) {
		t.Errorf("with no link, it has undone %d: %v", count, err)
	}
	if !c.agents[1].RetiredPage(0, 1).Unfetched {
		t.Error("with no link, it gives its folder's list with no mark")
	}
	must(t, (*node.Node)(c.agents[1]).Kill())
	c.configs[1].Faults = node.Faults{}
	began := time.Now()
	c.start(1)
	// On a busy machine it may give up waiting.
	if retired := c.agents[1].Retired(); len(retired) != 1 && time.Since(began) < 5*time.Second {
		t.Errorf("just after its start, it lists %v", retired)
	}
}
