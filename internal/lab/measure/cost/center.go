package cost

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"net/netip"
	"sync/atomic"
	"time"

	"github.com/miekg/dns"
	"golang.org/x/sync/errgroup"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/internal/lab/run/fleet"
	"fernmoor.example/fernmoor/internal/lab/run/instance"
	"fernmoor.example/fernmoor/internal/lab/run/scenario"
	"fernmoor.example/fernmoor/internal/protocol/gateway"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

const (
	// centerBudget is given to the whole fleet, so that only the center's core holds it back.
	centerBudget = 4096
	// centerClients each have one lookup under way, on a connection of their own.
	centerClients = 128
	// Or else so many connections each have that many.
	pipelines, pipelined = 16, 32
	// centerBatches are under way at once, each of the whole fleet, since a batch asks for an id only once.
	centerBatches = 16
)

// Center is one agent's own cost while clients ask it as fast as it answers. It has one core.
// All ids are as likely, except for Uneven, which is HTTP with a few ids far busier than the rest.
type Center struct{ HTTP, Uneven, Pipelined, Batch, DNS Window }

// center is an agent that is kept busy.
type center struct {
	*agents

	id  skipplus.ID
	ids []skipplus.ID
	// until is when the clients stop.
	until             time.Time
	answered, refused atomic.Int64
}

func (p Plan) measureCenter(ctx context.Context, s *scenario.Scenario, f *Figures) (err error) {
	// A send on loopback also pays for waking its receiver. Gateways that share the lab's loops are mostly awake.
	ids := s.Members(scenario.GroupAll)
	id := ids[len(ids)/2]
	a := &agents{servesDNS: true, budget: scenario.Budget{Round: gateway.DefaultRound, Datagrams: centerBudget}, onlyProcess: &id, certificates: p.Certificates}
	defer func() { err = a.stop(err) }()
	if _, err := a.start(ctx, f.Program, s); err != nil {
		return err
	}
	restore, err := setApart(a.running[id].PID())
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, restore()) }()
	if err := fleet.Sleep(ctx, min(settle, p.Window)/3); err != nil {
		return err
	}
	c := &center{agents: a, id: id, ids: ids}
	for _, way := range []struct {
		name    string
		into    *Window
		clients int
		ask     func(context.Context) error
	}{
		{"center, HTTP", &f.Center.HTTP, centerClients, c.askByHTTP(1, c.anyID)},
		{"center, HTTP, uneven ids", &f.Center.Uneven, centerClients, c.askByHTTP(1, c.unevenID)},
		{"center, HTTP, pipelined", &f.Center.Pipelined, pipelines, c.askByHTTP(pipelined, c.anyID)},
		{"center, batch", &f.Center.Batch, centerBatches, c.askInBatches},
		{"center, DNS", &f.Center.DNS, centerClients, c.askByDNS},
	} {
		if *way.into, err = c.keepBusy(ctx, p.Window/3, way.clients, way.ask); err != nil {
			return err
		}
		p.Progress(f.Program, way.name, *way.into)
	}
	return nil
}

func (c *center) keepBusy(ctx context.Context, length time.Duration, clients int, ask func(context.Context) error) (Window, error) {
	alone := &agents{running: map[skipplus.ID]instance.Instance{c.id: c.running[c.id]}}
	return alone.window(ctx, func(w *Window) error {
		began := time.Now()
		c.until = began.Add(length)
		group, ctx := errgroup.WithContext(ctx)
		for range clients {
			group.Go(func() error { return ask(ctx) })
		}
		err := group.Wait()
		w.AgentSeconds, w.Answered, w.Refused = time.Since(began).Seconds(), int(c.answered.Swap(0)), int(c.refused.Swap(0))
		return err
	})
}

func (c *center) goesOn(ctx context.Context) bool {
	return ctx.Err() == nil && time.Now().Before(c.until)
}

func (c *center) anyID() skipplus.ID { return c.ids[rand.IntN(len(c.ids))] }

// unevenID follows Zipf's law: each tenfold of rank is as likely as the next.
func (c *center) unevenID() skipplus.ID {
	return c.ids[int(math.Pow(float64(len(c.ids)), rand.Float64()))-1]
}

// note counts a lookup, and checks its answer unless it was refused.
func (c *center) note(id skipplus.ID, found netip.Addr, refused bool) error {
	switch {
	case refused:
		c.refused.Add(1)
	case found == c.addresses[id].Addr():
		c.answered.Add(1)
	default:
		return fmt.Errorf("%w: %s is not at %s", ErrWrong, id, found)
	}
	return nil
}

// noteResult is note for what the Go client returns.
func (c *center) noteResult(id skipplus.ID, found fernmoor.Record, err error) error {
	return c.note(id, found.Address.Addr(), err != nil && !errors.Is(err, fernmoor.ErrNotFound))
}

func (c *center) askInBatches(ctx context.Context) error {
	agent, err := c.client(c.id)
	if err != nil {
		return err
	}
	defer agent.Close()
	for c.goesOn(ctx) {
		for result, err := range agent.Lookups(ctx, fernmoor.Batch{IDs: c.ids}) {
			if err == nil {
				err = c.noteResult(result.ID, result.Gateway, result.Err)
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}

func (c *center) askByDNS(ctx context.Context) error {
	resolver := dns.Client{Timeout: gateway.DefaultTimeout}
	conn, err := resolver.DialContext(ctx, c.dns(c.id).String())
	if err != nil {
		return err
	}
	defer conn.Close()
	for err == nil && c.goesOn(ctx) {
		id := c.anyID()
		reply, _, failure := resolver.ExchangeWithConnContext(ctx, dnsQuery(id.String()), conn)
		var found netip.Addr
		if failure == nil && len(reply.Answer) > 0 {
			found = addressIn(reply.Answer[0])
		}
		err = c.note(id, found, failure != nil || !definite(reply))
	}
	return err
}
