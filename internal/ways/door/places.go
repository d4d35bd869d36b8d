package door

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// evictAfter gives a new connection time to send its request.
	evictAfter = time.Second
	// keptIdle connections outlast a want of memory, so that a few steady clients never notice it.
	keptIdle = 64
	// roomPause is how often a newcomer looks for room.
	roomPause = 20 * time.Millisecond

	// MaxDNSConnections is the most connections to the DNS server.
	MaxDNSConnections = 128
	// keptFiles are for all but clients: the data folder, the secrets, the listeners and the gateway's own socket.
	keptFiles = 64
)

// Places bounds the connections of one or more lobbies. When all are taken, a newcomer takes
// that of the guest that has been idle longest, or else waits in the kernel's queue.
type Places struct {
	// taken has an entry for each guest that is still being served.
	taken chan struct{}
	// full, if set, reports whether there is no memory for another, though there may be a place.
	full func() bool

	mu     sync.Mutex
	guests map[*Guest]*Lobby
}

// NewPlaces returns so many places. If the process may open too few files for all kinds of connection, each kind gets its part.
func NewPlaces(wanted int) *Places { return scaledPlaces(wanted, 1) }

// scaledPlaces multiplies them, as far as the files allow that for all kinds.
func scaledPlaces(wanted, scale int) *Places {
	return &Places{taken: make(chan struct{}, affordable(wanted, scale, filesBesideGateways())), guests: map[*Guest]*Lobby{}}
}

// furtherFiles are those of a process's further gateways: what they always hold, and what they may open at once to save.
var furtherFiles struct{ held, saving atomic.Int64 }

// KeepFiles keeps so many more of the process's files from its clients. Call it before any door opens.
func KeepFiles(held, saving int) {
	furtherFiles.held.Store(int64(held))
	furtherFiles.saving.Store(int64(saving))
}

// filesBesideGateways leaves clients a quarter of the free files in any case, since gateways seldom all save at once.
func filesBesideGateways() int {
	free := fileLimit() - keptFiles - int(furtherFiles.held.Load())
	return keptFiles + max(free-int(furtherFiles.saving.Load()), free/4)
}

func affordable(wanted, scale, files int) int {
	const all = MaxConnections + MaxTLSConnections + MaxDNSConnections
	return max(wanted*min(files-keptFiles, scale*all)/all, 1)
}

// take returns false if ctx ends first. Otherwise the place must be freed.
func (p *Places) take(ctx context.Context, guest *Guest, lobby *Lobby) bool {
	for p.full != nil && p.full() {
		if p.evictOne(); p.full() && sleep(ctx, roomPause) != nil {
			return false
		}
	}
	select {
	case p.taken <- struct{}{}:
	default:
		if !p.makeRoom(ctx) {
			return false
		}
	}
	guest.SetIdle(true)
	p.mu.Lock()
	defer p.mu.Unlock()
	if ctx.Err() != nil {
		<-p.taken
		return false
	}
	p.guests[guest] = lobby
	return true
}

func (p *Places) makeRoom(ctx context.Context) bool {
	for {
		p.evictOne()
		select {
		case p.taken <- struct{}{}:
			return true
		case <-time.After(roomPause):
		case <-ctx.Done():
			return false
		}
	}
}

func (p *Places) evictOne() {
	p.mu.Lock()
	defer p.mu.Unlock()
	var oldest *Guest
	before := int64(time.Since(opening) - evictAfter)
	for guest := range p.guests {
		if since := guest.idleSince.Load(); since != notIdle && since < before {
			oldest, before = guest, since
		}
	}
	if oldest != nil {
		p.evict(oldest)
	}
}

// shrink closes those that have been idle longest until so many guests are left, or only the last few idle ones.
func (p *Places) shrink(guests int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	idle := p.idlest()
	for _, guest := range idle[:max(min(len(p.guests)-guests, len(idle)-keptIdle), 0)] {
		p.evict(guest)
	}
}

func (p *Places) idleCount() (count int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for guest := range p.guests {
		if guest.idleSince.Load() != notIdle {
			count++
		}
	}
	return count
}

// idlest returns the guests that may be evicted, from the longest idle on.
func (p *Places) idlest() []*Guest {
	since, before := map[*Guest]int64{}, int64(time.Since(opening)-evictAfter)
	for guest := range p.guests {
		if at := guest.idleSince.Load(); at != notIdle && at < before {
			since[guest] = at
		}
	}
	return slices.SortedFunc(maps.Keys(since), func(a, b *Guest) int { return cmp.Compare(since[a], since[b]) })
}

func (p *Places) evict(guest *Guest) {
	delete(p.guests, guest)
	_ = guest.Close()
}

func (p *Places) free(guest *Guest) {
	_ = guest.Close()
	p.mu.Lock()
	defer p.mu.Unlock()
	delete(p.guests, guest)
	<-p.taken
}

// closeGuests closes those of one lobby, and returns how many it has spared for being busy.
func (p *Places) closeGuests(lobby *Lobby, evenBusy bool) (left int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for guest, host := range p.guests {
		switch {
		case host != lobby:
		case evenBusy || guest.idleSince.Load() != notIdle:
			_ = guest.Close()
		default:
			left++
		}
	}
	return left
}
