package store

import (
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/base/files"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/watch"
	"fernmoor.example/fernmoor/internal/protocol/wire"
	"fernmoor.example/fernmoor/internal/runtime/ledger"
)

func startClocked(t *testing.T) *clockedRun {
	c := &clockedRun{dir: t.TempDir(), boot: 1}
	c.start(t, time.Date(2027, 1, 5, 12, 0, 0, 0, time.UTC))
	return c
}

// wantRetired returns an error unless so many gateways are retired.
func (r *run) wantRetired(want int) error {
	if got := len(slices.Collect(r.Deaths(ledger.Retired, 0, nil))); got != want {
		return fmt.Errorf("%d are retired, not %d", got, want)
	}
	return nil
}

// stayWithTheLastRelease replaces the record as 0.4.0 does, with one that has the content and names no network.
func (c *clockedRun) stayWithTheLastRelease(content string) {
	older := ledger.New()
	must(c.t, older.Load(ledger.Source{Content: strings.NewReader(content)}, c.now))
	older.Rewrite()
	must(c.t, older.Save(c.now, true, func(_ bool, write func(ledger.File) error) error {
		return files.Machine.Replace(filepath.Join(c.dir, outageName), func(file files.File) error { return write(file) })
	}))
}

func TestABackupUndoesNoRetirementAfterAStayWithTheFirstFormat(t *testing.T) {
	c := startClocked(t)
	c.see(1, watch.Up, watch.Synced, watch.Down)
	backup := content(t, c.dir, outageName)
	c.now = c.now.Add(time.Minute)
	_, _ = c.Retire(skipplus.Only(1), c.now)
	c.save().stop()

	// Release 0.3.0 keeps the lines, with plain dates, and notes a loss at its start.
	older := "fernmoor outage 1 0\n"
	for line := range strings.Lines(content(t, c.dir, outageName)) {
		if strings.HasPrefix(line, "gateway") || strings.HasPrefix(line, "range") {
			older += strings.ReplaceAll(line, "+", "")
		}
	}
	moveIn(t, c.dir, older+fmt.Sprintf("times %d 0\n", c.now.Add(time.Minute).UnixMilli()))
	c.start(t, c.now.Add(time.Hour))
	must(t, c.save().wantRetired(1))
	put(t, c.dir, outageName, backup)
	must(t, c.save().wantRetired(1))
}

func TestABackupOfAStayWhoseClockRanBackOverrulesNothing(t *testing.T) {
	const line = "fernmoor outage 1 0\ngateway 0000000000000001 %s 1799000000000 1799000000000 true power  1 \nrange 0000000000000001 0000000000000001 %d 0\n"
	c := &clockedRun{dir: t.TempDir(), boot: 1}
	// After the backup the clock was set back by an hour, and the retirement undone.
	put(t, c.dir, outageName, fmt.Sprintf(line, "dark", 1799140000000))
	c.start(t, time.Date(2027, 1, 5, 12, 0, 0, 0, time.UTC))
	c.save()
	moveIn(t, c.dir, fmt.Sprintf(line, "retired", 1799143600000))
	must(t, c.save().wantRetired(0))
	c.stop()
	moveIn(t, c.dir, fmt.Sprintf(line, "retired", 1799143600000))
	c.start(t, c.now)
	must(t, c.wantRetired(0))
}

// firstFormatWith is a file of 0.3.0 whose gateway was first seen dark, and last watched, so many minutes before the test's start.
func firstFormatWith(state string, run int, seenAgo, watchedAgo int64) string {
	const start, minute = 1799150400000, 60_000
	return fmt.Sprintf("fernmoor outage 1 0\ngateway 0000000000000001 %s %d 0 false silent  %d \nrange 0000000000000001 0000000000000001 %d 0\n",
		state, start-seenAgo*minute, run, start-watchedAgo*minute)
}

func startOn(t *testing.T, record string, skew time.Duration) *clockedRun {
	c := &clockedRun{dir: t.TempDir(), boot: 1, skew: skew}
	put(t, c.dir, outageName, record)
	c.start(t, time.Date(2027, 1, 5, 12, 0, 0, 0, time.UTC))
	c.save()
	return c
}

