// Package inquiry asks another gateway how it is doing, and answers such questions.
//
// The asker has just found the gateway with a lookup, so the question goes
// straight to its address. Until it is answered or time is up it goes again, and through another gateway too.
package inquiry

import (
	"net/netip"
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/pacer"
	"fernmoor.example/fernmoor/internal/protocol/session"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

const (
	// MaxOpen is the most inquiries under way.
	MaxOpen = 64
	// tryGap is the time between tries. A reply to any of them will do, so it need not outlast a round trip.
	tryGap = 500 * time.Millisecond
)

// Hooks is the gateway as an inquiry needs it.
type Hooks interface {
	// Describe returns this gateway's own condition.
	Describe() wire.Condition
	// Detour sends a message through some neighbor.
	Detour(to netip.AddrPort, message wire.Message)
	// Inquired ends an inquiry. The condition is nil if none came in time.
	Inquired(tag uint64, condition *wire.Condition)
}

// Inquiries are those that this gateway has under way.
type Inquiries struct {
	self  *base.Self
	pacer *pacer.Pacer
	hooks Hooks
	open  []inquiry
}

type inquiry struct {
	request
	nonce uint32
	dueAt base.Time
}

// request is what the client asked, which is not protocol state.
type request struct {
	tag      uint64
	to       wire.Pointer
	deadline base.Time
}

// New returns a gateway's inquiries, with none under way.
func New(self *base.Self, pacer *pacer.Pacer, hooks Hooks) Inquiries {
	return Inquiries{self: self, pacer: pacer, hooks: hooks}
}

// Start begins an inquiry, and reports false if too many are under way.
func (q *Inquiries) Start(tag uint64, to wire.Pointer, timeout base.Time) bool {
	switch {
	case to.ID == q.self.ID:
		own := q.hooks.Describe()
		q.hooks.Inquired(tag, &own)
	case len(q.open) >= MaxOpen:
		return false
	default:
		q.open = append(q.open, inquiry{request: request{tag, to, q.self.Now + timeout}, nonce: q.self.Nonce()})
		q.try(&q.open[len(q.open)-1])
	}
	return true
}

func (q *Inquiries) try(i *inquiry) *wire.Inquiry {
	message := &wire.Inquiry{To: i.to.ID, Nonce: i.nonce}
	q.pacer.Post(pacer.Queries, i.to.Address, message)
	i.dueAt = q.self.Now + max(tryGap, q.self.Round)
	return message
}

// Advance sends the tries that are due, ends the inquiries that are out of time, and returns when it next has work.
func (q *Inquiries) Advance() base.Time {
	q.end(func(i inquiry) bool { return i.deadline <= q.self.Now }, nil)
	next := base.Never
	for n := range q.open {
		i := &q.open[n]
		if i.dueAt <= q.self.Now {
			q.hooks.Detour(i.to.Address, q.try(i))
		}
		next = min(next, i.dueAt, i.deadline)
	}
	return next
}

// EndAll ends every inquiry unanswered.
func (q *Inquiries) EndAll() { q.end(func(inquiry) bool { return true }, nil) }

func (q *Inquiries) end(chosen func(inquiry) bool, condition *wire.Condition) {
	q.open = slices.DeleteFunc(q.open, func(i inquiry) bool {
		if !chosen(i) {
			return false
		}
		q.hooks.Inquired(i.tag, condition)
		return true
	})
}

// OnInquiry answers, unless the question is for whoever had this address before.
func (q *Inquiries) OnInquiry(from *session.Sender, m *wire.Inquiry) {
	if m.To == q.self.ID {
		own := q.hooks.Describe()
		own.Nonce = m.Nonce
		q.pacer.Post(pacer.Queries, from.Address, &own)
	}
}

// OnCondition takes in a reply.
func (q *Inquiries) OnCondition(from *session.Sender, m *wire.Condition) {
	kept := *m // The decoder uses the message and its lists again.
	kept.Keys, kept.Troubles = slices.Clone(m.Keys), slices.Clone(m.Troubles)
	q.end(func(i inquiry) bool { return i.nonce == m.Nonce && i.to.ID == from.ID }, &kept)
}

// Audit pulls the timers back into their range.
func (q *Inquiries) Audit() {
	for n := range q.open {
		q.open[n].dueAt = min(q.open[n].dueAt, q.self.Now+max(tryGap, q.self.Round))
	}
}

// Scramble sets all but the clients' requests to junk.
func (q *Inquiries) Scramble(s base.Scrambler) {
	for n := range q.open {
		q.open[n].nonce, q.open[n].dueAt = s.Uint32(), s.Time()
	}
}
