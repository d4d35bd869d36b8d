package client

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"fernmoor.example/fernmoor"
)

var storms = flag.Uint64("storms", 40, "how many seeds of random faults to play")

// noticing is how long a client may take to notice that an agent is back.
const noticing = 1500 * time.Millisecond

// storm is gateways and agents on two sides of a network that may be cut, with a record of who has reached whom.
type storm struct {
	t      *testing.T
	random *rand.Rand
	agents []*witness
	client *Client

	mu sync.Mutex
	// running has the gateways of each side. Side 1 is the small one.
	running [2]map[fernmoor.ID]fernmoor.Peer
	cut     bool
	// lastReached is when each address was last in some agent's reach.
	lastReached map[fernmoor.Peer]time.Time
	// What the watch has told.
	listed map[fernmoor.ID]bool
	synced bool
}

// witness is an agent. Its word counts unless it is off, frozen or isolated.
type witness struct {
	player

	side        int
	stuck       bool
	countsSince time.Time
	reachedAt   map[fernmoor.ID]time.Time
}

func TestEveryAnswerInAStormIsRightOrUnsure(t *testing.T) {
	for seed := range *storms {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) { newStorm(t, seed).play() })
		})
	}
}

func newStorm(t *testing.T, seed uint64) *storm {
	s := &storm{t: t, random: rand.New(rand.NewPCG(seed, 2)), lastReached: map[fernmoor.Peer]time.Time{}, listed: map[fernmoor.ID]bool{}}
	s.running = [2]map[fernmoor.ID]fernmoor.Peer{{1: peer(1), 2: peer(2)}, {3: peer(3), 4: peer(4)}}
	var sites []*site
	for i := range 2 + s.random.IntN(2) {
		sites = append(sites, newSite(t))
		s.agents = append(s.agents, &witness{player: player{site: sites[i]}, side: (i + int(seed)) % 2, reachedAt: map[fernmoor.ID]time.Time{}})
	}
	s.client = clientOf(t, sites...)
	s.spread()
	return s
}

func (s *storm) play() {
	go func() {
		// A watch ends if all agents reject its token.
		for s.watch(); sleep(s.t.Context(), time.Second); {
			s.watch()
		}
	}()
	wait(time.Second)
	var asking sync.WaitGroup
	for range 50 {
		s.mu.Lock()
		s.change()
		s.mu.Unlock()
		wait(0) // A broken connection sets the client going, and spread must not write while the agents read.
		s.spread()
		request, limit := s.random.IntN(4), time.Second<<s.random.IntN(5)
		asking.Go(func() { _ = s.ask(request, limit) })
		// The odd nanosecond keeps changes apart from the timers of what is under way.
		wait(time.Millisecond<<(5+s.random.IntN(11)) + 1)
		s.checkList(mayLag)
	}
	for _, a := range s.agents {
		a.recover()
	}
	s.cut = false
	s.spread()
	asking.Wait()
	wait(time.Minute)
	s.spread()
	wait(time.Minute)
	for request := range 4 {
		if err := s.ask(request, DefaultTimeout); err != nil {
			s.t.Errorf("request %d in the calm: %v", request, err)
		}
	}
	s.checkList(0)
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.synced || len(s.listed) != len(s.agents[0].Members) {
		s.t.Errorf("the watch ends with %v, synced %t", s.listed, s.synced)
	}
}

func (a *witness) recover() {
	a.off.Store(false)
	a.frozen.Store(false)
	a.busyUntil, a.delay, a.barred, a.Full, a.Self.Warnings = time.Time{}, 0, false, false, nil
}

func (a *witness) isolated() bool { return a.Self.Warnings != nil }

func (s *storm) change() {
	a := s.agents[s.random.IntN(len(s.agents))]
	id, side := fernmoor.ID(1+s.random.IntN(playedIDs)), s.random.IntN(2)
	switch s.random.IntN(16) {
	case 0:
		a.stop()
	case 1:
		a.frozen.Store(true)
	case 2:
		a.busyUntil = time.Now().Add(time.Second << s.random.IntN(7))
	case 3:
		a.delay = 250 * time.Millisecond << s.random.IntN(7)
	case 4: // It restarts with another token, or with no room for the watch.
		a.barred, a.Full, a.countsSince = side == 0, side == 1, time.Time{}
		a.stop()
		a.off.Store(false)
	case 5:
		a.busyUntil, a.Self.Warnings = time.Now().Add(never), []fernmoor.Warning{{Code: "isolated"}}
	case 6, 7, 8, 9:
		a.recover()
	case 10, 11:
		s.cut = !s.cut
	default: // A gateway stops, starts or moves.
		delete(s.running[0], id)
		delete(s.running[1], id)
		if s.random.IntN(3) > 0 {
			s.running[side][id] = []fernmoor.Peer{peer(id), elsewhere(id)}[s.random.IntN(2)]
		}
	}
}

// spread has each agent reach what it should, and tell its watch.
func (s *storm) spread() {
	s.mu.Lock()
	for _, a := range s.agents {
		for _, member := range a.Members {
			s.lastReached[member] = time.Now()
		}
		a.Members, a.Partitioned = nil, s.cut && a.side == 1
		for id := range fernmoor.ID(playedIDs + 1) {
			member, reached := s.running[a.side][id]
			if !reached && !s.cut {
				member, reached = s.running[1-a.side][id]
			}
			if !reached {
				delete(a.reachedAt, id)
			} else if a.Members = append(a.Members, member); a.reachedAt[id].IsZero() {
				a.reachedAt[id] = time.Now()
			}
		}
		mark(&a.countsSince, !a.off.Load() && !a.frozen.Load() && !a.isolated())
	}
	s.mu.Unlock()
	waits.Add(1)
	for _, a := range s.agents {
		a.tellAll()
	}
}

