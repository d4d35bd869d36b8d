package transport

import (
	"maps"
	"slices"
	"sync"
	"time"
)

const (
	// pollEvery is for systems that do not announce changes.
	pollEvery = 2 * time.Second
	// restPerRead keeps a router whose table never rests from spending over a tenth of a core here.
	restPerRead, longestRest = 9, 50 * time.Millisecond
)

// followers share one reader of the network, however many gateways a process runs.
var followers struct {
	sync.Mutex
	all     map[*func(*Network)]bool
	network *Network
	changes changes
}

// changes waits for the operating system's next word of an interface, address or route.
type changes interface {
	// wait returns false once closed.
	wait() bool
	close()
}

// FollowNetwork returns the network as it is, and calls changed from another goroutine whenever that changes, until stop is called.
func FollowNetwork(changed func(*Network)) (now *Network, stop func()) {
	f := &followers
	f.Lock()
	defer f.Unlock()
	if len(f.all) == 0 {
		f.changes = listenForChanges()
		f.all, f.network = map[*func(*Network)]bool{}, ReadNetwork()
		go follow(f.changes)
	}
	f.all[&changed] = true
	return f.network, sync.OnceFunc(func() {
		f.Lock()
		defer f.Unlock()
		if delete(f.all, &changed); len(f.all) == 0 {
			f.changes.close()
		}
	})
}

func follow(c changes) {
	f := &followers
	for c.wait() {
		began := time.Now()
		network := ReadNetwork()
		took := time.Since(began)
		f.Lock()
		var told []*func(*Network)
		if f.changes == c && !network.Same(f.network) {
			f.network, told = network, slices.Collect(maps.Keys(f.all))
		}
		f.Unlock()
		for _, changed := range told {
			(*changed)(network)
		}
		time.Sleep(min(restPerRead*took, longestRest))
	}
}

// polling takes every so often for a change.
type polling chan struct{}

func (p polling) wait() bool {
	select {
	case <-p:
		return false
	case <-time.After(pollEvery):
		return true
	}
}

func (p polling) close() { close(p) }
