package store

import (
	"errors"
	"flag"
	"fmt"
	"hash/crc32"
	"iter"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/watch"
	"fernmoor.example/fernmoor/internal/protocol/wire"
	"fernmoor.example/fernmoor/internal/runtime/ledger"
)

// This file plays a folder's history: stays with each release in any order, crashes, reboots, backups and restores.

var (
	firstSeed = flag.Uint64("first-seed", 0, "the first seed of the random histories")
	seedCount = flag.Uint64("seeds", 100, "how many random histories to play")
)

type release string

const (
	firstRelease, lastRelease, thisRelease release = "0.3.0", "0.4.0", "this release"

	historyGateways = 3
	// rankLine begins the record that earlier releases carry on without a change.
	rankLine = "range fffffffffffffffd"
)

var everyID = []skipplus.Range{{To: skipplus.MaxID}}

type backup struct {
	files map[string]string
	stay  int
}

type history struct {
	clockedRun
	random  *rand.Rand
	release release
	watch   *ledger.Watch
	// states and runs are the truth. The last gateway has not run yet.
	states  [historyGateways]ledger.State
	runs    [historyGateways]uint32
	backups []backup
	// stay counts the changes between this release and the earlier ones.
	stay int
	// rankRecord and lostAt are what an earlier release found at its start.
	rankRecord, lostAt string
	// written are the lines of its run so far.
	written []string
	// undated: release 0.3.0 has run.
	undated     bool
	steps       []string
	maxSkew     time.Duration
	wrongClocks bool
}

func TestTheLastWordOnARetirementStandsThroughAnyStaysCrashesAndRestores(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			h := &history{random: rand.New(rand.NewPCG(seed, 0)), runs: [...]uint32{1, 1, 0}, states: [...]ledger.State{ledger.Up, ledger.Up, ledger.Dark}}
			h.dir, h.boot, h.run = t.TempDir(), 1, &run{t: t, now: time.Date(2027, 1, 5, 12, 0, 0, 0, time.UTC)}
			h.wrongClocks = seed%2 == 1
			h.begin(h.anyRelease())
			for range 40 {
				h.step()
				h.check()
			}
		})
	}
}

func (h *history) anyRelease() release {
	return []release{firstRelease, lastRelease, thisRelease, thisRelease}[h.random.IntN(4)]
}

func (h *history) log(format string, values ...any) {
	h.steps = append(h.steps, h.now.Format(time.TimeOnly)+" "+fmt.Sprintf(format, values...))
}

func (h *history) oneIn(n int) bool { return h.random.IntN(n) == 0 }

func (h *history) step() {
	h.now = h.now.Add(time.Duration(1+h.random.IntN([]int{1000, 100_000}[h.random.IntN(2)])) * time.Millisecond)
	h.Tick(h.now)
	id := skipplus.ID(h.random.IntN(historyGateways))
	switch kind := h.random.IntN(10); {
	case kind < 3:
		h.decide(id)
	case kind < 4:
		h.comeOrGo(id)
	case kind < 6:
		h.end(h.oneIn(2))
		h.begin(h.anyRelease())
	case kind < 8 || len(h.backups) == 0 || h.release != thisRelease:
		h.backUp()
	case !h.wrongClocks && h.oneIn(4):
		h.stray()
	default:
		h.restore()
	}
	h.store(false)
}

func (h *history) decide(id skipplus.ID) {
	switch {
	case h.states[id] == ledger.Up:
		h.comeOrGo(id)
		return
	case h.states[id] == ledger.Dark:
		h.Retire(skipplus.Only(id), h.now)
		h.states[id] = ledger.Retired
	case h.release != firstRelease:
		h.Unretire(skipplus.Only(id))
		h.states[id] = ledger.Dark
	}
	h.log("%d is made %s", id, h.states[id])
}

func (h *history) comeOrGo(id skipplus.ID) {
	if h.states[id] == ledger.Up {
		h.states[id] = ledger.Dark
		h.tell(watch.Down, id)
	} else {
		h.states[id] = ledger.Up
		h.runs[id]++
		h.tell(watch.Up, id)
	}
	h.log("%d goes %s", id, h.states[id])
}

