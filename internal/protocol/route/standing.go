package route

import (
	"math"
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/pacer"
	"fernmoor.example/fernmoor/internal/protocol/reply"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

const (
	// StandsFor is how long a standing call is answered.
	StandsFor = 4 * time.Second
	// The word is repeated every leastBeat, or as often as beatDatagrams could be sent.
	leastBeat, beatDatagrams = 300 * time.Millisecond, 10
	// maxStanding is about as many as a gateway has neighbors. Any more are answered once.
	maxStanding = 48
	// From weakRoundTrip, an attempt has time for only a few calls in turn.
	weakRoundTrip = 400 * time.Millisecond
)

// standing are the calls that a gateway on a weak link answers again and again, on a beat and all in one bundle.
// Their senders then need not repeat them, so neither a crowd nor loss adds to its load.
type standing struct {
	calls []base.Checked[standingCall]
	// spokeAt is when they were last answered.
	spokeAt base.Time
}

type standingCall struct {
	call
	cameAt base.Time
	// far: its sender is a neighbor on a slow link.
	far bool
}

func (r *Router) beat() base.Time { return max(leastBeat, r.Pacer.Takes(beatDatagrams)) }

// weak reports whether calls are likely to be lost, or slow. On a shared channel, the repeats would take the others' room.
func (r *Router) weak() bool {
	return !r.Pacer.Shared() && (r.Pacer.Slowed() || r.Pacer.Lossy() || r.Pacer.RoundTrip() >= weakRoundTrip)
}

// letStand keeps a call that asks for that, in place of the last from its search, and reports whether there was one.
func (r *Router) letStand(q *wire.Query) (renewed bool) {
	t := &r.standing
	if !q.Standing || !r.weak() || q.Origin == q.To.Address {
		return false
	}
	if len(t.calls) == 0 {
		t.spokeAt = r.Self.Now
	}
	i := slices.IndexFunc(t.calls, func(c base.Checked[standingCall]) bool {
		return c.Get().origin == q.Origin && c.Get().ticket.Search == q.Ticket.Search
	})
	if i < 0 && len(t.calls) >= maxStanding {
		return false
	}
	if renewed = i >= 0; !renewed {
		i, t.calls = len(t.calls), append(t.calls, base.Checked[standingCall]{})
	}
	far := slices.ContainsFunc(r.Table.Neighbors, func(n *overlay.Neighbor) bool { return n.Address == q.Origin && n.Cost() > base.UsualCost })
	t.calls[i].Set(standingCall{callOf(q), r.Self.Now, far})
	return renewed
}

// collected reports whether a range's call stands.
func (t *standing) collected() bool {
	return slices.ContainsFunc(t.calls, func(c base.Checked[standingCall]) bool { return c.Get().purpose == wire.Call })
}

// WokeLate drops the standing calls. The clock may have jumped, and would then date their words too late.
func (r *Router) WokeLate() { r.standing.calls = nil }

// beatDueAt skips a beat while the last may still be waiting for the link.
func (r *Router) beatDueAt() base.Time {
	if len(r.standing.calls) == 0 {
		return base.Never
	}
	spokeAt := min(r.standing.spokeAt, r.Self.Now)
	if r.Pacer.Waiting(pacer.Notices) > 1 {
		return min(spokeAt+2*r.beat(), max(spokeAt+r.beat(), r.Self.Now+r.Self.Round/2))
	}
	return spokeAt + r.beat()
}

// repeatWord answers the standing calls if that is due. Each stamp grows by the time for which its call has stood,
// up to the last datagram that came. A gateway that has gone deaf is of no use at its address, and must not be found.
func (r *Router) repeatWord() {
	t, now := &r.standing, r.Self.Now
	if t.spokeAt = min(t.spokeAt, now); now < r.beatDueAt() {
		return
	}
	t.spokeAt = now
	t.calls = slices.DeleteFunc(t.calls, func(c base.Checked[standingCall]) bool {
		kept := c.Get()
		return !c.Held() || kept.cameAt > now || kept.cameAt+StandsFor < now || !r.MaySpeakAt(kept.to.Address)
	})
	for _, i := range r.Self.Random.Perm(len(t.calls)) { // so that the courier changes
		c := t.calls[i].Get()
		q := c.query()
		q.Hops = 1
		q.Ticket.Stamp += uint32(base.Surely(max(r.Pacer.ReceivedAt()-c.cameAt, 0)) / time.Microsecond)
		m := r.word(q)
		m.Repeated, m.Due = true, wire.SpanOf(r.beat())
		if c.purpose == wire.Call {
			m.Collectors = r.crowd()
		}
		if !r.Pacer.Slowed() {
			r.Replier.Reply(m, reply.AskerOf(q))
			continue
		}
		if c.far {
			q.Weight = math.MaxUint8 // it makes a poor courier
		}
		r.Replier.Gather(m, reply.AskerOf(q))
	}
	r.Replier.SendBundles()
}
