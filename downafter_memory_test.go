package fernmoor_test

import (
	"fmt"
	"runtime"
	"testing"
	"time"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/internal/base/knownbug"
)

func liveBytes() int64 {
	runtime.GC()
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

// An agent does this for each watch that has down_after.
func TestDownsThatAreHeldBackFitTheMemoryOfWatches(t *testing.T) {
	const watches, dark, allowed = 400, 500, 12 << 20
	before, held := liveBytes(), int64(0)
	// Each watch stays open while it opens the next.
	var open func(more int)
	open = func(more int) {
		if more == 0 {
			held = liveBytes() - before
			return
		}
		for _, err := range fernmoor.DownAfter(time.Hour, func(yield func(fernmoor.Event, error) bool) {
			down := fernmoor.Event{Kind: fernmoor.EventDown}
			for down.Gateway.ID = range dark {
				yield(down, nil)
			}
			open(more - 1)
			yield(fernmoor.Event{Kind: fernmoor.EventHeartbeat}, nil)
		}) {
			if err != nil {
				t.Fatal(err)
			}
		}
	}
	open(watches)
	var err error
	if held > allowed {
		err = fmt.Errorf("%d watches hold %d MiB for %d dark gateways", watches, held>>20, dark)
	}
	knownbug.Always(t, "k61-clients-pass-64-mib", err)
}
