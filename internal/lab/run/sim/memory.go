package sim

import (
	"os"
	"runtime/debug"

	"fernmoor.example/fernmoor/internal/base/hugepage"
	"fernmoor.example/fernmoor/internal/lab/judge/record"
	"fernmoor.example/fernmoor/internal/lab/run/scenario"
)

const (
	// garbagePercent is how far the heap may outgrow what is live.
	garbagePercent = 40
	// These include that garbage, and the checker. In a cold start each gateway also has a roster that differs from all others.
	bytesPerGateway     = 192 << 10
	bytesPerColdRoster  = 96 << 10
	bytesPerOpenRequest = 2 << 10
)

// ballast spares a small heap from being collected all the time. It is never touched, so it takes no memory.
var ballast [][]byte

// PrepareHeap tunes this process for simulations that take about so much memory at once.
func PrepareHeap(bytes int64) {
	const ballastBytes = 512 << 20
	if ballast != nil {
		return
	}
	ballast = hugepage.Untouched(ballastBytes)
	hugepage.Advise(2*bytes + ballastBytes)
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(garbagePercent)
	}
}

// MemoryBytes estimates what it takes to play and check a scenario, should every request stay open for as long as it may.
func MemoryBytes(s *scenario.Scenario) int64 {
	var stretch, open, mostOpen int64
	for request, err := range s.Requests() {
		if err != nil {
			break // Playing it reports that.
		}
		if now := int64(request.At / record.Patience); now != stretch {
			stretch, open = now, 0
		}
		open++
		mostOpen = max(mostOpen, open)
	}
	each := int64(bytesPerGateway)
	if s.Cold {
		each += bytesPerColdRoster
	}
	return int64(len(s.Fleet))*each + mostOpen*bytesPerOpenRequest
}
