package leafwatch

import (
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/leaflist"
	"fernmoor.example/fernmoor/internal/protocol/leafsearch"
	"fernmoor.example/fernmoor/internal/protocol/pacer"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/watch"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

const (
	// passEvery is the least time between two passes over the leaves, and restEvery the most.
	passEvery, restEvery = 50 * time.Millisecond, time.Second
	// overdueAfter is how long a list may be in doubt and still count as synced.
	overdueAfter = 12 * time.Second
)

// The reasons for Stale.
const (
	ReasonSure = "the hosts have become sure of the leaves that are down, or unsure"
	ReasonHost = "the hosts have yet to say which leaves run"
)

// Parts are the layers below.
type Parts struct {
	Self     *base.Self
	Pacer    *pacer.Pacer
	List     *leaflist.List
	Searches *leafsearch.Searches
	// Send queues a message for a host, which may be this very gateway.
	Send func(to wire.Pointer, message wire.Message) bool
	// InTouch reports whether this gateway has joined and hears others.
	InTouch func() bool
	// Members is the watcher of those.
	Members *watch.Watcher
	// Ran takes in that a leaf was heard at a time, which ends an earlier retirement.
	Ran func(id skipplus.ID, heardAt base.Time)
}

// Follower follows the leaves of all watches.
type Follower struct {
	Parts
	clients *Clients
	leaves  leaves
	feeds   feeds
	// dueAt is when there is work, and passedAt when there last was.
	dueAt, passedAt base.Time
	// outAt is when this gateway was last out of touch, and vouchedAt when its list was last known to be whole.
	outAt, vouchedAt base.Time
}

// Init starts to follow the leaves for some clients. Those that are synced stay so, unless that takes long.
func (f *Follower) Init(parts Parts, clients *Clients) {
	*f = Follower{Parts: parts, clients: clients, passedAt: base.LongAgo, outAt: base.LongAgo, vouchedAt: base.LongAgo}
	clients.follower = f
	f.noteClients()
}

// noteClients follows a change in what is watched. It takes nil for a fleet that has no host.
func (f *Follower) noteClients() {
	if f != nil {
		f.leaves.recount = true
		f.wake()
	}
}

// DoubtLease has the clients that go by leases lack a leaf, until it has run after a time.
func (f *Follower) DoubtLease(id skipplus.ID, heardBy base.Time) {
	if l := f.leaves.find(id); l != nil && l.up {
		l.leaseCountsAt, l.callAt = max(heardBy, l.ranAt)+time.Millisecond, f.Self.Now
		l.neededAt = max(l.neededAt, l.leaseCountsAt)
		f.wake()
	}
}

func (f *Follower) wake() { f.dueAt = min(f.dueAt, f.Self.Now) }

// DueAt returns when Advance is next needed.
func (f *Follower) DueAt() base.Time {
	switch {
	case len(f.clients.all) == 0 && !f.leaves.recount:
		return base.Never
	case f.passedAt > f.Self.Now: // junk
		return f.Self.Now
	}
	return min(max(f.dueAt, f.passedAt+passEvery), f.passedAt+restEvery)
}

// Advance follows the hosts, starts the checks that are due, and tells the clients how whole their lists are.
func (f *Follower) Advance() {
	now := f.Self.Now
	if now < f.DueAt() {
		return
	}
	f.passedAt, f.dueAt = now, now+restEvery
	f.outAt, f.vouchedAt = min(f.outAt, now), min(f.vouchedAt, now)
	if !f.InTouch() {
		f.outAt = now
	}
	f.followList()
	followed := f.followHosts()
	if f.listIsWhole() {
		f.vouchedAt = now
	}
	if followed && f.outAt < now {
		f.startChecks()
	}
	f.vouch(followed)
}

// listIsWhole is as for a request: the list is current, or a host has the same, or there is no host to ask.
func (f *Follower) listIsWhole() bool {
	if f.List.Current() || f.feeds.confirm(f.List.Saved().Sum()) {
		return true
	}
	return f.List.Whole() && !f.List.Fetching() && f.feeds.allSilent(f.List.Hosts())
}

// vouch works out what each client is to be told of its list.
func (f *Follower) vouch(followed bool) {
	now, seen := f.Self.Now, f.survey()
	listLate := now-max(f.vouchedAt, f.leaves.openedAt) >= overdueAfter+renewEvery
	for _, c := range f.clients.all {
		// A leaf with a slow lease can be silent for minutes. The mark says that it may run, and holds up no other.
		lapsing, slow := seen.lacks(now, c)
		c.whole = followed && f.vouchedAt == now && !c.has(seen.doubted) && !lapsing
		c.marked, c.doubt = c.has(seen.marked) || len(slow) > 0, ""
		if !c.takesLeases && !lapsing {
			c.unheard = slow
		}
		if listLate || c.has(seen.overdue) {
			c.doubt = ReasonHost
		}
		c.review(f)
	}
}

// Stalled has the hosts asked for what this gateway may have missed, before any watch is synced again.
func (f *Follower) Stalled() {
	f.outAt = f.Self.Now
	f.feeds.forgetAnswers()
	for _, c := range f.clients.all {
		c.whole = false
	}
	f.wake()
}
