package bench

import (
	"context"
	"fmt"
	"math/rand/v2"
	"runtime"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/gateway"
	"fernmoor.example/fernmoor/internal/protocol/search"
)

const (
	lookupWindow = 5 * time.Second
	lookupTick   = 10 * time.Millisecond
	// lookupsPerGatewayS keeps every gateway well inside its budget, so that work is measured and not refusals.
	lookupsPerGatewayS = 10
	// lookupThreads makes the figure the same on a large machine, where idle threads would spin.
	lookupThreads = 2
	// maxOutstanding holds the load back on a machine that cannot keep up.
	maxOutstanding = 1024
)

// measureLookups returns right answers per CPU-second of this whole process,
// from uniform origins to uniform targets. Any wrong answer is an error.
func measureLookups(ctx context.Context, c *crowd, seed uint64) (float64, error) {
	if err := c.awaitJoins(ctx); err != nil {
		return 0, err
	}
	debug.FreeOSMemory() // Collecting what the storm left is not the lookups' work.
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(lookupThreads))
	load := &lookupLoad{crowd: c, random: rand.New(rand.NewPCG(seed, 0))}
	ticker := time.NewTicker(lookupTick)
	defer ticker.Stop()
	perTick := max(1, len(c.nodes)*lookupsPerGatewayS/int(time.Second/lookupTick))

	before := cpuTime()
	for began := time.Now(); time.Since(began) < lookupWindow && ctx.Err() == nil; <-ticker.C {
		for range min(perTick, maxOutstanding-int(load.outstanding.Load())) {
			load.ask()
		}
	}
	load.done.Wait()
	spent := cpuTime() - before
	if wrong := load.wrong.Load(); wrong > 0 {
		return 0, fmt.Errorf("%d lookups in a calm fleet got a wrong gateway or not-found", wrong)
	}
	return float64(load.right.Load()) / spent.Seconds(), ctx.Err()
}

type lookupLoad struct {
	*crowd

	random                    *rand.Rand
	done                      sync.WaitGroup
	outstanding, right, wrong atomic.Int64
}

func (l *lookupLoad) ask() {
	origin, target := l.nodes[l.random.IntN(len(l.nodes))], l.pointers[l.random.IntN(len(l.nodes))]
	l.done.Add(1)
	l.outstanding.Add(1)
	origin.Lookup(search.LookupRequest{ID: target.ID, Timeout: gateway.DefaultTimeout}, func(answer search.Answer) {
		if answer.Outcome == search.Found && answer.Gateway == target {
			l.right.Add(1)
		} else if answer.Outcome != search.Retry {
			l.wrong.Add(1)
		}
		l.outstanding.Add(-1)
		l.done.Done()
	})
}

// cpuTime is this process's, in user and kernel mode.
func cpuTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only on bad arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
