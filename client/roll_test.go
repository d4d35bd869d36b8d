package client

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"fernmoor.example/fernmoor"
)

const playedIDs = 6

// player is an agent whose reach changes at random, and which tells its watch the truth unless it has said stale.
type player struct {
	*site

	stale     bool
	startedAt time.Time
}

func (p *player) reaches(id fernmoor.ID) bool { return slices.Contains(p.Members, peer(id)) }

// offer gives an event to the agent's watch, and reports whether one is open.
func (p *player) offer(event fernmoor.Event) bool {
	defer synctest.Wait()
	select {
	case p.Changes <- event:
		return true
	default:
		return false
	}
}

func (p *player) report(id fernmoor.ID) {
	if p.reaches(id) {
		p.offer(p.Event(fernmoor.EventUp, peer(id)))
	} else {
		p.offer(p.Event(fernmoor.EventDown, peer(id)))
	}
}

func (p *player) resync() {
	for id := range fernmoor.ID(playedIDs) {
		p.report(id + 1)
	}
	p.stale = false
	p.offer(fernmoor.Event{Kind: fernmoor.EventSynced, Partitioned: p.Partitioned})
}

func (p *player) start() {
	if p.off.Swap(false) {
		p.stale, p.startedAt = false, time.Now()
	}
}

func (p *player) move(random *rand.Rand) {
	switch id := fernmoor.ID(1 + random.IntN(playedIDs)); random.IntN(12) {
	case 0:
		p.stop()
	case 1, 2, 3:
		p.start()
	case 4:
		p.stale = p.offer(fernmoor.Event{Kind: fernmoor.EventStale, Reason: "trouble"})
		p.Partitioned = random.IntN(2) == 0 && p.stale
	case 5, 6:
		p.resync()
	default:
		if p.reaches(id) {
			p.Remove(id)
		} else {
			p.Members = distinct(append(p.Members, peer(id)), idOfPeer)
		}
		if !p.stale {
			p.report(id)
		}
	}
}

func TestAWatchNeverDeniesWhatAnAgentReachesAndEndsTrue(t *testing.T) {
	for seed := range uint64(30) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) { playWatch(t, rand.New(rand.NewPCG(seed, 1))) })
		})
	}
}

func playWatch(t *testing.T, random *rand.Rand) {
	var players []*player
	var sites []*site
	for i := range 1 + random.IntN(3) {
		sites = append(sites, newSite(t, 1, 2, 3))
		players = append(players, &player{site: sites[i]})
	}
	// An agent that has only just started counts once the client has had the time to notice.
	reached := func(id fernmoor.ID) bool {
		waits.Load()
		return slices.ContainsFunc(players, func(p *player) bool { return !p.off.Load() && time.Since(p.startedAt) > time.Second && p.reaches(id) })
	}
	var mu sync.Mutex
	listed, synced, client := map[fernmoor.ID]bool{}, false, clientOf(t, sites...)
	go func() {
		for event, err := range client.Watch(t.Context(), fernmoor.Prefix(0, 0)) {
			mu.Lock()
			switch id := event.Gateway.ID; {
			case err != nil:
			case event.Kind == fernmoor.EventUp:
				listed[id] = true
			case event.Kind == fernmoor.EventDown && (reached(id) || !listed[id]):
				t.Errorf("%s is down, though reached or not listed", id)
			case event.Kind == fernmoor.EventDown:
				delete(listed, id)
			case event.Kind != fernmoor.EventHeartbeat:
				synced = event.Kind == fernmoor.EventSynced
			}
			mu.Unlock()
		}
	}()
	for range 60 {
		wait(time.Millisecond << random.IntN(13))
		players[random.IntN(len(players))].move(random)
	}
	players[0].start()
	for _, p := range players {
		synctest.Wait()
		p.resync()
	}
	wait(2 * DefaultTimeout)
	mu.Lock()
	defer mu.Unlock()
	for id := range fernmoor.ID(playedIDs) {
		if listed[id+1] != reached(id+1) || !synced {
			t.Errorf("it ends with %v, synced %t, which is wrong about %s", slices.Sorted(maps.Keys(listed)), synced, id+1)
		}
	}
}
