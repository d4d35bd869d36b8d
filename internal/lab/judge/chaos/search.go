package chaos

import (
	"context"
	"runtime"
	"sync"
	"sync/atomic"
	"time"
)

// hangLimit is far above the longest trial, which takes a few seconds on a machine that is not busy.
const hangLimit = 5 * time.Minute

// Search makes trials 0 to count-1 on all cores, and hands the results to done one at a time, in order.
// It ends early with ctx, or when a trial hangs, since that keeps its core for good.
func Search(ctx context.Context, count int, trial func(index int) Findings, done func(index int, found Findings)) {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	var (
		claimed atomic.Int64
		mu      sync.Mutex
		early   = map[int]Findings{}
		next    int
		workers sync.WaitGroup
	)
	handOver := func(index int, found Findings) {
		mu.Lock()
		defer mu.Unlock()
		early[index] = found
		for found, ready := early[next]; ready; found, ready = early[next] {
			delete(early, next)
			done(next, found)
			next++
		}
	}
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for ctx.Err() == nil {
				index := int(claimed.Add(1)) - 1
				if index >= count {
					return
				}
				found, hung := limited(trial, index)
				handOver(index, found)
				if hung {
					stop()
				}
			}
		})
	}
	workers.Wait()
}

func limited(trial func(int) Findings, index int) (found Findings, hung bool) {
	result := make(chan Findings, 1)
	go func() { result <- trial(index) }()
	select {
	case found := <-result:
		return found, false
	case <-time.After(hangLimit):
		return Findings{{Kind: Breakage, Text: "it hangs: replay it, and press Ctrl-\\ to see where"}}, true
	}
}
