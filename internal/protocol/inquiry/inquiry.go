// Package inquiry asks another gateway how it is doing, and answers such questions.
//
// The asker has just found the gateway with a lookup, so the question goes
// straight to its address. Until it is answered or time is up it goes again, and through another gateway too.
// It may also ask for the conditions of a page of gateways, which the other's driver collects.
package inquiry

import (
	"cmp"
	"net/netip"
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/hostid"
	"fernmoor.example/fernmoor/internal/protocol/pacer"
	"fernmoor.example/fernmoor/internal/protocol/session"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

const (
	// MaxOpen is the most inquiries under way.
	MaxOpen = 64
	// tryGap is the time between tries. A reply to any of them will do, so it need not outlast a round trip.
	// A page takes a second or two to collect.
	tryGap, pageTryGap = 500 * time.Millisecond, 2500 * time.Millisecond
)

// Hooks is the gateway as an inquiry needs it.
type Hooks interface {
	// Describe returns this gateway's own condition.
	Describe() wire.Condition
	// DescribeLeaf returns that of a leaf, if this gateway is a host that has it.
	DescribeLeaf(skipplus.ID) (wire.Condition, bool)
	// HostsOf returns a leaf's other hosts, the likeliest to have it first.
	HostsOf(leaf skipplus.ID) []wire.Pointer
	// Store has the retirements saved, and sums up those of a range that already are.
	Store(ids skipplus.Range) wire.Copy
	// Recall returns what this gateway remembers of an id, and of those of a range that were lost with it.
	Recall(id skipplus.ID, with skipplus.Range) wire.Recollection
	// Detour sends a message through some neighbor.
	Detour(to netip.AddrPort, message wire.Message)
	// Commissioned passes on a request for a page. It may be a repeat.
	Commissioned(Commission)
	// Inquired ends an inquiry. The condition is nil if none came in time.
	Inquired(tag uint64, began base.Time, condition *wire.Condition)
}

// Commission is a gateway's request for the findings on the first page of a range.
type Commission struct {
	From  wire.Pointer
	Nonce uint32
	Range skipplus.Range
}

// Subject is what an inquiry asks about a range, as in [wire.Inquiry]. Its zero value asks only for a condition.
type Subject struct {
	Collect, Store bool
	Range          skipplus.Range
	// Leaf: the gateway is one, and its hosts answer for it.
	Leaf bool
	// Recall asks whichever other gateway is at the address for its recollection of About.
	Recall bool
	About  skipplus.ID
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
	tag             uint64
	to              wire.Pointer
	about           Subject
	began, deadline base.Time
}

// New returns a gateway's inquiries, with none under way.
func New(self *base.Self, pacer *pacer.Pacer, hooks Hooks) Inquiries {
	return Inquiries{self: self, pacer: pacer, hooks: hooks}
}

// Start begins an inquiry, and reports false if too many are under way.
func (q *Inquiries) Start(tag uint64, to wire.Pointer, about Subject, timeout base.Time) bool {
	switch kept, hosted := q.hooks.DescribeLeaf(to.ID); {
	case about.Leaf && hosted:
		kept.Boot = kept.LeafBoot
		q.hooks.Inquired(tag, q.self.Now, &kept)
	case to.ID == q.self.ID && !about.Collect && !about.Recall:
		own := q.hooks.Describe()
		q.hooks.Inquired(tag, q.self.Now, &own)
	case len(q.open) >= MaxOpen:
		return false
	default:
		q.open = append(q.open, inquiry{request: request{tag, to, about, q.self.Now, q.self.Now + timeout}, nonce: q.self.Nonce()})
		q.try(&q.open[len(q.open)-1], false)
	}
	return true
}

func (q *Inquiries) try(i *inquiry, again bool) {
	message := &wire.Inquiry{To: i.to.ID, Nonce: i.nonce, Collect: i.about.Collect, Store: i.about.Store, Range: i.about.Range}
	message.Recall, message.About = i.about.Recall, i.about.About
	i.dueAt = q.nextTry(i)
	if i.about.Leaf {
		for n, host := range q.hooks.HostsOf(i.to.ID) {
			if n == 0 || again {
				q.pacer.Post(pacer.Queries, host.Address, message)
			}
		}
		return
	}
	if i.to.ID == q.self.ID && !i.about.Recall {
		q.OnInquiry(&session.Sender{Pointer: i.to}, message)
		return
	}
	if q.pacer.Post(pacer.Queries, i.to.Address, message); again {
		q.hooks.Detour(i.to.Address, message)
	}
}

func (q *Inquiries) nextTry(i *inquiry) base.Time {
	if i.about.Collect {
		return q.self.Now + pageTryGap
	}
	return q.self.Now + max(tryGap, q.self.Round)
}

// Advance sends the tries that are due, ends the inquiries that are out of time, and returns when it next has work.
func (q *Inquiries) Advance() base.Time {
	q.end(func(i inquiry) bool { return i.deadline <= q.self.Now }, nil)
	next := base.Never
	for n := range q.open {
		i := &q.open[n]
		if i.dueAt <= q.self.Now {
			q.try(i, true)
		}
		next = min(next, i.dueAt, i.deadline)
	}
	return next
}

// EndAll ends every inquiry unanswered.
func (q *Inquiries) EndAll() { q.end(func(inquiry) bool { return true }, nil) }

// Cancel forgets the inquiries with the chosen tags.
func (q *Inquiries) Cancel(chosen func(tag uint64) bool) {
	q.open = slices.DeleteFunc(q.open, func(i inquiry) bool { return chosen(i.tag) })
}

func (q *Inquiries) end(chosen func(inquiry) bool, condition *wire.Condition) {
	q.open = slices.DeleteFunc(q.open, func(i inquiry) bool {
		if !chosen(i) {
			return false
		}
		q.hooks.Inquired(i.tag, i.began, condition)
		return true
	})
}

// OnInquiry answers, unless the question is for whoever had this address before.
func (q *Inquiries) OnInquiry(from *session.Sender, m *wire.Inquiry) {
	switch {
	case m.Recall:
		q.pacer.Post(pacer.Queries, from.Address, &wire.Condition{Nonce: m.Nonce, Recollection: q.hooks.Recall(m.About, m.Range)})
	case m.To != q.self.ID:
		if kept, hosted := q.hooks.DescribeLeaf(m.To); hosted {
			kept.Nonce = m.Nonce
			q.pacer.Post(pacer.Queries, from.Address, &kept)
		}
	case m.Collect:
		q.hooks.Commissioned(Commission{from.Pointer, m.Nonce, m.Range})
	default:
		own := q.hooks.Describe()
		own.Nonce = m.Nonce
		if m.Store {
			own.Retirements = q.hooks.Store(m.Range)
		}
		q.pacer.Post(pacer.Queries, from.Address, &own)
	}
}

// Fulfill answers a commission.
func (q *Inquiries) Fulfill(c Commission, findings wire.Findings) {
	reply := &wire.Condition{Nonce: c.Nonce, Findings: findings}
	if c.From.ID == q.self.ID {
		q.OnCondition(&session.Sender{Pointer: c.From}, reply)
	} else {
		q.pacer.Post(pacer.Queries, c.From.Address, reply)
	}
}

// OnCondition takes in a reply.
func (q *Inquiries) OnCondition(from *session.Sender, m *wire.Condition) {
	kept := m.Detach()
	kept.Boot, kept.Recollection.By = cmp.Or(kept.LeafBoot, from.Boot), from.ID
	q.end(func(i inquiry) bool {
		forLeaf := i.about.Leaf && hostid.Serves(from.ID, i.to.ID)
		return i.nonce == kept.Nonce && (i.to.ID == from.ID || forLeaf || i.about.Recall)
	}, kept)
}

// Audit pulls the timers back into their range.
func (q *Inquiries) Audit() {
	for n := range q.open {
		q.open[n].dueAt = min(q.open[n].dueAt, q.nextTry(&q.open[n]))
	}
}
