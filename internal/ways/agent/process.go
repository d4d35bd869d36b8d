package agent

import (
	"os"
	"runtime"
	"runtime/debug"

	"fernmoor.example/fernmoor/internal/protocol/gateway"
	"fernmoor.example/fernmoor/internal/ways/config"
)

const (
	// softLimitBytes has Go collect garbage early enough for the process, with its program text, to stay under 64 MiB.
	softLimitBytes = 42 << 20
	maxScale       = 8
	// busyGarbagePercent has an agent with a raised budget collect a quarter as often, for about 12 MiB more.
	busyGarbagePercent = 400
)

// scaleOf returns how many ordinary gateways' worth of requests the budget is meant for.
func scaleOf(settings *config.Settings) int {
	return min(max(settings.Budget/gateway.DefaultBudget, 1), maxScale)
}

// FitProcess sets the process and Go's runtime up for one gateway, except where the environment says otherwise.
func FitProcess(settings *config.Settings) {
	claimPriority()
	// The core runs under one mutex anyway, and each idle thread that Go wakes costs CPU time.
	if os.Getenv("GOMAXPROCS") == "" && settings.Budget <= gateway.DefaultBudget {
		runtime.GOMAXPROCS(1)
	}
	if os.Getenv("GOGC") == "" && scaleOf(settings) > 1 {
		debug.SetGCPercent(busyGarbagePercent)
	}
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(softLimitBytes * int64(scaleOf(settings)))
	}
}
