package agent

import (
	"math"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"slices"
	"time"
)

const (
	// collectorsRoom is the part of Go's soft limit that is left for garbage, and for the runtime's own tables.
	collectorsRoom = 11 << 20
	// usualOwn is what that leaves any gateway beside the full limits of its clients.
	usualOwn = 6 << 20
	// collectEvery is the least time between the collections of an agent with a raised budget, as far as its memory allows.
	collectEvery = 2 * time.Second
	// recheckEvery is the longest that clients are kept short for memory that is only garbage.
	recheckEvery = 10 * time.Second
	// Clients are charged before they use memory. So unless they are idle, the gateway's part is taken to shrink only slowly.
	idleClients, shrinkPerSecond = 2 << 20, 256 << 10
)

// ownMemory estimates what the gateway holds apart from its clients: a wide watch, its record and its roster.
type ownMemory struct {
	bytes int64
	at    time.Time
	// recalling: a record was still being read.
	recalling bool
}

// update takes in what the process uses, and what its clients are charged with.
// What has come with the reading of a record counts as the gateway's, or a charge that is not used yet would hide it.
func (o *ownMemory) update(now time.Time, used, charged int64, recalling bool) {
	if o.recalling {
		charged = 0
	}
	least := int64(0)
	if charged > idleClients {
		least = o.bytes - int64(now.Sub(o.at).Seconds()*shrinkPerSecond)
	}
	o.bytes, o.at, o.recalling = max(used-charged, least, 0), now, recalling
}

// weighGateway must come before any client does.
func (a *agent) weighGateway() {
	recalling := a.recalling()
	debug.FreeOSMemory()
	a.own.update(time.Now(), usedMemory(), 0, recalling)
}

func (a *agent) recalling() bool {
	return slices.ContainsFunc(a.members, func(m *member) bool { return m.node.Recalling() })
}

// usedMemory is as of the last collection.
func usedMemory() int64 {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/stacks:bytes"}}
	metrics.Read(samples)
	return int64(samples[0].Value.Uint64() + samples[1].Value.Uint64())
}

// leftForClients counts what a gateway holds beyond the usual twice: a large heap takes long to mark, and clients make garbage meanwhile.
// What they have been given cannot be taken back, so they get the least while a record is still being read.
func (a *agent) leftForClients(own ownMemory) int64 {
	if own.recalling || a.recalling() {
		return 0
	}
	return a.mostMemory - collectorsRoom - own.bytes - max(own.bytes-usualOwn, 0)
}

// atMostOwn is for the time before the first look. It includes garbage.
func atMostOwn() ownMemory {
	samples := []metrics.Sample{{Name: "/memory/classes/heap/objects:bytes"}}
	metrics.Read(samples)
	return ownMemory{bytes: int64(samples[0].Value.Uint64())}
}

// collectBy is the soft limit of an agent with a raised budget. It is an ordinary one's until the clients need more, or a wide watch would be mostly garbage.
// Each collection marks the whole watch, so a load that makes much garbage gets room for that.
func collectBy(used, own, garbage, most int64) int64 {
	return min(max(softLimitBytes, used+collectorsRoom+max(garbage, (used-own)*busyGarbagePercent/100)), most)
}

// allocation is how much had been allocated by a time.
type allocation struct {
	bytes uint64
	at    time.Time
}

// garbage returns how much would be allocated in collectEvery, at the rate since its last call.
func (a *allocation) garbage(now time.Time, bytes uint64) int64 {
	last := *a
	if *a = (allocation{bytes, now}); last.at.IsZero() {
		return 0
	}
	return int64(float64(bytes-last.bytes) * collectEvery.Seconds() / max(now.Sub(last.at), time.Millisecond).Seconds())
}

func allocatedBytes() uint64 {
	samples := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}}
	metrics.Read(samples)
	return samples[0].Value.Uint64()
}

// shareMemory gives the clients what the gateway leaves. Memory grows only between collections, so it looks after each.
func (a *agent) shareMemory() {
	busy := a.scale > 1 && a.mostMemory < math.MaxInt64 && len(a.members) == 1 && os.Getenv("GOMEMLIMIT") == ""
	collected, allocated := make(chan struct{}, 1), allocation{}
	for {
		var recheck <-chan time.Time
		if server := a.doors.anyAPI(); server != nil {
			recalling := a.recalling()
			if a.own.recalling && !recalling {
				debug.FreeOSMemory() // The last collection may have come before the record was read.
			}
			used := usedMemory()
			if a.own.update(time.Now(), used, server.Held()+a.doors.heldByDNS.Load(), recalling); busy {
				debug.SetMemoryLimit(collectBy(used, a.own.bytes, allocated.garbage(time.Now(), allocatedBytes()), a.mostMemory))
			}
			if watches := server.Allow(a.leftForClients(a.own)); watches < math.MaxInt {
				for _, m := range a.members {
					m.node.KeepWatches(watches)
				}
				recheck = time.After(recheckEvery)
			}
		}
		runtime.AddCleanup(new(*byte), func(struct{}) { collected <- struct{}{} }, struct{}{})
		select {
		case <-a.doors.closed:
			return
		case <-recheck:
			runtime.GC()
			<-collected
		case <-collected:
		}
	}
}
