package ledger

import (
	"bytes"
	"errors"
	"iter"
	"net/netip"
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/watch"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

func (b *bench) trust() Trust { return b.Trust([]skipplus.Range{all}, b.now) }

func TestASaveThatNeverEndedCostsNothingThatWasStored(t *testing.T) {
	whole := newBench(t, 1, 2, 3)
	whole.run(10)
	whole.note(watch.Down, 3)
	whole.run(1)
	stored := slices.Clone(whole.file)
	whole.note(watch.Down, 2)
	whole.run(1)
	for length := len(stored); length < len(whole.file); length++ {
		b := &bench{t: t, now: whole.now, file: append(slices.Clone(stored), whole.file[len(stored):length]...)}
		if err := b.crash(0); err != nil || !b.trust().Lost.IsZero() || b.trust().Earlier.Before(start.Add(10*time.Second)) {
			t.Fatalf("torn at %d: %v, %+v", length, err, b.trust())
		}
	}
}

func TestAWriteThatFailsIsUndone(t *testing.T) {
	b := newBench(t, 1, 2)
	b.run(1)
	stored := slices.Clone(b.file)
	b.note(watch.Down, 2)
	err := b.Save(b.now, false, func(whole bool, write func(File) error) error {
		if whole {
			return errFull
		}
		return write(&failingFile{memoryFile: &b.file, room: 20})
	})
	if !errors.Is(err, errFull) || !bytes.Equal(b.file, stored) {
		t.Errorf("got %v, and the file is\n%s", err, b.file)
	}
}

func TestALittleRoomOnAFullDiskIsEnoughToGoOnSaving(t *testing.T) {
	for name, before := range map[string]func(*bench){
		"in the same run": func(*bench) {},
		"after a cut":     func(b *bench) { b.noteCut(instantOf(b.now)) },
		"after a crash": func(b *bench) {
			b.file = append(b.file, "gateway torn"...)
			if err := b.crash(time.Second); err != nil {
				t.Fatal(err)
			}
		},
	} {
		b := newBench(t, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10)
		b.note(watch.Down, 2)
		b.run(1)
		before(b)
		_, _ = b.Retire(all, b.now)
		saveWith := func(room int) error {
			return b.Save(b.now, false, func(whole bool, write func(File) error) error {
				if whole {
					return write(&failingFile{memoryFile: new(memoryFile), room: room})
				}
				return write(&failingFile{memoryFile: &b.file, room: room})
			})
		}
		if full, freed := saveWith(20), saveWith(len(b.file)/2); full == nil || freed != nil {
			t.Errorf("%s: saves gave %v, and then %v", name, full, freed)
		}
		cutAt := b.cutAt
		if err := b.crash(0); err != nil || b.members[1].phase != retired || (b.cutAt == 0) != (cutAt == 0) {
			t.Errorf("%s: got %v from\n%s", name, err, b.file)
		}
	}
}

func TestAnIDThatTheRosterLearnsLaterIsUpOrDarkBeforeTheListIsComplete(t *testing.T) {
	b := newBench(t, 1)
	b.search(1)
	await := func(seconds int) {
		b.run(seconds)
		b.Await(func(skipplus.Range) iter.Seq[skipplus.ID] { return slices.Values([]skipplus.ID{1, 2, 3}) }, true, b.now)
	}
	await(100)
	b.note(watch.Up, 2)
	if await(29); b.trust().Complete() || b.dark() != "" {
		t.Errorf("while it may have just joined: %+v, %q", b.trust(), b.dark())
	}
	if await(1); !b.trust().Complete() || b.dark() != "3 before 130" || b.Awaiting() {
		t.Errorf("after its time: %+v, %q", b.trust(), b.dark())
	}
}

func TestNoDateRestsOnATimeInWhichTheGatewayCouldNotBeSeen(t *testing.T) {
	for name, test := range map[string]struct {
		play func(b *bench)
		want string
	}{
		"another has run on beyond a cut": {func(b *bench) { b.note(watch.Down, 1, 2); b.run(500); b.note(watch.Up, 1); b.run(100) }, "2 70 to 640 (first 100)"},
		"another has restarted":           {func(b *bench) { b.note(watch.Down, 1, 2); b.run(500); b.runs[1]++; b.note(watch.Up, 1); b.run(100) }, "2 at 100"},
		"another was cut off long after": {func(b *bench) {
			b.note(watch.Down, 2)
			b.run(100)
			b.note(watch.Down, 1)
			b.note(watch.Up, 1)
			b.run(100)
		}, "2 at 100"},
		"first watched during a cut": {func(b *bench) { b.search(1, 2, 3, 4); b.run(500); b.note(watch.Up, 3); b.run(100) }, "4 before 640 (first 100)"},
		"others go on fading": {func(b *bench) {
			b.note(watch.Down, 2)
			for range 100 {
				b.note(watch.Down, 1)
				b.run(10)
				b.note(watch.Up, 1)
			}
		}, "2 70 to 170 (first 100)"},
		"not yet found after a heal": {func(b *bench) {
			b.note(watch.Down, 2)
			b.watch.Note(watch.Event{Kind: watch.Synced, Partitioned: true}, b.now)
			b.run(500)
			b.note(watch.Synced, 0)
			b.run(100)
			_ = b.crash(0)
		}, "2 70 to 640 (first 100)"},
		"not watched at the heal": {func(b *bench) {
			b.watch.Note(watch.Event{Kind: watch.Synced, Partitioned: true}, b.now)
			b.note(watch.Down, 2)
			b.watch.Close(b.now)
			b.run(500)
			b.watch = b.Open([]skipplus.Range{skipplus.Only(1)})
			b.note(watch.Up, 1)
			b.note(watch.Synced, 0)
			b.run(100)
		}, "2 at 100"},
		"the clocks stood still": {func(b *bench) {
			b.note(watch.Down, 2)
			b.watch.Close(b.now)
			b.SetClock(0, b.now, b.now.Add(time.Hour))
		}, "2 70 to 3700"},
	} {
		b := newBench(t, 1, 2)
		b.run(100)
		if test.play(b); b.dark() != test.want {
			t.Errorf("%s: got %q, want %q", name, b.dark(), test.want)
		}
	}
}

func TestADateStaysWhereTwoBootsHaveOneID(t *testing.T) {
	const boot, day = 7, 24 * time.Hour
	for uptime, want := range map[time.Duration]string{time.Minute: "2 at 0", 40 * day: "2 -3 to 864000"} {
		b := &bench{Ledger: New(), t: t, now: time.Unix(0, 0).Add(30 * day)}
		b.SetClock(boot, b.now, start)
		b.open(1, 2)
		b.note(watch.Down, 2)
		b.run(1)
		b.Ledger, b.now = New(), time.Unix(0, 0).Add(uptime)
		b.SetClock(boot, b.now, start.Add(20*day))
		if err := b.Load(Source{Content: bytes.NewReader(b.file)}, b.now); err != nil || b.dark() != want {
			t.Errorf("up for %s: got %q and %v, want %q", uptime, b.dark(), err, want)
		}
	}
}

func TestAShortStretchOfWatchingIsNotForgotten(t *testing.T) {
	b := newBench(t, 1)
	if err := errors.Join(b.Save(b.now, false, b.file.open), b.crash(time.Minute)); err != nil {
		t.Fatal(err)
	}
	b.open(1)
	if got, want := b.trust().Gaps, []Gap{{To: start}, {From: start, To: b.now}}; !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

func TestACrashNeverShortensHowLongARangeIsKept(t *testing.T) {
	b, writes := newBench(t, 1), 0
	b.note(watch.Stale, 0)
	until := b.now.Add(15 * time.Minute)
	for range 100 {
		until = until.Add(11 * time.Second)
		b.Keep(all, until)
		size := len(b.file)
		if b.run(1); len(b.file) != size {
			writes++
		}
		after := &bench{now: b.now, file: b.file}
		if err := after.crash(0); err != nil || after.Kept()[all].Before(until) {
			t.Fatalf("kept until %s, and after a crash until %s: %v", until, after.Kept()[all], err)
		}
	}
	if err := errors.Join(b.Save(b.now, true, b.file.open), b.crash(0)); err != nil || !b.Kept()[all].Equal(until) || writes > 5 {
		t.Errorf("after %d writes and a clean stop it is kept until %s, not %s: %v", writes, b.Kept()[all], until, err)
	}
}

func TestManyRangesTakeBoundedRoomAndLeaveSomeForPictures(t *testing.T) {
	b := &bench{Ledger: New(), t: t, now: start}
	for i := range skipplus.ID(100) {
		var ranges []skipplus.Range
		for j := range skipplus.ID(watch.MaxRanges) {
			ranges = append(ranges, skipplus.Only(i<<16|j))
		}
		b.watch = b.Open(ranges)
		b.note(watch.Synced, 0)
	}
	b.note(watch.Up, 99<<16)
	b.note(watch.Down, 99<<16)
	if b.open(); len(b.spans) > maxSpans+1 || b.trust().Since.IsZero() || b.dark() != "6488064 at 0" {
		t.Errorf("%d spans, %+v, %q", len(b.spans), b.trust(), b.dark())
	}
}

func TestAFeederCountsItsTwinsWhileTheyLive(t *testing.T) {
	b := newBench(t, 1)
	b.watch.Note(watch.Event{Kind: watch.Up, Gateway: wire.Pointer{ID: 2}, Run: 1, Twin: netip.MustParseAddrPort("10.0.0.9:7470")}, b.now)
	living := b.picture(Request{}).Feeders[0].Twins
	b.note(watch.Down, 2)
	if dark := b.picture(Request{}).Feeders[0].Twins; living != 1 || dark != 0 {
		t.Errorf("got %d, and then %d", living, dark)
	}
}

func TestAClockThatWasSlowAtBootCostsNoWatchingOfEarlierBoots(t *testing.T) {
	b := newBench(t, 1)
	b.run(100)
	b.watch.Close(b.now)
	b.run(1)
	b.Ledger, b.now = New(), time.Unix(10, 0)
	b.SetClock(7, b.now, start.Add(-48*time.Hour))
	if err := b.Load(Source{Content: bytes.NewReader(b.file)}, b.now); err != nil {
		t.Fatal(err)
	}
	b.open(1)
	b.run(10)
	b.SetClock(7, b.now, start.Add(time.Hour))
	if got, want := b.trust().Gaps, []Gap{{To: start}, {From: start.Add(100 * time.Second), To: start.Add(time.Hour)}}; !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

func TestWhatIsReadBeyondTheCountedRecordsIsSoonCounted(t *testing.T) {
	b := newBench(t, 1, 2)
	b.run(1)
	counted := slices.Clone(b.file[:len(header(0))])
	b.note(watch.Down, 2)
	b.run(1)
	copy(b.file, counted)
	if err := b.crash(0); err != nil || b.dark() == "" {
		t.Fatalf("got %q, %v", b.dark(), err)
	}
	b.run(1)
	if b.file = b.file[:len(b.file)-1]; b.crash(0) == nil {
		t.Error("the loss of a record that has been shown is not noticed")
	}
}

// The ledger gets the same readings whether a slow clock is corrected, or a machine that was paused with its clocks is set right.
// The death came at different times in the two, so no witnessed time is true of both.
func TestOnlyAStepThatNoPauseExplainsKeepsADeathWitnessed(t *testing.T) {
	for step, pauseExplains := range map[time.Duration]bool{
		-time.Hour: false, minPause - time.Second: false, MaxStandstill: false,
		minPause: true, 48 * time.Hour: true,
	} {
		b := newBench(t, 1, 2)
		b.run(100)
		b.note(watch.Down, 2)
		ifPaused, ifCorrected := b.now, b.now.Add(step)
		b.run(10)
		b.SetClock(0, b.now, b.now.Add(step))
		got := slices.Collect(b.Deaths(Dark, 0, nil))[0].Date
		exact := got.Witnessed && got.Time.Equal(ifCorrected)
		both := !got.Witnessed && !got.After.IsZero() && !got.After.After(ifPaused) && !got.Time.Before(ifCorrected)
		if pauseExplains && !both || !pauseExplains && !exact {
			t.Errorf("after a step of %v, a death at %v is dated %+v", step, ifPaused, got)
		}
	}
}
