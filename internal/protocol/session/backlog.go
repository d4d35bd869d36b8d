package session

import (
	"net/netip"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/safety"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// backlog keeps repeats out of a relay's queue. Tries and calls are repeated many times a second until they are answered.
// If that queue is why they are not, the repeats would keep it full for good.
// Only a spoke holds them back. A pair cannot carry the edges of a district in any case, and does better once their trials have failed.
type backlog struct {
	// waited is how long the relay kept the last repair that it brought.
	waited base.Time
	// A try, a Seek and a Sought last went through it at these times.
	triedAt, seekAt, soughtAt base.Time
}

// noteBacklog takes a relay's word of its queue, which is the same for all paths through it.
func (p *Port) noteBacklog(relay netip.AddrPort, waited base.Time) {
	for i := range p.paths {
		if w := &p.paths[i]; w.via == relay {
			w.backlog.waited = waited
		}
	}
}

// admits reports false for a repeat while the last of its kind, or the answer to that, is still in the queue.
func (b *backlog) admits(now base.Time, messages []byte) bool {
	if b.waited <= 0 {
		return true
	}
	last := b.lastOf(messages)
	if last == nil {
		return true
	}
	if (now - *last).Abs() < 2*min(b.waited, safety.LongestRoundTrip) {
		return false
	}
	*last = now
	return true
}

// lastOf returns nil for messages that would not be repeated.
func (b *backlog) lastOf(messages []byte) (last *base.Time) {
	onlyCalls := true
	for message := range new(wire.Decoder).All(messages) {
		switch m := message.(type) {
		case *wire.Sync:
			if m.Nonce == 0 || m.Echo != 0 {
				return nil
			}
			return &b.triedAt
		case *wire.Seek:
			last = &b.seekAt
		case *wire.Sought:
			last = &b.soughtAt
		default:
			onlyCalls = false
		}
	}
	if !onlyCalls {
		return nil
	}
	return last
}
