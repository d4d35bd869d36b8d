package node

import (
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

// Clock is the time of all nodes. It never reads the time of day, so setting that changes nothing.
//
// Go's monotonic clock runs while the process is paused, but on Linux not while
// the machine is suspended, after which a gateway would trust its old view. The
// boot clock runs on. Reading it is a system call, so it only corrects the other.
func Clock() base.Time {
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

// timeOfDay is replaced in tests.
var timeOfDay = time.Now

// steadyNow is the time since the machine's boot, as the ledger takes it. Unlike Clock, it is the same in the next process.
func steadyNow() time.Time { return steadyAt(Clock()) }

func steadyAt(t base.Time) time.Time { return time.UnixMilli(0).Add(originSinceBoot + t) }
