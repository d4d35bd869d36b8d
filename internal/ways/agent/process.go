package agent

import (
	"os"
	"runtime"
	"runtime/debug"

	"fernmoor.example/fernmoor/internal/protocol/gateway"
	"fernmoor.example/fernmoor/internal/ways/config"
	"fernmoor.example/fernmoor/internal/ways/door"
)

const (
	// softLimitBytes has Go collect garbage early enough for the process, with its program text, to stay under 64 MiB.
	softLimitBytes = 42 << 20
	maxScale       = 8
	// furtherBytes is for each further gateway, with the roster of a full fleet.
	furtherBytes = 2 << 20
	// A gateway holds its socket and its lock. A listener holds its own, and that of a client who waits for a place.
	gatewayFiles, listenerFiles = 2, 2
	// busyGarbagePercent has an agent with a raised budget collect a quarter as often, for about 12 MiB more.
	busyGarbagePercent = 400
)

// scaleOf returns how many ordinary gateways' worth of requests the budgets are meant for.
func scaleOf(settings *config.Settings, gateways int) int {
	return min(max(min(gateways, maxScale)*settings.Budget/gateway.DefaultBudget, 1), maxScale)
}

// FitProcess sets the process and Go's runtime up for one gateway, except where the environment says otherwise.
func FitProcess(settings *config.Settings) {
	claimPriority()
	// The core runs under one mutex anyway, and each idle thread that Go wakes costs CPU time.
	if os.Getenv("GOMAXPROCS") == "" && settings.Budget <= gateway.DefaultBudget {
		runtime.GOMAXPROCS(1)
	}
	if os.Getenv("GOGC") == "" && scaleOf(settings, 1) > 1 {
		debug.SetGCPercent(busyGarbagePercent)
	}
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(softLimitBytes * int64(scaleOf(settings, 1)))
	}
}

// makeRoom widens what FitProcess has set, if the process has several gateways.
func makeRoom(settings *config.Settings, all []config.Gateway) {
	gateways, files := len(all), 0
	if gateways == 1 {
		return
	}
	for _, g := range all {
		files += gatewayFiles + listenerFiles*len(g.Listeners)
	}
	further := int64(0)
	for _, g := range all[1:] {
		if further += furtherBytes; g.KeepsRecord() {
			further += softLimitBytes
		}
	}
	door.KeepFiles(files, gateways)
	if os.Getenv("GOMAXPROCS") == "" {
		runtime.SetDefaultGOMAXPROCS()
		runtime.GOMAXPROCS(runtime.GOMAXPROCS(0) + 1) // Their loops keep a thread for each core, even while they nap.
	}
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(softLimitBytes*int64(scaleOf(settings, gateways)) + further)
	}
}
