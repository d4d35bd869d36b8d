//go:build unix

package node_test

import (
	"math/rand/v2"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/gateway"
	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/runtime/node"
	"fernmoor.example/fernmoor/internal/runtime/nodetest"
)

func cpuTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	must(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func liveBytes() float64 {
	runtime.GC()
	var memory runtime.MemStats
	runtime.ReadMemStats(&memory)
	return float64(memory.HeapAlloc + memory.StackInuse)
}

// BenchmarkLookups charges all the CPU time of 1,000 gateways on loopback,
// upkeep included, to their lookups. They come at a fixed rate that is within
// the default budget, between random pairs.
func BenchmarkLookups(b *testing.B) {
	const gateways, perTick, tick = 1000, 100, 5 * time.Millisecond
	before := liveBytes()
	fleet := nodetest.Fleet(b, gateways, node.Config{})
	random := rand.New(rand.NewPCG(1, 2))
	totals := newLookupTotals()
	ticks := time.NewTicker(tick)
	defer ticks.Stop()

	b.ReportAllocs()
	sent, start := 0, cpuTime(b)
	for b.Loop() {
		if sent%perTick == 0 {
			<-ticks.C
		}
		sent++
		totals.pending.Add(1)
		target := skipplus.ID(0x10 * (1 + random.IntN(gateways)))
		fleet[random.IntN(gateways)].Lookup(search.LookupRequest{ID: target, Timeout: gateway.DefaultTimeout}, totals.note)
	}
	totals.pending.Wait()
	found := float64(totals.found.Load())
	b.ReportMetric(found/(cpuTime(b)-start).Seconds(), "lookups/CPU-s")
	b.ReportMetric(found/float64(sent), "found/op")
	b.ReportMetric(float64(totals.hops.Load())/found, "hops/op")
	b.ReportMetric((liveBytes()-before)/gateways/1024, "KiB/gateway")
}

type lookupTotals struct {
	pending     sync.WaitGroup
	found, hops atomic.Int64
	note        func(search.Answer)
}

func newLookupTotals() *lookupTotals {
	t := &lookupTotals{}
	t.note = func(answer search.Answer) {
		if answer.Outcome == search.Found {
			t.found.Add(1)
			t.hops.Add(int64(answer.Hops))
		}
		t.pending.Done()
	}
	return t
}
