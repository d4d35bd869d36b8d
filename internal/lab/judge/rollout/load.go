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

// load is a client on each gateway. It asks one agent at a time, so that one's answer cannot cover for another's.
type load struct {
	sites  []*site
	cancel func()
	asking sync.WaitGroup

	mu    sync.Mutex
	tally *Tally
}

func startLoad(ctx context.Context, sites []*site, seed uint64) *load {
	l := &load{sites: sites, tally: new(Tally)}
	sending, cancel := context.WithCancel(ctx)
	l.cancel = cancel
	l.asking.Go(func() {
		random, ticks := rand.New(rand.NewPCG(seed, 1)), time.Tick(askEvery/time.Duration(len(sites)))
		for ; sending.Err() == nil; <-ticks {
			origin, ids := random.IntN(len(sites)), l.draw(random)
			l.asking.Go(func() { l.send(ctx, origin, ids) })
		}
	})
	return l
}

func (l *load) stop() {
	l.cancel()
	l.asking.Wait()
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
	var tally *Tally
	l.count(func(current *Tally) { tally = current })
	ctx, cancel := context.WithTimeout(ctx, client.DefaultTimeout)
	defer cancel()
	truth, began := truthOf(l.sites, ids), time.Now()
	from, found, err := l.askFrom(ctx, origin, ids)
	took, flaw := time.Since(began), truth.judge(found, err)
	l.mu.Lock()
	defer l.mu.Unlock()
	tally.waits = append(tally.waits, took)
	if flaw != nil {
		tally.Flaws = append(tally.Flaws, fmt.Errorf("%s, %v to %v from %v: %w", began.Format("15:04:05.000"), ids.From, ids.To, from.ID, flaw))
	}
}

// askFrom turns to the next gateway only if its own restarts and gives no answer.
func (l *load) askFrom(ctx context.Context, origin int, ids fernmoor.Range) (from *site, found []fernmoor.Peer, err error) {
	for ; ; origin++ {
		from = l.sites[origin%len(l.sites)]
		turns := from.turns.Load()
		if from.meant != asMember && !from.steadySince(turns) {
			continue // A new leaf holds a request until it has joined, which takes longer than a client waits.
		}
		if found, err = ask(ctx, from.client, ids); err == nil || ctx.Err() != nil || from.steadySince(turns) {
			return from, found, err
		}
	}
}

func (s *site) steadySince(turns uint32) bool { return turns%2 == 0 && turns == s.turns.Load() }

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
	site  *site
	turns uint32
}

func truthOf(sites []*site, ids fernmoor.Range) (t truth) {
	for _, s := range sites {
		if ids.Contains(s.ID) {
			t = append(t, member{s, s.turns.Load()})
		}
	}
	return t
}

func (m member) is(peer fernmoor.Peer) bool {
	return peer.ID == m.site.ID && peer.Address == m.site.at(listenPort)
}

// judge excuses only the absence of a gateway that was restarting while the request was open.
func (t truth) judge(found []fernmoor.Peer, err error) error {
	if err != nil {
		return fmt.Errorf("%w: %w", ErrUnanswered, err)
	}
	for _, peer := range found {
		if !slices.ContainsFunc(t, func(m member) bool { return m.is(peer) }) {
			return fmt.Errorf("%w: %v", ErrWrong, peer)
		}
	}
	for _, m := range t {
		if m.site.steadySince(m.turns) && !slices.ContainsFunc(found, m.is) {
			return fmt.Errorf("%w of %v", ErrDenied, m.site.ID)
		}
	}
	return nil
}