func (a *witness) tellAll() {
	if a.stuck && !a.frozen.Load() {
		wait(200 * time.Millisecond) // It finishes the write in which it froze.
	}
	if a.stuck = a.frozen.Load(); a.stuck || !a.offer(fernmoor.Event{Kind: fernmoor.EventStale, Reason: "trouble"}) || a.isolated() {
		return
	}
	for id := range fernmoor.ID(playedIDs + 1) {
		event := a.Event(fernmoor.EventDown, peer(id))
		if event.Partitioned = a.Partitioned; !a.reachedAt[id].IsZero() {
			at, _ := search(id, a.Members, idOfPeer)
			event = a.Event(fernmoor.EventUp, a.Members[at])
		}
		a.offer(event)
	}
	a.offer(fernmoor.Event{Kind: fernmoor.EventSynced, Partitioned: a.Partitioned})
}

// owed reports whether an agent whose word counts has reached a gateway ever since some time.
func (s *storm) owed(id fernmoor.ID, since time.Time) bool {
	return slices.ContainsFunc(s.agents, func(a *witness) bool {
		at, reached := a.reachedAt[id]
		return reached && !at.After(since) && !a.countsSince.IsZero() && a.countsSince.Before(since.Add(-noticing))
	})
}

// check judges what an answer that was asked for at some time says of an id, if it is plain.
func (s *storm) check(what string, began time.Time, id fernmoor.ID, given []fernmoor.Peer, plain bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	at, found := search(id, given, idOfPeer)
	if !found && plain && s.owed(id, began) {
		s.t.Errorf("%s of %s denies %s, which an agent reaches", what, began, id)
	}
	reaches := func(a *witness) bool { return slices.Contains(a.Members, given[at]) }
	if found && !slices.ContainsFunc(s.agents, reaches) && s.lastReached[given[at]].Before(began) {
		s.t.Errorf("%s of %s gives %v, where nothing ran", what, began, given[at])
	}
}

// ask makes one kind of request about every id, and returns why it is unsure.
func (s *storm) ask(request int, limit time.Duration) (unsure error) {
	began, ids := time.Now(), []fernmoor.ID{1, 2, 3, 4, 5, 6}
	ctx, cancel := context.WithTimeout(s.t.Context(), limit)
	defer cancel()
	judge := func(what string, r fernmoor.Result) {
		denied := errors.Is(r.Err, fernmoor.ErrNotFound)
		if s.check(what, began, r.ID, []fernmoor.Peer{r.Gateway.Peer}, denied && !r.Partitioned); !denied {
			unsure = errors.Join(unsure, r.Err)
		}
	}
	switch request {
	case 0:
		for _, id := range ids {
			found, err := s.client.Lookup(ctx, id)
			judge("a lookup", fernmoor.Result{ID: id, Err: err, Gateway: found.Gateway, Caveats: found.Caveats})
		}
	case 1:
		for result, err := range s.client.Lookups(ctx, fernmoor.Batch{IDs: ids}) {
			if unsure = errors.Join(unsure, err); err == nil {
				judge("a batch", result)
			}
		}
	case 2:
		page, err := s.client.Range(ctx, fernmoor.Prefix(0, 0), 0)
		for _, id := range ids {
			s.check("a range", began, id, page.Gateways, err == nil && page.Doubt() == nil)
		}
		return err
	default:
		report, err := s.client.Health(ctx, fernmoor.Prefix(0, 0), nil)
		s.mu.Lock()
		defer s.mu.Unlock()
		ids = slices.DeleteFunc(ids, func(id fernmoor.ID) bool { return !s.owed(id, began) })
		if err == nil && !report.Partitioned && report.Answered < len(ids) {
			s.t.Errorf("a report of %s counts %d, but agents reach %v", began, report.Answered, ids)
		}
		return err
	}
	return unsure
}

func (s *storm) watch() {
	for event, err := range s.client.Watch(s.t.Context(), fernmoor.Prefix(0, 0)) {
		s.mu.Lock()
		switch id := event.Gateway.ID; {
		case err != nil:
			s.listed, s.synced = map[fernmoor.ID]bool{}, false
		case event.Kind == fernmoor.EventUp:
			s.listed[id] = true
		case event.Kind == fernmoor.EventDown:
			// It may rest on a lookup.
			if delete(s.listed, id); !event.Partitioned && s.owed(id, time.Now().Add(-DefaultTimeout)) {
				s.t.Errorf("at %s the watch denies %s, which an agent reaches", time.Now(), id)
			}
		case event.Kind != fernmoor.EventHeartbeat:
			s.synced = event.Kind == fernmoor.EventSynced && !event.Partitioned
		}
		s.mu.Unlock()
	}
}

func (s *storm) checkList(lag time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for id := range fernmoor.ID(playedIDs + 1) {
		if s.synced && !s.listed[id] && s.owed(id, time.Now().Add(-lag)) {
			s.t.Errorf("at %s the watch is synced without %s", time.Now(), id)
		}
	}
}
