// Package reply gets reports to the origins that are owed them: directly while
// the budget lasts, and beyond that in bundles, which one origin passes to the rest.
package reply

import (
	"net/netip"
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/pacer"
	"fernmoor.example/fernmoor/internal/protocol/session"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// Loads, in budgets.
const (
	// Above directLoad of replies, further ones are bundled. That leaves room for the
	// bundles even while repair takes its half. A poll for heavyWeight or more may go on to heavyLoad.
	directLoad, heavyLoad = 0.45, 0.6
	// A reply is bundled too if it would wait behind longQueue of a round.
	longQueue = 0.1
)

const (
	heavyWeight = 8
	// plainBytes is about the size of a packet with a short Report.
	plainBytes = 110
	// maxOwn is how many reports may wait for this gateway's own searches.
	maxOwn = 1024
)

// Home is the searches of this gateway itself.
type Home interface {
	// Awaits reports whether a search with this nonce is under way here.
	Awaits(nonce uint64) bool
	OnReport(*wire.Report)
}

// Replier sends reports.
type Replier struct {
	self  *base.Self
	port  *session.Port
	pacer *pacer.Pacer
	home  Home

	// own are the reports for this gateway's searches. They wait for HandOver, so that no search is entered twice.
	own     []wire.Report
	bundles []*bundle
	// bundledAt is when the bundles last left.
	bundledAt base.Time
	// spent counts what all replies take of the budget.
	spent base.Rate
}

// New returns a replier that owes nothing.
func New(self *base.Self, port *session.Port, link *pacer.Pacer, home Home) Replier {
	return Replier{self: self, port: port, pacer: link, home: home}
}

// Asker is an origin that is owed a report.
type Asker struct {
	wire.Asker
	// lane keeps the copies of a query in different bundles, so that one loss cannot take both answers.
	lane uint8
	// weight is how many requests it stands for.
	weight uint16
	lossy  bool
	// again: an earlier try failed, perhaps on a path that drops long datagrams.
	again bool
	// passed: another gateway has bundled it already.
	passed bool
	// detour, if valid, is a second way to it.
	detour netip.AddrPort
}

// AskerOf returns the origin of a query that came here from lastHop. It shares the query's path.
func AskerOf(q *wire.Query, lastHop netip.AddrPort) Asker {
	a := Asker{Asker: wire.Asker{Origin: q.Origin, Nonce: q.Nonce, Hops: q.Hops, Path: q.Path}, lane: q.Copy % 2, weight: q.Weight, lossy: q.Lossy, again: q.Doubt}
	if q.Detour && lastHop != q.Origin {
		a.detour = lastHop
	}
	return a
}

// Twice returns the same origin, for a report that is worth sending twice.
func (a Asker) Twice() Asker {
	a.lossy = true
	return a
}

// Busy reports whether queries are waiting for budget. Nothing optional is sent then.
func (r *Replier) Busy() bool { return r.pacer.Waiting(pacer.Queries) > r.self.Budget/4 }

// Lossy reports whether queries and reports are to be sent twice. Under heavy loss no retry does as well,
// and a range would hardly ever finish. But if a slow link explains the loss, sending more makes it worse.
func (r *Replier) Lossy() bool { return r.pacer.Lossy() && !r.pacer.OnSlowLink() && !r.pacer.Narrow() }

func (r *Replier) waiting() int {
	return r.pacer.Waiting(pacer.Queries) + r.pacer.Waiting(pacer.Notices)
}

// Post queues a message, in two datagrams if asked to and there is room to spare. It reports false if the message was shed.
func (r *Replier) Post(lane pacer.Lane, to netip.AddrPort, m wire.Message, twice bool) bool {
	spare := twice && !r.pacer.Flooded() && !r.pacer.Narrow() && r.pacer.Room()+r.pacer.Budget()/4 > r.waiting()
	if !r.pacer.Post(lane, to, m) {
		return false
	}
	if spare {
		r.pacer.PostApart(lane, to, m)
	}
	return true
}

// Reply sends a report to an origin. A bundle costs it one more leg, so that is for when the budget is short.
func (r *Replier) Reply(m *wire.Report, to Asker) {
	if r.home.Awaits(to.Nonce) {
		if len(r.own) < maxOwn {
			r.own = append(r.own, clone(m.For(to.Asker)))
		}
		return
	}
	if to.detour.IsValid() && !r.Busy() {
		r.pacer.Post(pacer.Queries, to.detour, &wire.Bundle{Report: *m, Askers: []wire.Asker{to.Asker}, Final: true})
	}
	most := directLoad
	if to.weight >= heavyWeight {
		most = heavyLoad
	}
	queued := float64(r.waiting()-r.pacer.Room()) / r.pacer.Capacity()
	if strained := queued >= longQueue || r.pacer.Budgets(&r.spent) > most; !strained || !r.bundle(m, to) {
		r.sendDirectly(m, to)
	}
}

func (r *Replier) sendDirectly(m *wire.Report, to Asker) {
	addressed := m.For(to.Asker)
	lane := pacer.Queries
	if r.pacer.Slowed() && m.Fate == wire.Alive && m.Left.Kind == wire.BoundNone && m.Right.Kind == wire.BoundNone && len(m.Run) == 1 && r.pacer.Waiting(pacer.Notices) < base.MinBudget {
		lane = pacer.Notices // it ends a lookup, where a report for a range is one of many that must all get through
	}
	r.Post(lane, to.Origin, &addressed, to.lossy || r.Lossy())
	size := plainBytes + len(m.Profile) + 6*(len(m.Run)+len(m.Roster)+len(m.Silent)) + 2*len(m.Near)
	r.spent.Add(r.self.Now, max(1, float64(size)*base.DefaultBudget/base.DefaultRoundBytes))
}

func clone(m wire.Report) wire.Report {
	m.Run, m.Near, m.Silent = slices.Clone(m.Run), slices.Clone(m.Near), slices.Clone(m.Silent)
	m.Roster, m.Profile, m.Path = slices.Clone(m.Roster), slices.Clone(m.Profile), slices.Clone(m.Path)
	return m
}

// Owes reports whether reports wait for this gateway's own searches.
func (r *Replier) Owes() bool { return len(r.own) > 0 }

// HandOver gives them those reports.
func (r *Replier) HandOver() {
	own := r.own
	r.own = nil
	for i := range own {
		r.home.OnReport(&own[i])
	}
}

// Scramble sets all state to junk.
func (r *Replier) Scramble(s base.Scrambler) {
	junk := wire.Report{Nonce: s.Uint64(), Run: []wire.Pointer{s.Pointer()}}
	r.own, r.bundledAt, r.spent = append(r.own, junk), s.Time(), s.Rate()
	r.bundle(&junk, Asker{Asker: wire.Asker{Origin: s.Pointer().Address, Nonce: s.Uint64()}})
}
