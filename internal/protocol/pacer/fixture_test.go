package pacer

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/base/agenda"
	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/coretest"
	"fernmoor.example/fernmoor/internal/protocol/session"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

const (
	ms = time.Millisecond
	// kbit is one kbit/s in bytes a second.
	kbit = 125
)

// newPacer returns a pacer on the default budget, at time zero.
func newPacer(id skipplus.ID, transmit func(netip.AddrPort, []byte)) *Pacer {
	self := base.NewSelf(0, id, "test", base.DefaultRound, base.DefaultBudget, rand.NewPCG(uint64(id), 0), func(base.Event) {})
	port := session.New(&self, coretest.Peer(id).Address, netip.AddrPort{}, []wire.Key{{1}}, transmit)
	port.Use(new(session.Workspace))
	p := New(&self, &port)
	return &p
}

// channel is one direction of a link.
type channel struct {
	rate, loss           float64
	delay, jitter, depth base.Time
	// policed: what passes the rate by more than depth is dropped, and nothing waits.
	policed       bool
	freeAt        base.Time
	sent, dropped int
}

func radio(rate float64) channel {
	return channel{rate: rate * kbit, loss: 0.02, delay: 60 * ms, jitter: 15 * ms, depth: 200 * ms}
}

func (c *channel) pass(now base.Time, bytes int, random *rand.Rand) (at base.Time, passed bool) {
	if c.sent++; c.freeAt-now > c.depth {
		c.dropped++
		return 0, false
	}
	c.freeAt = max(c.freeAt, now) + base.Time(float64(bytes+packetOverhead)/c.rate*float64(time.Second))
	if at = c.freeAt; c.policed {
		at = now
	}
	return at + c.delay + base.Time(random.Float64()*float64(c.jitter)), random.Float64() >= c.loss
}

// peer is a neighbor on a perfect link, with both ends of its edge.
type peer struct {
	*Pacer
	near, far Edge
	challenge base.Challenge
	probeAt   base.Time
}

// rig puts one pacer behind a link, and has it probe its neighbors as a gateway would.
type rig struct {
	*Pacer
	up, down channel
	// demand and flood are what its clients would send and what strangers send it, in bytes a second.
	demand, flood float64
	// answered: each query brings a reply.
	answered bool
	// others is what those who share its uplink send, in bytes a second.
	others   float64
	quickest base.Time
	trains   int
	peers    []*peer
	random   *rand.Rand
	events   agenda.Queue[func()]
	// arrive, if set, is what the next datagram sent does at its receiver.
	arrive func()
}

const (
	rigPeers  = 30
	rigPacket = 120
	// By rigJoins each neighbor has been timed.
	rigJoins = 5 * time.Second
)

// newRig returns a gateway that has been idle on its link for two minutes.
func newRig(seed uint64, link channel) *rig {
	r := &rig{quickest: MaxRoundTrip, up: link, down: link, random: rand.New(rand.NewPCG(seed, 1))}
	r.Pacer = newPacer(1, func(_ netip.AddrPort, datagram []byte) { r.carry(&r.up, len(datagram), r.arrive) })
	for i := range base.Time(rigPeers) {
		r.peers = append(r.peers, &peer{Pacer: newPacer(2, nil), probeAt: i * 100 * ms})
	}
	r.run(2 * time.Minute)
	return r
}

func (r *rig) carry(c *channel, bytes int, arrive func()) {
	if at, passed := c.pass(r.self.Now, bytes, r.random); passed && arrive != nil {
		r.events.Push(agenda.Entry[func()]{At: at, What: arrive})
	}
}

func (r *rig) run(period base.Time) {
	const step = 2 * ms
	due := func(perSecond float64) bool { return r.random.Float64() < perSecond*step.Seconds() }
	for end := r.self.Now + period; r.self.Now < end; r.self.Now += step {
		for r.events.Earliest() <= r.self.Now {
			r.events.Pop().What()
		}
		for range r.arrivals(r.flood / rigPacket * step.Seconds()) {
			r.carry(&r.down, rigPacket-packetOverhead, func() { r.MeterInbound(rigPacket - packetOverhead) })
		}
		if due(r.others / rigPacket) {
			r.carry(&r.up, rigPacket-packetOverhead, nil)
		}
		if due(r.demand / rigPacket) {
			r.Post(Queries, coretest.Peer(skipplus.ID(r.random.Uint32()|1)).Address, &wire.Suspect{IDs: slices.Repeat([]skipplus.ID{1}, 6)})
		}
		r.sendTrain()
		if r.WantsSample() || due(1) {
			if n := r.peers[r.random.IntN(rigPeers)]; !n.challenge.Open() {
				n.probeAt = r.self.Now
			}
		}
		for _, n := range r.peers {
			if n.probeAt <= r.self.Now && r.Admits(ReservedRepair) {
				r.probe(n)
			}
		}
		if r.answered {
			r.arrive = func() {
				r.carry(&r.down, rigPacket-packetOverhead, func() { r.MeterInbound(rigPacket - packetOverhead) })
			}
		}
		r.Drain(Queries, Lookups)
		r.arrive = nil
	}
}

func (r *rig) probe(n *peer) {
	m := wire.Sync{Neighbor: true, Nonce: r.self.Try(&n.challenge)}
	r.Stamp(&n.near, &m)
	n.probeAt = r.self.Now + r.Timeout(0)
	sentAt := r.self.Now
	r.arrive = func() { r.echo(n, m, sentAt) }
	r.port.Begin()
	r.port.Put(&m)
	r.Send(coretest.Peer(2).Address, ReservedRepair)
	r.arrive = nil
}

// sendTrain sends one if it is due.
func (r *rig) sendTrain() {
	if r.self.Now <= rigJoins || !r.Gauge().BeginTrain() {
		return
	}
	r.trains++
	for _, n := range r.peers {
		nonce := r.capacity.train.nextNonce()
		r.arrive = func() { r.echo(n, wire.Sync{Nonce: nonce}, 0) }
		if !r.Gauge().SendCar(&n.near, coretest.Peer(2).Address, wire.Sync{}) {
			break
		}
	}
	r.arrive = nil
}

func (r *rig) echo(n *peer, m wire.Sync, sentAt base.Time) {
	const echoBytes, otherClock = 56, 12345 * ms
	n.self.Now = r.self.Now + otherClock
	n.far.AskedAt = n.self.Now
	reply := wire.Sync{Neighbor: true, Echo: m.Nonce}
	n.Stamp(&n.far, &reply)
	r.carry(&r.down, echoBytes, func() {
		r.MeterInbound(echoBytes)
		r.ReadSync(&n.near, &reply)
		if n.challenge.Matches(m.Nonce) {
			try, took := m.Nonce&base.TryMask, r.self.Now-sentAt
			r.ObserveLoss(try)
			r.Observe(took)
			r.quickest = min(r.quickest, took)
			n.near.Timed(took)
			r.ObserveEcho(&n.challenge, uint8(try), took, r.quickest)
			n.challenge, n.probeAt = base.Challenge{}, base.Never
		}
	})
}

// measure runs for a while, and returns the shares of the uplink's rate that were used and of its packets that it dropped.
func (r *rig) measure(period base.Time) (used, dropped float64) {
	r.up.sent, r.up.dropped = 0, 0
	r.run(period)
	return float64((r.up.sent-r.up.dropped)*rigPacket) / period.Seconds() / r.up.rate, float64(r.up.dropped) / float64(r.up.sent)
}

// arrivals draws a whole number with this mean.
func (r *rig) arrivals(mean float64) int { return int(mean + 1 - r.random.Float64()) }
