package cost

import (
	"cmp"
	"context"
	"errors"
	"net/netip"
	"slices"
	"time"

	"github.com/miekg/dns"
	"golang.org/x/sync/errgroup"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/internal/lab/run/fleet"
	"fernmoor.example/fernmoor/internal/protocol/gateway"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

const (
	// centerClients each have one request under way, on a connection of their own.
	centerClients = 128
	// Or else so many connections each have that many.
	pipelines, pipelined = 16, 32
	// centerBatches are under way at once, each of the whole fleet, since a batch asks for an id only once.
	centerBatches = 16
)

// centerLoad is one way of asking. A steady one keeps its rate, whatever is outstanding. In the others, each client waits for its answers.
type centerLoad struct {
	name             string
	play             func(*center, context.Context) error
	steady, restarts bool
}

var centerLoads = []centerLoad{
	{name: "http", play: crowd(centerClients, byHTTP(manner{depth: 1}, (*demand).anyID))},
	{name: "uneven", play: crowd(centerClients, byHTTP(manner{depth: 1}, (*demand).unevenID))},
	{name: "pipelined", play: crowd(pipelines, byHTTP(manner{depth: pipelined}, (*demand).anyID))},
	{name: "batch", play: crowd(centerBatches, repeatedly((*center).askInBatch))},
	{name: "dns", play: crowd(centerClients, (*center).askByDNS)},
	{name: "tls", play: crowd(centerClients, byHTTP(manner{depth: 1, sealed: true}, (*demand).anyID))},
	{name: "absent", play: crowd(centerClients, byHTTP(manner{depth: 1}, (*demand).absentID))},
	{name: "feeders", play: crowd(centerClients, byHTTP(manner{depth: 1}, (*demand).anyFeeder))},
	{name: "client", play: (*center).askByClient},
	{name: "listing", play: repeatedly((*center).listAll)},
	{name: "even", play: steadily((*demand).anyID), steady: true},
	{name: "field", play: steadily((*demand).field), steady: true},
	{name: "storm", play: beside(steadily((*demand).field), (*center).strike), steady: true},
	{name: "restart", play: beside(steadily((*demand).anyID), (*center).launchCenter), steady: true, restarts: true},
}

// CenterLoads returns the names of all.
func CenterLoads() (names []string) {
	for _, l := range centerLoads {
		names = append(names, l.name)
	}
	return names
}

func loadNamed(name string) (centerLoad, bool) {
	i := slices.IndexFunc(centerLoads, func(l centerLoad) bool { return l.name == name })
	return centerLoads[max(i, 0)], i >= 0
}

type play = func(*center, context.Context) error

func crowd(clients int, each play) play {
	return func(c *center, ctx context.Context) error {
		return beside(slices.Repeat([]play{each}, cmp.Or(c.plan.Connections, clients))...)(c, ctx)
	}
}

func beside(plays ...play) play {
	return func(c *center, ctx context.Context) error {
		group, ctx := errgroup.WithContext(ctx)
		for _, one := range plays {
			group.Go(func() error { return one(c, ctx) })
		}
		return group.Wait()
	}
}

func repeatedly(once play) play {
	return func(c *center, ctx context.Context) (err error) {
		for err == nil && c.goesOn(ctx) {
			err = once(c, ctx)
		}
		return err
	}
}

// strike cuts the power of a district after a quarter of the window, and restores it after two thirds. It returns once that has joined.
func (c *center) strike(ctx context.Context) error {
	ids := c.demand.ids
	district := ids[len(ids)/2+1:][:len(ids)/stormOneIn]
	s := storm{district: skipplus.Range{From: district[0], To: district[len(district)-1]}}
	if err := fleet.Sleep(ctx, c.plan.Window/4); err != nil {
		return err
	}
	c.setStorm(s)
	var stops errgroup.Group
	for _, id := range district {
		victim := c.running[id]
		delete(c.running, id)
		c.joinedInside.Delete(id)
		stops.Go(func() error { return victim.Stop(false) })
	}
	err := stops.Wait()
	s.from = time.Now()
	c.setStorm(s)
	err = cmp.Or(err, fleet.Sleep(ctx, time.Until(c.began.Add(c.plan.Window*2/3))))
	s.until = time.Now()
	c.setStorm(s)
	for i := 0; i < len(district) && err == nil; i++ {
		err = c.launch(ctx, district[i], ids[0])
	}
	ctx, cancel := context.WithTimeout(ctx, joinLimit)
	defer cancel()
	for i := 0; i < len(district) && err == nil; i++ {
		err = c.awaitJoin(ctx, district[i])
	}
	return err
}

// noteLookup takes what the Go client returns.
func (c *center) noteLookup(a ask, found fernmoor.Record, caveats fernmoor.Caveats, err error) {
	switch {
	case err == nil:
		c.answer(a, []fernmoor.Peer{found.Peer})
	case errors.Is(err, fernmoor.ErrNotFound) && !caveats.Partitioned:
		c.answer(a, nil)
	default:
		c.refuse(a)
	}
}

func (c *center) askInBatch(ctx context.Context) error {
	agent, err := c.client(c.id)
	if err != nil {
		return err
	}
	defer agent.Close()
	began := time.Now()
	for result, err := range agent.Lookups(ctx, fernmoor.Batch{IDs: c.demand.ids}) {
		if err != nil {
			return err
		}
		c.noteLookup(ask{ids: skipplus.Only(result.ID), due: began}, result.Gateway, result.Caveats, result.Err)
	}
	return nil
}

// askByClient has a crowd share one Go client.
func (c *center) askByClient(ctx context.Context) error {
	agent, err := c.client(c.id)
	if err != nil {
		return err
	}
	defer agent.Close()
	return crowd(centerClients, repeatedly(func(c *center, ctx context.Context) error {
		a := c.demand.anyID()
		a.due = time.Now()
		found, err := agent.Lookup(ctx, a.ids.From)
		c.noteLookup(a, found.Gateway, found.Caveats, err)
		return nil
	}))(c, ctx)
}

// listAll counts the whole fleet as one answer.
func (c *center) listAll(ctx context.Context) error {
	agent, err := c.client(c.id)
	if err != nil {
		return err
	}
	defer agent.Close()
	a, all := ask{ids: skipplus.WholeLine, due: time.Now()}, []fernmoor.Peer(nil)
	for peer, err := range agent.All(ctx, a.ids) {
		if err != nil {
			c.refuse(a)
			return ctx.Err()
		}
		all = append(all, peer)
	}
	c.answer(a, all)
	return nil
}

func (c *center) askByDNS(ctx context.Context) error {
	resolver := dns.Client{Timeout: gateway.DefaultTimeout}
	conn, err := resolver.DialContext(ctx, c.dns(c.id).String())
	if err != nil {
		return err
	}
	defer conn.Close()
	for c.goesOn(ctx) {
		a := c.demand.anyID()
		a.due = time.Now()
		id := a.ids.From
		switch reply, _, err := resolver.ExchangeWithConnContext(ctx, dnsQuery(id.String()), conn); {
		case err != nil || !definite(reply):
			c.refuse(a)
		case len(reply.Answer) == 0:
			c.answer(a, nil)
		default:
			c.answer(a, []fernmoor.Peer{{ID: id, Address: netip.AddrPortFrom(addressIn(reply.Answer[0]), c.addresses[id].Port())}})
		}
	}
	return nil
}
