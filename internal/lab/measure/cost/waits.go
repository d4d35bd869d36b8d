package cost

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"text/tabwriter"
	"time"

	"golang.org/x/sync/errgroup"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/internal/base/invalid"
	"fernmoor.example/fernmoor/internal/lab/run/fleet"
	"fernmoor.example/fernmoor/internal/lab/run/generate"
	"fernmoor.example/fernmoor/internal/lab/run/scenario"
)

const (
	feederBits = 32
	// wideRange is as many gateways as DNS lists.
	wideRange = 512
	// atOnce requests of one kind are under way, each at an agent of its own choosing.
	atOnce    = 16
	waitLimit = 3 * time.Minute
)

// ErrWrong marks a definite answer that is not the truth.
var ErrWrong = errors.New("wrong answer")

// WaitPlan says which fleet to time.
type WaitPlan struct {
	Program  string
	Gateways int
	Seed     uint64
	Link     scenario.Link
	// Samples is how often each way makes a lookup. Larger requests are made less often, and at least once.
	Samples int
}

// question is one request. It returns what the agent said, and what is true.
type question func(context.Context) (said, truth listing, err error)

// cell is a kind of request through one way.
type cell struct{ kind, way string }

// stopwatch times the requests to one fleet.
type stopwatch struct {
	*agents

	ways   []way
	random *rand.Rand
	// living is in id order.
	living []fernmoor.ID

	noting   sync.Mutex
	kinds    []string
	waits    map[cell][]time.Duration
	refusals []string
}

// Waits times each kind of request through each way, in an otherwise idle fleet, and writes a table.
// Origins and targets are drawn evenly, and every answer is compared with the truth.
func Waits(ctx context.Context, plan WaitPlan, out io.Writer) (err error) {
	s, err := generate.New("idle", plan.Gateways, plan.Seed)
	if err != nil {
		return invalid.Mark(err)
	}
	w := &stopwatch{agents: &agents{servesDNS: true}, random: rand.New(rand.NewPCG(plan.Seed, 0)), waits: map[cell][]time.Duration{}}
	defer func() { err = w.stop(err) }()
	if _, err := w.start(ctx, plan.Program, s); err != nil {
		return err
	}
	if err := errors.Join(w.setLinks(ctx, plan.Link), fleet.Sleep(ctx, min(settle, time.Duration(plan.Samples)*time.Second))); err != nil {
		return err
	}
	w.ways = []way{w.goWay(), w.httpWay(), w.dnsWay(), w.commandWay(plan.Program)}
	w.living = slices.Sorted(maps.Keys(w.running))
	err = w.timeAll(ctx, plan.Samples)
	return errors.Join(err, w.print(out))
}

func (w *stopwatch) timeAll(ctx context.Context, samples int) error {
	fleetWide := func() prefix { return prefix{} }
	kinds := []struct {
		name  string
		rarer int
		draw  func(way) question
	}{
		{"lookup", 1, func(by way) question { return w.lookup(by, w.anyGateway()) }},
		{"lookup, absent id", 1, func(by way) question { return w.lookup(by, w.nearGateway()) }},
		{"range, a feeder", 1, func(by way) question { return w.list(by, w.anyFeeder()) }},
		{"range, up to 512", 20, func(by way) question { return w.list(by, w.anyWideRange()) }},
		{"range, the fleet", 100, func(by way) question { return w.list(by, fleetWide()) }},
		{"batch of 100", 20, func(by way) question { return w.batch(by, 100) }},
		{"batch of 5,000", 100, func(by way) question { return w.batch(by, 5000) }},
		{"watch, a feeder", 10, func(by way) question { return w.watch(by, w.anyFeeder(), func(listing) bool { return true }) }},
		{"watch, the fleet", 200, func(by way) question { return w.watch(by, fleetWide(), func(listing) bool { return true }) }},
	}
	for _, kind := range kinds {
		w.kinds = append(w.kinds, kind.name)
		var group errgroup.Group
		group.SetLimit(atOnce)
		for range max(1, samples/kind.rarer) {
			for _, by := range w.ways {
				ask := kind.draw(by)
				group.Go(func() error { return w.measure(ctx, cell{kind.name, by.name}, ask, new(time.Now())) })
			}
		}
		if err := group.Wait(); err != nil {
			return err
		}
	}
	w.kinds = append(w.kinds, "crash to not found", "crash to its feeder's list", "crash to a watch's down")
	for range max(1, samples/20) {
		if err := w.crash(ctx); err != nil {
			return err
		}
	}
	return nil
}

// crash cuts one gateway's power. Each way has a watch of its feeder open, and asks for it and the feeder at that moment.
func (w *stopwatch) crash(ctx context.Context) error {
	victim := w.anyGateway()
	feeder, process := prefix{victim, feederBits}, w.running[victim]
	w.living = slices.DeleteFunc(w.living, func(id fernmoor.ID) bool { return id == victim })
	delete(w.running, victim)

	var group errgroup.Group
	var syncing sync.WaitGroup
	var crashed time.Time
	kinds, gone := w.kinds[len(w.kinds)-3:], make(chan struct{})
	for _, by := range w.ways {
		syncing.Add(1)
		synced := sync.OnceFunc(syncing.Done)
		watch := w.watch(by, feeder, func(up listing) bool {
			synced()
			<-gone
			return !up[victim].IsValid()
		})
		group.Go(func() error {
			defer synced()
			return w.measure(ctx, cell{kinds[2], by.name}, watch, &crashed)
		})
	}
	syncing.Wait()
	crashed = time.Now()
	err := process.Stop(false)
	close(gone)
	for _, by := range w.ways {
		for i, ask := range []question{w.lookup(by, victim), w.list(by, feeder)} {
			group.Go(func() error { return w.measure(ctx, cell{kinds[i], by.name}, ask, &crashed) })
		}
	}
	return errors.Join(err, group.Wait())
}

