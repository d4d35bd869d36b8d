package rollout

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/client"
)

// askEvery is how often each gateway's client asks, as under field load.
const askEvery = 3 * time.Second

// load is a client on each gateway, which turns to another's agent while its own restarts.
type load struct {
	sites  []*site
	cancel func()
	asking sync.WaitGroup

	mu    sync.Mutex
	tally *Tally
	fleet *audience
}

// audience is the clients of one fleet.
type audience struct {
	ports

	clients []*client.Client
	// open counts their requests under way.
	open sync.WaitGroup
}

func startLoad(ctx context.Context, sites []*site, at ports, seed uint64) *load {
	l := &load{sites: sites, tally: new(Tally)}
	l.moveTo(at)
	sending, cancel := context.WithCancel(ctx)
	l.cancel = cancel
	l.asking.Go(func() {
		random, ticks := rand.New(rand.NewPCG(seed, 1)), time.Tick(askEvery/time.Duration(len(sites)))
		for ; sending.Err() == nil; <-ticks {
			l.send(ctx, random.IntN(len(sites)), l.draw(random))
		}
	})
	return l
}

// moveTo has new requests go to another fleet, and waits for the answers from the last.
func (l *load) moveTo(at ports) {
	next := &audience{ports: at}
	for i, s := range l.sites {
		other := l.sites[(i+len(l.sites)/2)%len(l.sites)]
		c, _ := client.New(client.Config{Address: s.at(at.api).String(), Fallbacks: []string{other.at(at.api).String()}}) // The addresses are sound.
		next.clients = append(next.clients, c)
	}
	l.mu.Lock()
	last := l.fleet
	l.fleet = next
	l.mu.Unlock()
	last.dismiss()
}

func (a *audience) dismiss() {
	if a != nil {
		a.open.Wait()
		for _, c := range a.clients {
			c.Close()
		}
	}
}

func (l *load) stop() {
	l.cancel()
	l.asking.Wait()
	l.fleet.dismiss()
}

// begin starts the tally of the requests that are sent from now on.
func (l *load) begin(step string) *Tally {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.tally = &Tally{Step: step}
	return l.tally
}

func (l *load) count(add func(*Tally)) {
	l.mu.Lock()
	defer l.mu.Unlock()
	add(l.tally)
}

// draw picks 85% lookups of gateways, 5% of ids that are mostly absent, and 10% feeders.
func (l *load) draw(random *rand.Rand) fernmoor.Range {
	s := l.sites[random.IntN(len(l.sites))]
	switch share := random.Float64(); {
	case share < 0.1:
		return fernmoor.Prefix(s.Feeder, s.PrefixBits)
	case share < 0.15:
		return fernmoor.Prefix(s.ID^fernmoor.ID(random.Uint32()), 64)
	default:
		return fernmoor.Prefix(s.ID, 64)
	}
}

func (l *load) send(ctx context.Context, origin int, ids fernmoor.Range) {
	l.mu.Lock()
	defer l.mu.Unlock()
	tally, to := l.tally, l.fleet
	to.open.Go(func() {
		truth, began := truthOf(l.sites, ids, to.listen), time.Now()
		found, err := ask(ctx, to.clients[origin], ids)
		took, flaw := time.Since(began), truth.judge(found, err)
		l.mu.Lock()
		defer l.mu.Unlock()
		tally.waits = append(tally.waits, took)
		if flaw != nil {
			tally.Flaws = append(tally.Flaws, fmt.Errorf("%s, %v to %v from %v: %w", began.Format("15:04:05.000"), ids.From, ids.To, l.sites[origin].ID, flaw))
		}
	})
}

func ask(ctx context.Context, c *client.Client, ids fernmoor.Range) ([]fernmoor.Peer, error) {
	if ids.From != ids.To {
		page, err := c.Range(ctx, ids, 0)
		return page.Gateways, err
	}
	found, err := c.Lookup(ctx, ids.From)
	if errors.Is(err, fernmoor.ErrNotFound) {
		return nil, nil
	}
	return []fernmoor.Peer{found.Gateway.Peer}, err
}

// truth is the gateways that a request is about, as they were when it was sent.
type truth []member

type member struct {
	peer  fernmoor.Peer
	site  *site
	turns uint32
}

func truthOf(sites []*site, ids fernmoor.Range, port uint16) (t truth) {
	for _, s := range sites {
		if ids.Contains(s.ID) {
			t = append(t, member{fernmoor.Peer{ID: s.ID, Address: s.at(port)}, s, s.turns.Load()})
		}
	}
	return t
}

// judge excuses only the absence of a gateway that was restarting while the request was open.
func (t truth) judge(found []fernmoor.Peer, err error) error {
	if err != nil {
		return fmt.Errorf("%w: %w", ErrUnanswered, err)
	}
	for _, peer := range found {
		if !slices.ContainsFunc(t, func(m member) bool { return m.peer == peer }) {
			return fmt.Errorf("%w: %v", ErrWrong, peer)
		}
	}
	for _, m := range t {
		if steady := m.turns%2 == 0 && m.turns == m.site.turns.Load(); steady && !slices.Contains(found, m.peer) {
			return fmt.Errorf("%w of %v", ErrDenied, m.peer.ID)
		}
	}
	return nil
}