func (h *history) tell(kind watch.Kind, id skipplus.ID) {
	h.watch.Note(watch.Event{Kind: kind, Gateway: wire.Pointer{ID: id}, Run: h.runs[id], Reason: watch.ReasonPower}, h.now)
}

func (h *history) end(clean bool) {
	if h.log("ends, cleanly: %t", clean); clean {
		h.watch.Close(h.now)
		h.store(true)
	}
	if h.release == thisRelease {
		h.crash()
	}
	if h.now = h.now.Add(time.Second); h.oneIn(4) {
		h.boot++
		h.log("reboots")
	}
	if h.wrongClocks && h.oneIn(3) {
		before := h.skew
		h.skew = []time.Duration{0, 0, -48 * time.Hour, 365 * 24 * time.Hour}[h.random.IntN(4)]
		h.log("the clock is wrong by %s", h.skew)
		// Only their dates put the files of one stay in order, so those are of no use if the clock has run backward.
		if h.maxSkew = max(h.maxSkew, h.skew); h.skew < before && h.release != thisRelease {
			h.backups = slices.DeleteFunc(h.backups, func(b backup) bool { return b.stay == h.stay })
		}
	}
}

func (h *history) begin(r release) {
	if h.log("%s starts", r); (r == thisRelease) != (h.release == thisRelease) {
		h.stay++
	}
	if h.release = r; r == thisRelease {
		h.start(h.t, h.now)
	} else {
		h.startEarlier()
	}
	h.watch = h.Open(everyID)
	for id, state := range h.states {
		if state == ledger.Up {
			h.tell(watch.Up, skipplus.ID(id))
		}
	}
	h.tell(watch.Synced, 0)
	h.watch.Search(func(skipplus.Range) iter.Seq[skipplus.ID] { return slices.Values([]skipplus.ID{0, 1, 2}) }, h.now)
	h.store(false)
}

// startEarlier has a ledger with no network stand in for an earlier release. What that would not store is taken out at each save.
func (h *history) startEarlier() {
	h.run = &run{Ledger: ledger.New(), t: h.t, now: h.now}
	h.undated = h.undated || h.release == firstRelease
	h.setClock()
	found, err := os.ReadFile(filepath.Join(h.dir, outageName))
	if h.rankRecord, h.lostAt, h.written = "", "", nil; err != nil {
		return
	}
	must(h.t, h.Load(ledger.Source{Content: strings.NewReader(string(found))}, h.now))
	for line := range strings.Lines(string(found)) {
		if strings.HasPrefix(line, rankLine) {
			h.rankRecord = line
		}
	}
	if h.release == firstRelease && strings.HasPrefix(string(found), "fernmoor outage 2") {
		h.lostAt = fmt.Sprintf("times %d 0\n", h.now.Add(h.skew).UnixMilli())
	}
}

func (h *history) store(last bool) {
	if h.release == thisRelease {
		_, _ = h.outage.Refresh(h.now) // The check finds what it has lost.
		must(h.t, h.outage.Save(h.now, last))
		return
	}
	var whole memoryFile
	h.Rewrite()
	must(h.t, h.Save(h.now, last, func(_ bool, write func(ledger.File) error) error { return write(&whole) }))
	lines := slices.Collect(strings.Lines(string(whole)))[1:]
	if h.rankRecord != "" {
		lines = append(lines, h.rankRecord, "+ 0 0 0 crc\n")
	}
	// Within a run they only add to the file.
	lines = slices.Concat(h.written, lines)
	h.written = lines
	if h.release == firstRelease {
		moveIn(h.t, h.dir, asFirstFormat(lines)+h.lostAt)
	} else {
		moveIn(h.t, h.dir, asLastRelease(lines))
	}
}

type memoryFile []byte

func (f *memoryFile) WriteAt(text []byte, at int64) (int, error) {
	*f = append(*f, make([]byte, max(int(at)+len(text)-len(*f), 0))...)
	return copy((*f)[at:], text), nil
}

func (*memoryFile) Sync() error          { return nil }
func (*memoryFile) Truncate(int64) error { return nil }

