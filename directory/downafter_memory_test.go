package directory_test

import (
	"fmt"
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	"fernmoor.example/fernmoor/directory"
)

func liveBytes() int64 {
	runtime.GC()
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

func TestDownsThatAreHeldBackFitTheMemoryOfWatches(t *testing.T) {
	if err := holdDowns(t, 500, time.Time{}, 0); err != nil {
		t.Error(err)
	}
}

func TestDownsOfAWholeDistrictFitTheMemoryOfWatches(t *testing.T) {
	for _, dark := range []directory.ID{1000, 4000} {
		if err := holdDowns(t, dark, time.Now(), 0); err != nil {
			t.Error(err)
		}
	}
}

func TestDownsWithNoTimeFitTheMemoryOfWatches(t *testing.T) {
	if err := holdDowns(t, 1000, time.Time{}, 0); err != nil {
		t.Error(err)
	}
	synctest.Test(t, func(t *testing.T) {
		if err := holdDowns(t, 1000, time.Time{}, time.Second/10); err != nil {
			t.Error(err)
		}
	})
}

// holdDowns does what an agent does for each watch that has down_after.
func holdDowns(t *testing.T, dark directory.ID, steady time.Time, apart time.Duration) error {
	const watches, allowed = 400, 12 << 20
	before, held := liveBytes(), int64(0)
	// Each watch stays open while it opens the next.
	var open func(more int)
	open = func(more int) {
		if more == 0 {
			held = liveBytes() - before
			return
		}
		for _, err := range directory.DownAfter(time.Hour, func(yield func(directory.Event, error) bool) {
			down := directory.Event{Kind: directory.EventDown, Steady: steady}
			for down.Gateway.ID = range dark {
				yield(down, nil)
			}
			time.Sleep(apart)
			open(more - 1)
			yield(directory.Event{Kind: directory.EventHeartbeat}, nil)
		}) {
			if err != nil {
				t.Fatal(err)
			}
		}
	}
	open(watches)
	if held > allowed {
		return fmt.Errorf("%d watches hold %d MiB for %d dark gateways", watches, held>>20, dark)
	}
	t.Logf("they hold %d KiB", held>>10)
	return nil
}
