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
func collectBy(used, own, most int64) int64 {
	return min(max(softLimitBytes, used+collectorsRoom+max(used-own, 0)*busyGarbagePercent/100), most)
}

// shareMemory gives the clients what the gateway leaves. Memory grows only between collections, so it looks after each.
func (a *agent) shareMemory() {
	busy := a.scale > 1 && a.mostMemory < math.MaxInt64 && len(a.members) == 1 && os.Getenv("GOMEMLIMIT") == ""
	collected := make(chan struct{}, 1)
	for {
		var recheck <-chan time.Time
		if server := a.doors.anyAPI(); server != nil {
			recalling := a.recalling()
			if a.own.recalling && !recalling {
				debug.FreeOSMemory() // The last collection may have come before the record was read.
			}
			used := usedMemory()
			if a.own.update(time.Now(), used, server.Held()+a.doors.heldByDNS.Load(), recalling); busy {
				debug.SetMemoryLimit(collectBy(used, a.own.bytes, a.mostMemory))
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