func asFirstFormat(lines []string) string {
	text := "fernmoor outage 1 0\n"
	for record := range slices.Chunk(lines, 2) {
		text += strings.ReplaceAll(record[0], "+", "")
	}
	return text
}

func asLastRelease(lines []string) string {
	summed := func(text string) string { return fmt.Sprintf("%s%08x\n", text, crc32.ChecksumIEEE([]byte(text))) }
	text := summed(fmt.Sprintf("fernmoor outage 2 %010d ", len(lines)/2))
	for i := 0; i < len(lines); i += 2 {
		seal := strings.Fields(lines[i+1])
		seal[1], seal = strconv.Itoa(i/2+1), seal[:len(seal)-1]
		if last := &seal[len(seal)-1]; strings.HasPrefix(lines[i], "gateway") && strings.HasPrefix(*last, "-") {
			*last = "0"
		}
		text += summed(lines[i] + strings.Join(seal, " ") + " ")
	}
	return text
}

func (h *history) backUp() {
	if h.release != thisRelease && h.skew < h.maxSkew {
		return // As when the clock is set back.
	}
	files := map[string]string{}
	names, _ := filepath.Glob(filepath.Join(h.dir, outageName+"*"))
	for _, name := range names {
		files[filepath.Base(name)] = content(h.t, h.dir, filepath.Base(name))
	}
	h.log("backup %d", len(h.backups))
	h.backups = append(h.backups, backup{files, h.stay})
}

// restore copies a backup over the running agent, which may crash before it notices.
func (h *history) restore() {
	number, whole, moved := h.random.IntN(len(h.backups)), h.oneIn(2), h.oneIn(2)
	h.log("restores %d, all files: %t, as tar does: %t", number, whole, moved)
	for name, text := range h.backups[number].files {
		if whole || name == outageName {
			if moved {
				_ = os.Remove(filepath.Join(h.dir, name)) // It may be gone.
			}
			put(h.t, h.dir, name, text)
		}
	}
	// The file system's clock is too coarse to show each copy.
	must(h.t, os.Chtimes(filepath.Join(h.dir, outageName), time.Time{}, time.Unix(int64(len(h.steps)), 0)))
	if h.oneIn(2) {
		h.end(false)
		h.begin(thisRelease)
	}
}

// stray has an earlier release run on another folder, which is empty or has an older backup, and decide nothing.
// After the upgrade the right folder is mounted over that one, or copied into it.
func (h *history) stray() {
	h.end(true)
	card, mounted := filepath.Join(h.t.TempDir(), "card"), h.oneIn(2)
	must(h.t, errors.Join(os.Rename(h.dir, card), os.Mkdir(h.dir, 0o700)))
	number := h.random.IntN(len(h.backups))
	// Nothing tells a retirement with no date, in an older file, from one that is made again.
	earlier := []release{firstRelease, lastRelease}[h.random.IntN(2)]
	if older := h.backups[number].files[outageName]; h.oneIn(2) && earlier == lastRelease && !h.undated {
		h.log("strays to backup %d", number)
		put(h.t, h.dir, outageName, older)
	}
	for _, r := range []release{earlier, thisRelease} {
		h.now = h.now.Add(time.Minute)
		if h.begin(r); r != thisRelease {
			h.end(true)
		}
	}
	if h.log("the card is back, mounted: %t", mounted); mounted {
		must(h.t, errors.Join(os.Rename(h.dir, card+".below"), os.Rename(card, h.dir)))
	} else {
		moveIn(h.t, h.dir, content(h.t, card, outageName))
	}
}

func (h *history) check() {
	got := [...]ledger.State{ledger.Up, ledger.Up, ledger.Up}
	for _, state := range []ledger.State{ledger.Dark, ledger.Retired} {
		for d := range h.Deaths(state, 0, nil) {
			got[d.Event.Gateway.ID] = state
		}
	}
	if got != h.states {
		h.t.Fatalf("got %v, want %v, after\n%s\n%s", got, h.states, strings.Join(h.steps, "\n"), content(h.t, h.dir, outageName))
	}
}
