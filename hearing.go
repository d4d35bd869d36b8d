package fernmoor

import (
	"context"
	"net/netip"
	"slices"
	"sync"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/gateway"
	"fernmoor.example/fernmoor/internal/protocol/hostid"
	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/protocol/wire"
	"fernmoor.example/fernmoor/internal/runtime/node"
	"fernmoor.example/fernmoor/internal/runtime/why"
)

const (
	// Beside the witnesses, so many hosts and seeds are asked.
	hostsAsked, seedsAsked = 4, 6
	// Some of those may be dead. They are given shortestHearing, or lookupsPerHearing times as long as the lookup took.
	shortestHearing, lookupsPerHearing = 2 * time.Second, 4
	// A brief wait is twice as long as the slowest witness has taken, and shortestWait more.
	shortestWait = 200 * time.Millisecond
)

// hearing asks other gateways what they remember of an absent one.
type hearing struct {
	gateway *Gateway
	ctx     context.Context //nolint:containedctx // It lasts for one request.
	cancel  func()
	work    sync.WaitGroup

	mu    sync.Mutex
	facts *why.Facts
	// asked has the addresses of all, and seeds counts those that were only named as one.
	asked []netip.AddrPort
	seeds int
	// again counts those that turned out to be this gateway, or one that had answered at another address.
	again   int
	slowest time.Duration
}

func (g *Gateway) newHearing(ctx context.Context, facts *why.Facts, lookupTook time.Duration) *hearing {
	h := &hearing{gateway: g, facts: facts}
	left := timeoutOf(ctx)
	h.ctx, h.cancel = context.WithTimeout(ctx, min(max(shortestHearing, lookupsPerHearing*lookupTook), left*4/5))
	return h
}

func (h *hearing) listFeeder() {
	h.work.Go(func() {
		feeder := &h.facts.Feeder
		page, err := h.gateway.Range(h.ctx, feeder.Range, maxFeeder)
		h.mu.Lock()
		defer h.mu.Unlock()
		feeder.Complete = err == nil && page.Next == nil && !page.Partitioned
		feeder.Partitioned = page.Partitioned
		for _, peer := range page.Gateways {
			feeder.Running = append(feeder.Running, peer.ID)
		}
		for _, peer := range page.Silent {
			feeder.Silent = append(feeder.Silent, peer.ID)
		}
	})
}

// askAround asks the gateway's neighbors or hosts, and then the seeds, which a gateway that is kept out would call.
func (h *hearing) askAround(known node.Acquaintance, members []ID) {
	g, id := h.gateway, h.facts.ID
	network, _ := g.node().Published()
	own, isLeaf := g.node().Recall(id, h.facts.Feeder.Range), known.Leaves.Has(id)
	var near []ID
	if !isLeaf {
		near = why.Witnesses(network, id, members)
	}
	isNear := func(witness ID) bool { return slices.Contains(near, witness) || isLeaf && hostid.Valid(witness) }
	for _, witness := range near {
		h.work.Go(func() {
			if found, err := g.Lookup(h.ctx, witness); err == nil && witness != own.By {
				h.ask(h.ctx, wire.Pointer(found.Gateway.Peer), isNear)
			}
		})
	}
	hosts := firstOfEachSite(known.Hosts)
	for _, host := range hosts {
		h.work.Go(func() { h.ask(h.ctx, host, isNear) })
	}
	h.take(own, isNear, 0)
	h.work.Wait()
	told := func(host wire.Pointer) bool {
		return slices.ContainsFunc(h.facts.Testimonies, func(t why.Testimony) bool { return t.By == host.ID })
	}
	lacks := func(host wire.Pointer) bool { return !told(host) }
	h.facts.HostsHeard = isLeaf && !slices.ContainsFunc(hosts, lacks) && !g.node().CutOff()
}

// firstOfEachSite keeps the hosts that are the likeliest to have had a leaf.
func firstOfEachSite(hosts []wire.Pointer) (first []wire.Pointer) {
	var taken [hostid.Sites]int
	for _, host := range hosts {
		if site := host.ID % hostid.Sites; taken[site] < hostsAsked/hostid.Sites {
			taken[site]++
			first = append(first, host)
		}
	}
	return first
}

// askSeed waits only briefly for one that has lately been waited for in vain. It is dead, or of release 0.6.1.
func (h *hearing) askSeed(seed netip.AddrPort, isNear func(ID) bool) {
	ctx, silent := h.ctx, h.gateway.node().SilentSeed(seed)
	if silent {
		var cancel func()
		ctx, cancel = context.WithDeadline(ctx, h.briefly(ctx))
		defer cancel()
	}
	if inVain := h.ask(ctx, wire.Pointer{Address: seed}, isNear); inVain && !silent {
		h.gateway.node().NoteSilentSeed(seed)
	}
}

func (h *hearing) ask(ctx context.Context, witness wire.Pointer, isNear func(ID) bool) (inVain bool) {
	h.mu.Lock()
	again := slices.Contains(h.asked, witness.Address)
	if !again {
		h.asked = append(h.asked, witness.Address)
	}
	h.mu.Unlock()
	if again {
		return false
	}
	began := time.Now()
	answer, err := h.gateway.await(ctx, func(timeout time.Duration, done func(search.Answer)) uint64 {
		request := gateway.InquiryRequest{Gateway: witness, Recall: &h.facts.ID, With: h.facts.Feeder.Range, Timeout: timeout}
		return h.gateway.node().Inquire(request, done)
	})
	if err == nil {
		h.take(answer.Condition.Recollection, isNear, time.Since(began))
	}
	return err != nil && time.Since(began) >= shortestHearing/2
}

func (h *hearing) take(r wire.Recollection, isNear func(ID) bool, took time.Duration) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.slowest = max(h.slowest, took)
	if slices.ContainsFunc(h.facts.Testimonies, func(earlier why.Testimony) bool { return earlier.By == r.By }) {
		h.again++
		return
	}
	if !r.Given {
		return
	}
	h.facts.Testimonies = append(h.facts.Testimonies, why.Testimony{Recollection: r, At: time.Now(), Near: isNear(r.By)})
	for _, seed := range r.Seeds {
		if h.seeds < seedsAsked && !slices.Contains(h.asked, seed) {
			h.seeds++
			h.work.Go(func() { h.askSeed(seed, isNear) })
		}
	}
}

// close waits for all answers, and counts the other gateways.
func (h *hearing) close() (asked, answered int) {
	h.work.Wait()
	h.cancel()
	return len(h.asked) - h.again, max(len(h.facts.Testimonies)-1, 0)
}

// briefly returns until when to wait for an answer that is likely not to come.
func (h *hearing) briefly(ctx context.Context) time.Time {
	h.mu.Lock()
	defer h.mu.Unlock()
	return time.Now().Add(min(2*h.slowest+shortestWait, timeoutOf(ctx)))
}