// measure reads since only when the answer has come. A request with no definite answer is noted, and is no error.
func (w *stopwatch) measure(ctx context.Context, c cell, ask question, since *time.Time) error {
	if ask == nil {
		return nil
	}
	limited, cancel := context.WithTimeout(ctx, waitLimit)
	defer cancel()
	said, truth, err := ask(limited)
	w.noting.Lock()
	defer w.noting.Unlock()
	switch {
	case err != nil:
		w.refusals = append(w.refusals, fmt.Sprintf("%s through %s: %v", c.kind, c.way, err))
	case !maps.Equal(said, truth):
		return fmt.Errorf("%w: %s through %s gave %d gateways, which are not the true %d", ErrWrong, c.kind, c.way, len(said), len(truth))
	default:
		w.waits[c] = append(w.waits[c], time.Since(*since))
	}
	return ctx.Err()
}

func (w *stopwatch) anyGateway() fernmoor.ID { return w.living[w.random.IntN(len(w.living))] }
func (w *stopwatch) anyFeeder() prefix       { return prefix{w.anyGateway(), feederBits} }

// nearGateway returns an id of some feeder that no gateway is likely to have.
func (w *stopwatch) nearGateway() fernmoor.ID { return w.anyGateway() ^ fernmoor.ID(w.random.Uint32()) }

func (w *stopwatch) anyWideRange() prefix {
	p := prefix{id: w.anyGateway()}
	for len(w.truth(p.ids())) > wideRange {
		p.bits++
	}
	return p
}

func (w *stopwatch) truth(r fernmoor.Range) listing {
	truth := listing{}
	first, _ := slices.BinarySearch(w.living, r.From)
	for _, id := range w.living[first:] {
		if id > r.To {
			break
		}
		truth[id] = w.addresses[id].Addr()
	}
	return truth
}

func (w *stopwatch) lookup(by way, id fernmoor.ID) question {
	origin, truth := w.anyGateway(), w.truth(fernmoor.Range{From: id, To: id})
	return func(ctx context.Context) (listing, listing, error) {
		said, err := by.lookup(ctx, origin, id)
		return said, truth, err
	}
}

func (w *stopwatch) list(by way, p prefix) question {
	origin, truth := w.anyGateway(), w.truth(p.ids())
	if by.mostListed != 0 && len(truth) > by.mostListed {
		return nil
	}
	return func(ctx context.Context) (listing, listing, error) {
		said, err := by.list(ctx, origin, p)
		return said, truth, err
	}
}

// batch has scattered ids. One in twenty is absent, or more if the fleet is too small.
func (w *stopwatch) batch(by way, size int) question {
	if by.batch == nil {
		return nil
	}
	origin, asked, truth := w.anyGateway(), map[fernmoor.ID]bool{}, listing{}
	for _, i := range w.random.Perm(len(w.living))[:min(size-size/20, len(w.living))] {
		asked[w.living[i]] = true
	}
	for len(asked) < size {
		asked[w.nearGateway()] = true
	}
	ids := slices.Collect(maps.Keys(asked))
	for _, id := range ids {
		maps.Copy(truth, w.truth(fernmoor.Range{From: id, To: id}))
	}
	return func(ctx context.Context) (listing, listing, error) {
		said, err := by.batch(ctx, origin, ids)
		return said, truth, err
	}
}

// watch follows a prefix until its list is complete and is enough.
func (w *stopwatch) watch(by way, p prefix, enough func(up listing) bool) question {
	if by.watch == nil {
		return nil
	}
	origin, truth := w.anyGateway(), w.truth(p.ids())
	return func(ctx context.Context) (listing, listing, error) {
		up, synced := listing{}, false
		for event, err := range by.watch(ctx, origin, p) {
			switch {
			case err != nil:
				return nil, nil, err
			case event.Kind == fernmoor.EventUp:
				up.add(event.Gateway.Peer)
			case event.Kind == fernmoor.EventDown:
				delete(up, event.Gateway.ID)
			case event.Kind == fernmoor.EventSynced, event.Kind == fernmoor.EventStale:
				synced = event.Kind == fernmoor.EventSynced
			}
			if synced && enough(up) {
				return up, truth, nil
			}
		}
		return nil, nil, io.ErrUnexpectedEOF
	}
}

func (w *stopwatch) print(out io.Writer) error {
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprint(table, "p50, p99 in ms (requests)")
	for _, by := range w.ways {
		fmt.Fprint(table, "\t", by.name)
	}
	for _, kind := range w.kinds {
		fmt.Fprint(table, "\n", kind)
		for _, by := range w.ways {
			fmt.Fprint(table, "\t", summarize(w.waits[cell{kind, by.name}]))
		}
	}
	usage, err := w.usage()
	fmt.Fprintf(table, "\nThe largest agent had %.1f MiB resident. %d requests had no definite answer.\n", float64(usage.MostResidentBytes)/(1<<20), len(w.refusals))
	for _, refusal := range w.refusals {
		fmt.Fprintln(table, refusal)
	}
	return errors.Join(err, table.Flush())
}

func summarize(waits []time.Duration) string {
	if len(waits) == 0 {
		return "-"
	}
	slices.Sort(waits)
	milliseconds := func(percent int) float64 { return waits[len(waits)*percent/100].Seconds() * 1000 }
	return fmt.Sprintf("%.1f, %.0f (%d)", milliseconds(50), milliseconds(99), len(waits))
}
