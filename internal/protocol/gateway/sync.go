package gateway

import (
	"math"

	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// syncReserve is the room that a view leaves for the other messages of its datagram.
const syncReserve = 64

// answerAt puts echoes before all else, since a late one makes its receiver more patient with the dead.
func (n *neighbor) answerAt() Time {
	if n.echo != 0 {
		return longAgo
	}
	return never
}

func (n *neighbor) probeDueAt() Time { return n.probeAt }

// routineAt is when a neighbor should get news. One change is in flight at a
// time, so changes arrive in order and those made meanwhile travel together.
func (g *Gateway) routineAt(n *neighbor) Time {
	switch {
	case n.challenge.open():
		return never
	case n.told != nil && g.gate.crowded(g.now):
		// A gateway that serves a crowd leaves news to its neighbors for a while: they mostly have the same.
		return n.tellAt + lazyView
	}
	return n.tellAt
}

// syncNeighbors sends a Sync to each neighbor that is due one, starting anywhere, so that none is starved.
func (g *Gateway) syncNeighbors(share share, dueAt func(*neighbor) Time) {
	g.publishView()
	count := len(g.neighbors)
	start := g.random.IntN(max(count, 1))
	for i := range count {
		if n := g.neighbors[(start+i)%count]; g.maySend(dueAt(n), share) {
			g.sendSync(n, share)
			g.repairBy(n.probeAt)
		}
	}
}

// echoUnpaced answers at once, and briefly, the neighbors that have tried often enough to doubt this gateway.
// If the link is faster than believed, keeping to its pace could cost the gateway its place.
func (g *Gateway) echoUnpaced() {
	if !g.gate.link.slowed() || g.repairAt > g.now {
		return
	}
	for _, n := range g.neighbors {
		if n.echo&tryMask >= briefTries && g.gate.admits(g.now, echoes) {
			g.sendSync(n, echoes)
		}
	}
}

func (g *Gateway) sendSync(n *neighbor, share share) {
	m := g.newSync(n.echo)
	m.Neighbor, m.Wanted, m.NeedView = true, true, n.viewDamaged
	var suspects []skipplus.ID
	if !n.doubted && share != echoes {
		suspects = g.suspects()
	}
	g.begin()

	// News goes only with a fresh nonce, whose echo then acknowledges it.
	fresh := !n.challenge.open() && share != echoes
	ask := n.probeAt <= g.now && share != echoes
	if fresh && n.welcome && n.told != g.view {
		g.describeView(n, m, g.room()-syncReserve-8*len(suspects))
		ask = true
	}
	if n.told != nil {
		m.Digest = n.told.digest
		m.Partial = n.told.partial
	}
	if ask {
		m.Nonce = g.try(&n.challenge)
		n.probeAt = g.now + g.tryGap(n)
	}
	if fresh {
		n.tellAt = never
	}
	n.echo = 0
	m.Tally = g.gate.link.Tally(g.now, &n.lag, g.timing.roundTrip()*3/4)

	g.put(m)
	g.putGap(n)
	g.putAlarm(suspects)
	g.send(n.Address, share)
}

// newSync returns a Sync with what every receiver is told about this gateway.
func (g *Gateway) newSync(echo uint32) *wire.Sync {
	return &wire.Sync{Echo: echo, Joined: g.joined, Settled: g.settled(), Flooded: g.flooded(), Slack: g.slack()}
}

// slack is how much longer than on the default settings repair's half of the budget takes to answer all neighbors once.
func (g *Gateway) slack() uint8 {
	takes := func(round Time, budget int) Time {
		return round + round*Time(2*(len(g.neighbors)+MinBudget))/Time(budget)
	}
	longer := takes(g.config.Round, g.config.Budget) - takes(DefaultRound, DefaultBudget)
	return uint8(min(max(longer/wire.SlackUnit, 0), math.MaxUint8))
}

func (g *Gateway) onSync(from *sender, m *wire.Sync) {
	if from.ID == g.id {
		g.onOwnID(from, m)
		return
	}
	from.joined = m.Joined
	echoed := m.Echo != 0 && g.onEcho(from, m)
	if echoed && m.At.IsValid() {
		g.learnAddress(m.At)
	}
	if m.Relayed && !g.joined {
		g.easeKnocks()
		g.spareHub(m.Hub)
	}
	n := g.neighbors.at(from.Pointer)
	if n == nil {
		g.onCaller(from, m)
		return
	}
	if m.Nonce != 0 {
		n.echo = m.Nonce
	}
	if m.Knock && from.boot == n.boot {
		return
	}
	// A fresh echo outranks whatever was stored.
	if !echoed && (from.boot != n.boot || from.counter <= n.counter) {
		if from.boot != n.boot || from.counter+reorderReach < n.counter {
			g.probe(n)
		}
		return
	}
	if from.boot != n.boot || from.counter > n.counter || from.counter+reorderReach < n.counter {
		if from.boot != n.boot {
			n.lag.Restart() // another run, with another clock
		}
		n.boot, n.counter = from.boot, from.counter
		from.neighbor = n
		g.onNeighborSync(n, m, echoed)
	} else {
		// Overtaken by a newer Sync, which knew better. But this one may have carried news.
		n.probeAt = min(g.now+g.timing.timeout(n.echoTakes()), g.nextProbe(n))
	}
}

// reorderReach is how many datagrams can plausibly overtake one.
const reorderReach = 1 << 10

// onNeighborSync takes in a neighbor's newest word.
func (g *Gateway) onNeighborSync(n *neighbor, m *wire.Sync, echoed bool) {
	n.mutual, n.welcome, n.joining, n.heardAt = m.Neighbor, m.Wanted, !m.Joined, g.now
	n.slack = Time(m.Slack) * wire.SlackUnit
	if m.Flooded {
		n.floodedAt = g.now
	}
	if m.Neighbor {
		g.gate.link.Read(g.now, &n.lag, m.Tally)
		g.applyView(n, m)
	} else {
		g.forgetView(n)
	}
	if n.challenge.open() {
		return
	}
	if m.NeedView || !m.Neighbor {
		n.told = nil
	}
	if n.welcome && (n.told == nil || n.told.partial) {
		n.tellAt = g.now
	}
	if m.Settled && n.inOrder() {
		g.claimByHoldDown(n)
	}
	switch {
	case echoed:
		n.probeAt = g.nextProbe(n)
	case n.inOrder() && m.Nonce != 0:
		// It probes, so this end need not, unless its next probe fails to come.
		n.probeAt = g.nextProbe(n) + g.timing.timeout(n.echoTakes())
	case !n.inOrder():
		n.probeAt = min(n.probeAt, g.nextProbe(n))
	}
}
