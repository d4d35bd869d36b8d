package watch

import (
	"math/bits"
	"net/netip"
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/pacer"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

const (
	// A list has up to maxCallees. A gateway offers to call as many as it can in rollTakes, but at least minCallees.
	minCallees, maxCallees = 8, 64
	rollTakes              = 3 * time.Second
	// Each callee gets callTries. Whoever has not answered after longestRoll is left to the watcher.
	callTries   = 3
	longestRoll = 2 * rollTakes
	// The answers serve every watcher who asks within sharedFor of their calls' start.
	sharedFor = 4 * time.Second
	// Up to maxRolls lists are remembered for keptFor after their last use. Up to maxAskers wait for one.
	maxRolls, maxAskers = 32, 256
	keptFor             = time.Minute
)

// Caller makes roll calls for the watchers on other gateways. It judges nothing, and only says what each callee has answered.
type Caller struct {
	*Parts
	// subscribed returns how long this gateway's own subscription to another is to last, in seconds, or zero if it has none.
	subscribed func(wire.Pointer) uint16
	rolls      []roll
	limiter    limiter
}

// roll is a list of callees, and the latest round of calls to them. That is under way while anybody waits for it.
type roll struct {
	key             uint64
	callees         []callee
	askers          []asker
	beganAt, usedAt base.Time
}

type callee struct {
	wire.Pointer
	question  base.Challenge
	roundTrip base.Time
	// run spares it from sending its profile again. digest is zero until it has answered in this round.
	run, digest uint32
}

type asker struct {
	from       netip.AddrPort
	nonce, sum uint32
	askedAt    base.Time
}

// NewCaller returns the caller that works beside a gateway's watcher.
func NewCaller(watcher *Watcher) Caller {
	return Caller{Parts: watcher.Parts, subscribed: watcher.subscribed}
}

// capacity is how many a gateway can call in rollTakes, as a power of two.
func capacity(p *pacer.Pacer) (exponent uint8) {
	return uint8(bits.Len(uint(max(rollTakes/max(p.Takes(callShare), 1), minCallees))) - 1)
}

// OnRollCall answers a watcher from a round that has just ended, or else has it wait for one.
func (c *Caller) OnRollCall(from netip.AddrPort, m *wire.RollCall) {
	now, r := c.Self.Now, c.rollFor(m)
	waiting := asker{from, m.Nonce, m.Sum, now}
	switch {
	case r == nil && len(m.Callees) == 0:
		c.Pacer.Post(pacer.Queries, from, &wire.Roll{Nonce: m.Nonce, Outcome: wire.RollUnknown})
		return
	case r == nil, len(r.askers) >= maxAskers, len(r.askers) > 0 && now >= r.beganAt+longestRoll:
	case len(r.askers) > 0:
		if !slices.ContainsFunc(r.askers, func(a asker) bool { return a.from == from && a.nonce == m.Nonce }) {
			r.askers = append(r.askers, waiting)
		}
		return
	case r.beganAt <= now && now < r.beganAt+sharedFor:
		c.answer(r, waiting)
		return
	case c.Pacer.Takes(callShare*c.backlog()) < rollTakes:
		r.beganAt, r.askers = now, append(r.askers, waiting)
		for i := range r.callees {
			r.callees[i].question, r.callees[i].digest = base.Challenge{}, 0
		}
		return
	}
	c.Pacer.Post(pacer.Queries, from, &wire.Roll{Nonce: m.Nonce, Outcome: wire.RollDeclined})
}

// rollFor returns the list that a question names, or nil if it is neither known nor can be kept.
func (c *Caller) rollFor(m *wire.RollCall) *roll {
	i := slices.IndexFunc(c.rolls, func(r roll) bool { return r.key == m.Key })
	if i < 0 {
		if len(m.Callees) == 0 || len(m.Callees) > maxCallees || len(c.rolls) >= maxRolls || keyOf(m.Callees) != m.Key {
			return nil
		}
		r := roll{key: m.Key, beganAt: base.LongAgo, callees: make([]callee, len(m.Callees))}
		for i, gateway := range m.Callees {
			r.callees[i].Pointer = gateway
		}
		i, c.rolls = len(c.rolls), append(c.rolls, r)
	}
	c.rolls[i].usedAt = c.Self.Now
	return &c.rolls[i]
}

// backlog is how many callees wait for their first try.
func (c *Caller) backlog() (count int) {
	for _, r := range c.rolls {
		for i := 0; i < len(r.callees) && len(r.askers) > 0; i++ {
			if !r.callees[i].question.Open() {
				count++
			}
		}
	}
	return count
}

// OnUpdate takes in the answer of a callee. A late one still serves the watchers who ask next.
func (c *Caller) OnUpdate(update *wire.Update) {
	for _, r := range c.rolls {
		for i := range r.callees {
			callee := &r.callees[i]
			if callee.ID != update.From || !callee.question.Matches(update.Nonce) || update.Run == 0 {
				continue
			}
			if took := c.Self.Now - callee.question.FirstAt; update.Nonce&base.TryMask == 0 && pacer.Plausible(took) {
				callee.roundTrip = took
			}
			callee.run, callee.digest = update.Run, digestOf(callee.Pointer, update.Boot, hashOf(&update.Surroundings))
		}
	}
}

// Advance sends the tries that are due, ends the rounds that are over, and returns when it is next needed.
func (c *Caller) Advance() base.Time {
	now, next := c.Self.Now, base.Never
	for i := range c.rolls {
		r := &c.rolls[i]
		if len(r.askers) == 0 {
			continue
		}
		dueAt := base.Never
		for j := range r.callees {
			dueAt = min(dueAt, c.call(&r.callees[j]))
		}
		if endAt := r.beganAt + longestRoll; dueAt != base.Never && r.beganAt <= now && now < endAt {
			next = min(next, dueAt, endAt)
			continue
		}
		for _, waiting := range r.askers {
			c.answer(r, waiting)
		}
		r.askers = nil
	}
	return next
}

// call sends a callee its next try if that is due. It returns when to look again, or never if its part in the round is over.
func (c *Caller) call(callee *callee) base.Time {
	now, question := c.Self.Now, &callee.question
	if callee.digest != 0 {
		return base.Never
	}
	gap := max(c.Pacer.Timeout(callee.roundTrip), c.Self.Round)
	switch {
	case question.Open() && now < question.LastAt+gap:
		return question.LastAt + gap
	case question.Tries >= callTries:
		return base.Never
	case now < c.limiter.opensAt:
		return c.limiter.opensAt
	}
	// A gateway has one subscription for each address, which this question replaces.
	c.limiter.postWithin(callShare, c.Parts, callee.Address,
		&wire.Subscribe{Nonce: c.Self.Try(question), At: callee.Address, Seconds: c.subscribed(callee.Pointer), Run: callee.run})
	return now + gap
}

func (c *Caller) answer(r *roll, to asker) {
	m := wire.Roll{Nonce: to.nonce, Outcome: wire.RollDiffers, Age: wire.SpanOf(max(to.askedAt-r.beganAt, 0)), Digests: make([]uint32, len(r.callees))}
	for i, callee := range r.callees {
		m.Digests[i] = callee.digest
	}
	if sumOf(m.Digests) == to.sum {
		m.Outcome, m.Digests = wire.RollAgrees, nil
	}
	c.Pacer.Post(pacer.Queries, to.from, &m)
}

// Audit forgets the lists that are no longer asked for, and those that are not what their keys say.
func (c *Caller) Audit() {
	now := c.Self.Now
	c.rolls = slices.DeleteFunc(c.rolls, func(r roll) bool {
		gateways := make([]wire.Pointer, len(r.callees))
		for i, callee := range r.callees {
			gateways[i] = callee.Pointer
		}
		return r.usedAt > now || r.usedAt < now-keptFor || keyOf(gateways) != r.key
	})
	c.limiter.opensAt = min(c.limiter.opensAt, now+base.Soon)
}

// subscribed returns the life of the subscription to a gateway, or zero if it is not watched.
func (w *Watcher) subscribed(gateway wire.Pointer) uint16 {
	if w.members.find(gateway.ID) == nil {
		return 0
	}
	return w.life()
}
