// Package link models a gateway's radio link: a drop-tail queue in front of a
// rate limit, then delay, jitter and loss. It is pure: time and randomness are
// passed in, so the simulator and the real transport's fault hooks share it.
//
// A datagram pays the links of both ends: the sender's Out, then the receiver's In.
package link

import (
	"cmp"
	"errors"
	"math/rand/v2"
	"net/netip"
	"time"
)

// MaxQueueDelay is the longest that a datagram waits for its turn, unless the profile says otherwise. One that would wait longer is dropped.
const MaxQueueDelay = 200 * time.Millisecond

const maxDelayMs = 60_000

// Profile describes one end's link, one way. The zero value is a perfect link.
type Profile struct {
	DelayMs float64 `json:"delay_ms"`
	// JitterMs is the most that is added, uniformly at random, to the delay.
	JitterMs float64 `json:"jitter_ms"`
	// Loss is the share of datagrams lost, from 0 to 1.
	Loss float64 `json:"loss"`
	// KbitS caps each direction, headers included. Zero means no cap.
	KbitS float64 `json:"kbit_s"`
	// QueueMs is how long a datagram may wait for that rate. Zero means MaxQueueDelay.
	QueueMs float64 `json:"queue_ms,omitempty"`
	// MTU is the largest packet that passes, headers included. Larger ones vanish, as where ICMP is filtered. Zero means any.
	MTU int `json:"mtu,omitempty"`
}

// Validate reports the first value that is out of range.
func (p Profile) Validate() error {
	switch {
	case !within(p.DelayMs, maxDelayMs):
		return errors.New("delay_ms must be from 0 to 60000")
	case !within(p.JitterMs, maxDelayMs):
		return errors.New("jitter_ms must be from 0 to 60000")
	case !within(p.Loss, 1):
		return errors.New("loss must be from 0 to 1")
	case p.KbitS != 0 && !(p.KbitS >= 1):
		return errors.New("kbit_s must be at least 1, or 0 for no cap")
	case !within(p.QueueMs, maxDelayMs):
		return errors.New("queue_ms must be from 0 to 60000")
	case p.MTU < 0:
		return errors.New("mtu must be a size in bytes, or 0 for no limit")
	}
	return nil
}

func within(value, most float64) bool { return value >= 0 && value <= most }

// Degraded returns the profile with extra's delay, jitter and loss added, the lower rate and MTU, and the deeper queue.
func (p Profile) Degraded(extra Profile) Profile {
	p.DelayMs += extra.DelayMs
	p.JitterMs += extra.JitterMs
	p.Loss = min(1, p.Loss+extra.Loss)
	p.QueueMs = max(p.QueueMs, extra.QueueMs)
	if extra.KbitS > 0 {
		p.KbitS = min(cmp.Or(p.KbitS, extra.KbitS), extra.KbitS)
	}
	if extra.MTU > 0 {
		p.MTU = min(cmp.Or(p.MTU, extra.MTU), extra.MTU)
	}
	return p
}

// PacketBytes returns the size of a datagram to or from peer with its IP and UDP headers.
func PacketBytes(peer netip.AddrPort, payloadBytes int) int {
	const udpHeader, ipv4Header, ipv6Header = 8, 20, 40
	if peer.Addr().Is4() {
		return payloadBytes + udpHeader + ipv4Header
	}
	return payloadBytes + udpHeader + ipv6Header
}

// Queues holds when each direction will have sent all that it has queued.
type Queues struct{ outFreeAt, inFreeAt time.Duration }

// Link is one gateway's link. Profile may be changed at any time.
type Link struct {
	Profile Profile
	// Shared, if set, replaces the link's own queues. Links with the same ones divide
	// one rate, first come first served, and all their calls must come in time order.
	Shared *Queues
	own    Queues
}

func (l *Link) queues() *Queues { return cmp.Or(l.Shared, &l.own) }

// Out passes a packet that the gateway sends at now. It returns when the packet
// leaves the link, or false if it is lost. Calls must come in time order.
func (l *Link) Out(now time.Duration, packetBytes int, random *rand.Rand) (at time.Duration, ok bool) {
	return l.pass(&l.queues().outFreeAt, now, packetBytes, random)
}

// In is like Out, for a packet that reaches the link from the network at now.
func (l *Link) In(now time.Duration, packetBytes int, random *rand.Rand) (at time.Duration, ok bool) {
	return l.pass(&l.queues().inFreeAt, now, packetBytes, random)
}

func (l *Link) pass(freeAt *time.Duration, now time.Duration, packetBytes int, random *rand.Rand) (time.Duration, bool) {
	p := &l.Profile
	if p.MTU > 0 && packetBytes > p.MTU {
		return 0, false
	}
	sentAt := now
	if p.KbitS > 0 {
		if *freeAt-now > cmp.Or(milliseconds(p.QueueMs), MaxQueueDelay) {
			return 0, false
		}
		// One kbit/s is one bit a millisecond.
		sentAt = max(now, *freeAt) + milliseconds(float64(8*packetBytes)/p.KbitS)
		*freeAt = sentAt
	}
	// A lost packet has still used its air time.
	if p.Loss > 0 && random.Float64() < p.Loss {
		return 0, false
	}
	at := sentAt + milliseconds(p.DelayMs)
	if p.JitterMs > 0 {
		at += milliseconds(p.JitterMs * random.Float64())
	}
	return at, true
}

func milliseconds(ms float64) time.Duration { return time.Duration(ms * float64(time.Millisecond)) }
