package ledger

import (
	"errors"
	"slices"
	"testing"

	"fernmoor.example/fernmoor/internal/base/knownbug"
	"fernmoor.example/fernmoor/internal/protocol/register"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/watch"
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

func TestAnIDThatOnlyAnotherCentersInventoryHadIsNotDarkOnceItIsUnretired(t *testing.T) {
	b := newBench(t, 1)
	table, _ := register.Table{}.With(slices.Values([]register.Entry{register.Retirement(2, register.Reversed(register.Reversed(0)), b.now.UnixMilli())}))
	b.Follow(table, b.now)
	var shown error
	if b.search(1); b.dark() == "2 before 0" {
		shown = errors.New("an id that was never in the fleet is dark")
	} else if b.dark() != "" {
		t.Errorf("got %q", b.dark())
	}
	knownbug.Always(t, "n-unretired-typo-is-dark-everywhere", shown)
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
