package door

import (
	"runtime"
	"sync"
	"sync/atomic"
	"time"
)

// clientsTurn is how long clients may keep the processor before all else that is ready gets it.
const clientsTurn = 5 * time.Millisecond

// yields is how often a client must yield before all that was ready has run. Go resumes one that yielded after
// 61 other goroutines at the latest, while up to 256 wait for each processor.
const yields = 256/61 + 1

// Turnstile is a Gateway whose clients take turns with the rest of the process. Go runs goroutines in the order
// in which they became ready, so the protocol, a signal or a save would wait behind all the work that clients have sent.
// Here that work waits instead. All doors of a process should share one.
type Turnstile struct {
	Gateway

	mu sync.Mutex
	// turnBegan is by the monotonic clock since opening.
	turnBegan atomic.Int64
}

// Attend holds clients back, once their turn is over, until every other goroutine that was ready has run.
func (t *Turnstile) Attend() {
	if t.turnIsOver() {
		t.mu.Lock()
		if t.turnIsOver() {
			for range yields {
				runtime.Gosched()
			}
			t.turnBegan.Store(int64(time.Since(opening)))
		}
		t.mu.Unlock()
	}
	t.Gateway.Attend()
}

func (t *Turnstile) turnIsOver() bool {
	return time.Since(opening)-time.Duration(t.turnBegan.Load()) > clientsTurn
}