func TestAStayUndoesNoRetirementThatItNeverHad(t *testing.T) {
	retired := firstFormatWith("retired", 1, 30, 20)
	for _, skew := range []time.Duration{0, -time.Hour} {
		t.Run(fmt.Sprint("below a mount point, with the clock wrong by ", skew), func(t *testing.T) {
			c, card := startOn(t, firstFormatWith("dark", 1, 10, 5), skew), t.TempDir()
			put(t, card, outageName, retired)
			must(t, os.Rename(c.dir, filepath.Join(t.TempDir(), "below")))
			must(t, os.Rename(card, c.dir))
			c.save().expect(false, 1)
		})
	}
	t.Run("on a new disk, with a crash before the restore", func(t *testing.T) {
		c := startOn(t, firstFormatWith("dark", 0, 10, 5), 0)
		c.crash()
		put(t, c.dir, outageName, retired)
		c.start(t, c.now)
		c.expect(false, 1)
	})
	older := firstFormatWith("dark", 1, 30, -10)
	for name, rollBack := range map[string]func(*clockedRun){
		"over the second name": func(c *clockedRun) { put(t, c.dir, outageName, older) },
		"to 0.3.0":             func(c *clockedRun) { moveIn(t, c.dir, older) },
		"to 0.4.0":             func(c *clockedRun) { c.stayWithTheLastRelease(older) },
	} {
		t.Run("rolled back with an older backup, "+name, func(t *testing.T) {
			c := startOn(t, firstFormatWith("dark", 1, 30, 20), 0)
			_, _ = c.Retire(skipplus.Only(1), c.now)
			c.save().stop()
			backup := content(t, c.dir, outageName)
			rollBack(c)
			c.start(t, c.now.Add(time.Hour))
			c.save().stop()
			c.start(t, c.now)
			put(t, c.dir, outageName, backup)
			c.save().expect(false, 1)
		})
	}
}

func TestAnUndoingOutlastsARollbackWithABackupThatHadTheRetirement(t *testing.T) {
	c := &clockedRun{run: &run{Ledger: ledger.New(), t: t, now: time.Date(2027, 1, 5, 11, 0, 0, 0, time.UTC)}, dir: t.TempDir(), boot: 1}
	// A ledger with no network stands in for 0.4.0, and goes on from its own last file.
	earlier := c.Ledger
	store := func() {
		earlier.Rewrite()
		must(t, earlier.Save(c.now, true, func(_ bool, write func(ledger.File) error) error {
			return files.Machine.Replace(filepath.Join(c.dir, outageName), func(file files.File) error { return write(file) })
		}))
	}
	watchOnce := func(change func(), kinds ...watch.Kind) {
		w := earlier.Open([]skipplus.Range{skipplus.Only(1)})
		for _, kind := range kinds {
			w.Note(watch.Event{Kind: kind, Gateway: wire.Pointer{ID: 1}, Run: 1}, c.now)
		}
		change()
		w.Close(c.now.Add(time.Second))
		store()
		c.start(t, c.now.Add(time.Minute))
	}
	watchOnce(func() { _, _ = earlier.Retire(skipplus.Only(1), c.now) }, watch.Up, watch.Synced, watch.Down)
	c.save().expect(false, 1).stop()
	backup := content(t, c.dir, outageName)
	c.now = c.now.Add(time.Minute)
	watchOnce(func() { earlier.Unretire(skipplus.Only(1), c.now) }, watch.Synced)
	c.save().expect(false)
	put(t, c.dir, outageName, backup)
	c.save().expect(false)
}

func TestOfTwoBackupsOfAnEarlierReleaseTheLaterStands(t *testing.T) {
	c := startOn(t, firstFormatWith("retired", 1, 30, 20), 0)
	moveIn(t, c.dir, firstFormatWith("dark", 1, 30, 10))
	c.save().expect(false)
}

func TestAReturnUnderAnEarlierReleaseOutlastsARestoreAndACrash(t *testing.T) {
	c := startOn(t, firstFormatWith("up", 2, 10, 5), 0)
	put(t, c.dir, outageName, firstFormatWith("retired", 1, 30, 20))
	c.crash()
	c.start(t, c.now)
	c.expect(false)
}

// Release 0.5.0 marked all who were not retired at its own upgrade, by a rank that ends in 1.
func TestAReturnBeforeTheLastUpgradeButOneOutlastsARestore(t *testing.T) {
	summed := func(text string) string { return fmt.Sprintf("%s%08x\n", text, crc32.ChecksumIEEE([]byte(text))) }
	c := startOn(t, summed("fernmoor outage 2 0000000001 ")+summed(fmt.Sprintf(
		"gateway 0000000000000001 dark 1799150000000 0 true power  2 \n+ 1 %d 0 0 -1799149000001 ", int64(ledger.NetworkTag("net"))<<32)), 0)
	c.stop()
	put(t, c.dir, outageName, firstFormatWith("retired", 1, 30, 20))
	c.start(t, c.now)
	if c.save().expect(false); c.copy.Summary().Len > 0 {
		t.Error("that takes room in the fleet's register")
	}
}
