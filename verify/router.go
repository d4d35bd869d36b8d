//go:build linux

package main

import (
	"context"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// Field links.
const (
	linkDelay    = 40 * time.Millisecond
	linkJitter   = 10 * time.Millisecond
	linkLoss     = 0.01
	linkByteTime = 8 * time.Microsecond // 1 Mbit/s
	linkQueue    = 200 * time.Millisecond

	// Poor links.
	slowByteTime    = 62500 * time.Nanosecond // 128 kbit/s
	slowestByteTime = 2 * slowByteTime
	heavyLoss       = 0.1  // More, in each direction.
	heaviestLoss    = 0.29 // With the field's, 30%.

	ipHeaderBytes  = 20
	udpHeaderBytes = 8
)

// A slot is one address of the test network, which may be empty. Slots start at 1.
func slotIP(slot int) string { return fmt.Sprintf("10.0.%d.%d", slot>>8, slot&0xff) }

func slotAddress(slot int) string { return slotIP(slot) + ":7470" }

// radio is the link of one slot.
type radio struct {
	mute, deaf, slow, slowest, lossy, lossiest atomic.Bool
	// A leaf is on all sides of a partition, but cannot reach a host that is off the carrier.
	leaf, offCarrier atomic.Bool
	// A host is wired: its link has the field's delay and loss, but no limit on its rate.
	wired atomic.Bool

	side   atomic.Int64 // Of a partition.
	delay  atomic.Int64 // More, one way.
	barred sync.Map     // The radios that this one cannot send to.

	mu               sync.Mutex
	uplink, downlink queue
	sent             []datagram
	overflowed       int
}

// queue is one direction of a link: when the latest packet came, and when all will be through.
type queue struct{ latest, free time.Duration }

// pass queues a packet in one direction, and tells when it is through.
func (r *radio) pass(q *queue, at time.Duration, bytes int) (time.Duration, bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	// A busy router handles packets out of order. Its own lag must not count as a full queue.
	if q.latest = max(q.latest, at); q.free-q.latest > linkQueue {
		r.overflowed++
		return 0, false
	}
	byteTime := linkByteTime
	if r.wired.Load() {
		byteTime = 0
	}
	if r.slow.Load() {
		byteTime = slowByteTime
	}
	if r.slowest.Load() {
		byteTime = slowestByteTime
	}
	q.free = max(q.free, q.latest) + time.Duration(bytes)*byteTime
	return q.free, true
}

func (r *radio) loses(random *rand.Rand) bool {
	return r.lossy.Load() && random.Float64() < heavyLoss || r.lossiest.Load() && random.Float64() < heaviestLoss
}

// router is the network between the agents: it notes, delays, loses and blocks their datagrams.
type router struct {
	clock    clock
	cable    *cable
	fail     func(error)
	radios   [1 << 16]radio
	couriers []courier
	blackout atomic.Bool
	late     atomic.Int64 // Datagrams delivered more than a round after they were due.
}

func startRouter(c clock, seed uint64, fail func(error)) (*router, error) {
	if err := wireNamespace(); err != nil {
		return nil, err
	}
	cable, err := openCable()
	if err != nil {
		return nil, err
	}
	r := &router{clock: c, cable: cable, fail: fail, couriers: make([]courier, len(cable.sockets))}
	for i, fd := range cable.sockets {
		go func() { fail(r.serve(&r.couriers[i], fd, rand.New(rand.NewPCG(seed, uint64(100+i))))) }()
	}
	return r, nil
}

func (r *router) route(packet []byte, sent time.Duration, random *rand.Rand) {
	if len(packet) < ipHeaderBytes+udpHeaderBytes || packet[protocolOffset] == unix.IPPROTO_ICMP {
		return // Such as "port unreachable", which a dead radio would not send.
	}
	from, to := &r.radios[binary.BigEndian.Uint16(packet[14:])], &r.radios[binary.BigEndian.Uint16(packet[18:])]
	from.mu.Lock()
	from.sent = append(from.sent, datagram{At: sent, Bytes: len(packet) - ipHeaderBytes - udpHeaderBytes})
	from.mu.Unlock()

	left, ok := from.pass(&from.uplink, sent, len(packet))
	if !ok || r.blocked(from, to) || random.Float64() < linkLoss || from.loses(random) || to.loses(random) {
		return
	}
	packet = slices.Clone(packet)
	finishChecksum(packet)
	// Two distant gateways pay only the longer delay, as their sum would pass what is promised.
	distance := time.Duration(max(from.delay.Load(), to.delay.Load()))
	arrives := left + distance + linkDelay + time.Duration(random.Int64N(int64(linkJitter)))
	r.couriers[int(binary.BigEndian.Uint16(packet[18:]))%len(r.couriers)].take(flight{from: from, to: to, packet: packet, due: arrives})
}

// serve reads one socket, and delivers a courier's packets through it, until that fails.
func (r *router) serve(c *courier, fd int, random *rand.Rand) error {
	buffer := make([]byte, 1<<16)
	route := func(packet []byte, sent time.Time) { r.route(packet, sent.Sub(r.clock.zero), random) }
	for {
		if err := r.cable.drain(fd, buffer, route); err != nil {
			return err
		}
		if r.carry(c, fd) {
			time.Sleep(courierStep)
		}
	}
}

// carry moves a load of the packets that are due, and reports whether that was all of them.
func (r *router) carry(c *courier, fd int) bool {
	for range courierLoad {
		f, ok := c.next(r.clock.now())
		if !ok {
			return true
		}
		if f.through {
			r.deliver(f, fd)
		} else if f.due, f.through = f.to.pass(&f.to.downlink, f.due, len(f.packet)); f.through {
			c.take(f)
		}
	}
	return false
}

func (r *router) deliver(f flight, fd int) {
	if r.blocked(f.from, f.to) {
		return
	}
	if r.clock.now()-f.due > round {
		r.late.Add(1)
	}
	if err := r.cable.send(fd, f.packet); err != nil {
		r.fail(fmt.Errorf("writing to the cable: %w", err))
	}
}

func (r *router) blocked(from, to *radio) bool {
	_, barred := from.barred.Load(to)
	apart := from.side.Load() != to.side.Load()
	if from.leaf.Load() || to.leaf.Load() {
		apart = from.offCarrier.Load() || to.offCarrier.Load()
	}
	return barred || r.blackout.Load() || from.mute.Load() || to.deaf.Load() || apart
}

// watchLateness returns the times when the router delivered datagrams late.
func (r *router) watchLateness(ctx context.Context) (behind []span) {
	const step = 250 * time.Millisecond
	for before := r.late.Load(); ctx.Err() == nil; {
		from := r.clock.now()
		time.Sleep(step)
		if late := r.late.Load(); late > before {
			behind, before = append(behind, span{from, r.clock.now()}), late
		}
	}
	return behind
}

// overflowed counts the datagrams that found a queue full.
func (r *router) overflowed() (total int) {
	for i := range r.radios {
		radio := &r.radios[i]
		radio.mu.Lock()
		total += radio.overflowed
		radio.mu.Unlock()
	}
	return total
}

// sentDuring returns, in order of time, what a slot sent.
func (r *router) sentDuring(slot int, s span) []datagram {
	radio := &r.radios[slot]
	radio.mu.Lock()
	defer radio.mu.Unlock()
	sent := slices.DeleteFunc(slices.Clone(radio.sent), func(d datagram) bool { return d.At < s.From || d.At > s.To })
	slices.SortFunc(sent, func(a, b datagram) int { return int(a.At - b.At) })
	return sent
}
