// Package clock reads the machine's clocks that nobody sets.
package clock

import (
	"hash/crc32"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
)

const (
	suspendCheckPause = 10 * time.Millisecond
	// minSuspend is far above the noise between readings of two clocks.
	minSuspend = 50 * time.Millisecond
)

var (
	origin, originSinceBoot = time.Now(), sinceBoot()

	suspended, suspendCheckedAt atomic.Int64
)

// Now is the time of all nodes. It never reads the time of day, so setting that changes nothing.
//
// Go's monotonic clock runs while the process is paused, but on Linux not while
// the machine is suspended, after which a gateway would trust its old view. The
// boot clock runs on. Reading it is a system call, so it only corrects the other.
func Now() base.Time {
	awake := time.Since(origin)
	if awake-time.Duration(suspendCheckedAt.Load()) > suspendCheckPause {
		// In this order, a stall between the two readings cannot pass for a suspension.
		total := sinceBoot() - originSinceBoot
		missed := total - time.Since(origin)
		if known := suspended.Load(); missed > time.Duration(known)+minSuspend {
			suspended.CompareAndSwap(known, int64(missed))
		}
		suspendCheckedAt.Store(int64(awake))
	}
	return awake + time.Duration(suspended.Load())
}

// Steady is the time since the machine's boot, as the ledger takes it. Unlike Now, it is the same in the next process.
func Steady() time.Time { return SteadyAt(Now()) }

// SteadyAt converts a reading of Now.
func SteadyAt(t base.Time) time.Time { return time.UnixMilli(0).Add(originSinceBoot + t) }

// runTimeLasts is how long all nodes use one reading of runTime, which is a system call.
const runTimeLasts = 20 * time.Millisecond

var lastRunTime, runTimeReadAt atomic.Int64

// RunTime is the CPU time that the process had had a moment ago.
func RunTime(now base.Time) time.Duration {
	if now-base.Time(runTimeReadAt.Load()) >= runTimeLasts {
		lastRunTime.Store(int64(runTime()))
		runTimeReadAt.Store(int64(now))
	}
	return time.Duration(lastRunTime.Load())
}

// Epoch is Boot, but counts a container's other offset as another boot. The timeline would otherwise leap, for the whole fleet.
var Epoch = sync.OnceValue(func() uint32 {
	offsets, err := os.ReadFile("/proc/self/timens_offsets")
	if err != nil || Boot() == 0 {
		return Boot()
	}
	return crc32.Update(Boot(), crc32.IEEETable, offsets)
})
