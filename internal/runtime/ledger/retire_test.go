package ledger

import (
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/register"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/watch"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

func TestAGatewayThatRanWhenItWasLastWatchedIsListedAsRetired(t *testing.T) {
	b := newBench(t, 1)
	b.watch.Close(b.now)
	table, _ := register.Table{}.With(slices.Values([]register.Entry{register.Retirement(1, register.Reversed(0), b.now.UnixMilli())}))
	if b.Follow(table, b.now); len(slices.Collect(b.Deaths(Retired, 0, nil))) != 1 {
		t.Error("it is not listed")
	}
}

func TestNoListIsCompleteWhileTheRegisterLags(t *testing.T) {
	b := newBench(t, 1)
	b.search(1)
	for _, lagging := range []bool{true, false} {
		if b.SetLagging(lagging); b.trust().Complete() == lagging {
			t.Errorf("it lags: %t, and has %+v", lagging, b.trust())
		}
	}
}

// The id is 2. The first center has seen 3 run, and the roster has 4.
func TestAnIDThatOnlyAnotherCentersInventoryHadIsNotDarkOnceItIsUnretired(t *testing.T) {
	a, b := newBench(t, 1, 3), newBench(t, 1)
	a.SetInventory([]skipplus.ID{1, 2, 3, 4})
	a.note(watch.Down, 3)
	a.search(1)
	b.search(1, 4)
	b.NoteRoster(listing(1, 4), b.now)
	var table register.Table
	spread := func() {
		table, _ = table.With(slices.Values(a.Decisions()))
		for range 2 {
			b.Follow(table, b.now)
			b.Await(listing(1, 4), true, b.now)
			b.run(60)
		}
	}
	if count, err := a.Retire(all, a.now); count != 3 {
		t.Fatalf("retired %d: %v", count, err)
	}
	spread()
	a.Unretire(all, a.now)
	if spread(); b.dark() != "3 before 0, 4 before 0" {
		t.Errorf("got %q", b.dark())
	}
}

// The id is 2. Its retirement is undone where nobody has seen it dark before that.
func TestAnIDThatWasNeverInstalledIsNotDarkWhereverItIsUnretired(t *testing.T) {
	for name, inventory := range map[string][]skipplus.ID{"a new disk": {1, 2}, "no inventory": nil} {
		first, other := newBench(t, 1), newBench(t, 1)
		first.SetInventory([]skipplus.ID{1, 2})
		first.search(1)
		if count, err := first.Retire(all, first.now); count != 1 {
			t.Fatalf("retired %d: %v", count, err)
		}
		undoer := newBench(t, 1)
		undoer.SetInventory(inventory)
		var table register.Table
		spread := func(from *bench) {
			table, _ = table.With(slices.Values(from.Decisions()))
			for _, b := range []*bench{undoer, other} {
				b.run(60)
				b.Follow(table, b.now)
				b.search(1)
				b.Await(listing(1), true, b.now)
			}
		}
		spread(first)
		count := undoer.Unretire(all, undoer.now)
		spread(undoer)
		if count != 1 || other.dark() != "" || (undoer.dark() == "") != (inventory == nil) {
			t.Errorf("%s: it undid %d, and has %q. The other has %q", name, count, undoer.dark(), other.dark())
		}
	}
}

func TestAnUndoingThatNoClockOrdersSaysSoUntilTheGatewayRunsAgain(t *testing.T) {
	b := newBench(t, 1)
	b.note(watch.Down, 1)
	_, _ = b.Retire(all, b.now)
	retirement := b.Decisions()[0]
	undoing := register.Retirement(1, retirement.Version+1, b.now.AddDate(-1, 0, 0).UnixMilli()) // by a clock that is wrong
	undoing.Note += "\x00\x00\x00\x02\x00\x00\x00\x00"                                           // an even timeline
	table, _ := register.Table{}.With(slices.Values([]register.Entry{undoing}))
	b.Follow(table, b.now)
	if dark := slices.Collect(b.Deaths(Dark, 0, nil)); len(dark) != 1 || !dark[0].Unordered || len(b.TakeSetAside()) != 1 {
		t.Errorf("got %+v", dark)
	}
	b.run(100)
	b.note(watch.Up, 1)
	b.run(100)
	b.note(watch.Down, 1)
	if dark := slices.Collect(b.Deaths(Dark, 0, nil)); len(dark) != 1 || dark[0].Unordered {
		t.Errorf("after another run, got %+v", dark)
	}
}

func TestANewRetirementIsAsOldAsTheSilenceThatItEnds(t *testing.T) {
	for name, c := range map[string]struct {
		reason  string
		seconds int
		want    time.Duration
	}{
		"just after a verdict": {watch.ReasonSilent, 0, time.Second},
		"just after a goodbye": {watch.ReasonLeft, 0, 0},
		"later":                {watch.ReasonLeft, 60, 5 * time.Second},
	} {
		b := newBench(t, 1)
		b.run(60)
		b.watch.Note(watch.Event{Kind: watch.Down, Gateway: wire.Pointer{ID: 1}, Reason: c.reason}, b.now)
		b.run(c.seconds)
		_, _ = b.Retire(all, b.now)
		if aged := b.Aged(b.Decisions(), b.now); len(aged) != 1 || time.Duration(aged[0].Age)*wire.AgeUnit != c.want {
			t.Errorf("%s: got %+v", name, aged)
		}
	}
}

func TestAWatchTestifiesToARunUntilShortlyBeforeItsEnd(t *testing.T) {
	b := newBench(t, 1)
	b.run(100)
	b.note(watch.Down, 1)
	table, _ := register.Table{}.With(slices.Values([]register.Entry{register.Retirement(1, register.Reversed(0), b.now.UnixMilli())}))
	b.Follow(table, b.now)
	if runs := b.RunsOfRetired(); len(runs) != 1 || b.now.Sub(runs[0].At) != deathShowsWithin {
		t.Errorf("got %v", runs)
	}
}

func TestACursorLearnsOfAnUndoingThatTheInventoryHides(t *testing.T) {
	b := newBench(t, 1, 2)
	b.note(watch.Down, 2)
	_, _ = b.Retire(all, b.now) // The count shows a failure.
	b.SetInventory([]skipplus.ID{1})
	before := b.picture(Request{})
	if b.Unretire(all, b.now); before.Retired != 1 || !b.picture(Request{Cursor: before.Cursor}).Whole {
		t.Error("a follower keeps it as retired")
	}
}

func TestOneThatRestartsJustAfterItsDeathAndRetirementIsNeverDarkAgain(t *testing.T) {
	for seen, want := range map[bool]string{true: "", false: "1 100 to 106"} {
		b := newBench(t, 1)
		b.run(100)
		b.note(watch.Down, 1)
		_, _ = b.Retire(all, b.now) // The list shows a failure.
		made := b.Decisions()[0]
		b.run(1)
		table, _ := register.Table{}.With(slices.Values([]register.Entry{register.Return(1, register.Reversed(made.Version), b.now.UnixMilli())}))
		if b.Follow(table, b.now); b.dark() != "" {
			t.Errorf("at its neighbors' word, got %q", b.dark())
		}
		if b.runs[1]++; seen {
			b.note(watch.Up, 1)
		}
		if b.run(10); b.dark() != want {
			t.Errorf("it is seen: %t, and got %q", seen, b.dark())
		}
	}
}
