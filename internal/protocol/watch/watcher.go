package watch

import (
	"net/netip"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/safety"
	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

const (
	// sampleEvery is how often one member of each range is asked, since a range that dies whole sends no news.
	sampleEvery = base.AdjacentEvery
	// A popular or distant member is spared for so many times its spread and round trip, if the list does not grow overdue.
	sampleSpreads, sampleTrips = 12, 8
	// restPerMember lies between two passes over the members, which keeps a wide watch cheap.
	restPerMember = 2 * time.Microsecond
)

// Watcher serves the watches of this gateway's clients, all from one list of members.
type Watcher struct {
	*Parts
	clients []*client
	// covered is the union of their ranges.
	covered  idSet
	members  memberList
	searches searches

	// crowd is the longest spread that any member has lately asked for.
	crowd   base.Time
	limiter limiter
	// heardAt is when another gateway was last heard.
	heardAt base.Time
	// address is where the subscriptions were made from.
	address netip.AddrPort
	// cutOff: this gateway is deaf or not acknowledged, and asks nobody.
	cutOff bool
	// partitioned is what the clients were last told of that.
	partitioned bool
	// dueAt is when there is work, and passedAt when the members were last gone through.
	dueAt, passedAt, sampleAt base.Time
}

// NewWatcher returns a watcher with no watch open.
func NewWatcher(parts *Parts) Watcher {
	return Watcher{Parts: parts, heardAt: parts.Self.Now, passedAt: base.LongAgo}
}

func (w *Watcher) wake() { w.dueAt = min(w.dueAt, w.Self.Now) }

// Heard notes a datagram from another gateway.
func (w *Watcher) Heard() {
	w.heardAt = w.Self.Now
	if w.cutOff || w.address != w.Port.Address() {
		w.wake()
	}
}

// Stalled notes that the process has been deaf for a while.
func (w *Watcher) Stalled() {
	w.goStale(skipplus.WholeLine, ReasonStalled)
	w.cutOff = true
	w.wake()
}

// DueAt returns when Advance is next needed.
func (w *Watcher) DueAt() base.Time {
	if len(w.clients) == 0 {
		return base.Never
	}
	return max(w.dueAt, w.passedAt+min(base.Time(len(w.members))*restPerMember, w.Self.Round))
}

// Advance sends the questions and starts the searches that are due.
func (w *Watcher) Advance() {
	now := w.Self.Now
	if now < w.DueAt() {
		return
	}
	w.passedAt, w.dueAt = now, now+sampleEvery
	if reason := w.whyCutOff(); reason != "" {
		w.goStale(skipplus.WholeLine, reason)
		w.cutOff = true
		return
	}
	w.catchUp()
	if now >= w.sampleAt {
		w.sampleAt = now + max(sampleEvery, w.Pacer.Takes(renewalShare*len(w.covered)))
		w.prune()
		for _, r := range w.covered {
			w.sample(r)
		}
	}
	w.dueAt = min(w.sampleAt, w.listen())
	w.askAll()
	w.startSearches()
	var unsettled memberList
	for _, m := range w.members {
		if !m.settled() || m.question.Open() && now-m.question.FirstAt > sampleEvery+2*m.roundTrip {
			unsettled = append(unsettled, m)
		}
	}
	for _, c := range w.clients {
		w.vouch(c, unsettled)
	}
}

func (w *Watcher) whyCutOff() string {
	switch {
	case len(w.Table.Neighbors) == 0:
		return string(search.ReasonIsolated)
	case !w.Self.Joined:
		return string(search.ReasonNotJoined)
	case w.Self.Now >= w.deafAt():
		return ReasonDeaf
	}
	return ""
}

// deafAt allows for the time between the probes of an idle overlay, and for a fade.
// It is later than tenure's, since a wide watch takes minutes to fill again.
func (w *Watcher) deafAt() base.Time {
	return w.heardAt + base.AdjacentEvery + safety.LongestFade + 2*max(w.Pacer.RoundTrip(), w.Self.Round, w.Table.Quickest().EchoTakes())
}

// listen tests the link when it has been quiet for long, which it may be just because the adjacent neighbors are slow.
// It returns when to look again.
func (w *Watcher) listen() base.Time {
	if quietAt := w.heardAt + base.AdjacentEvery*5/4; w.Self.Now < quietAt {
		return quietAt
	}
	w.Detector.Probe(w.Table.Quickest())
	return w.deafAt()
}

// catchUp starts afresh after this gateway's own outage or move, and follows a change in how much of the fleet it reaches.
func (w *Watcher) catchUp() {
	moved := w.address != w.Port.Address()
	if moved && len(w.members) > 0 {
		w.goStale(skipplus.WholeLine, ReasonMoved)
	}
	if moved || w.cutOff {
		w.address, w.cutOff = w.Port.Address(), false
		w.relist(skipplus.WholeLine)
	}
	if w.Partitioned() != w.partitioned {
		w.partitioned = !w.partitioned
		w.goStale(skipplus.WholeLine, ReasonReach)
		if !w.partitioned {
			w.list(skipplus.WholeLine)
		}
	}
}

// sample asks the gateway in or beside a range that was asked longest ago, and so renews the subscriptions in turn.
// Any one that answers would have told of deaths beside it.
func (w *Watcher) sample(r skipplus.Range) {
	members, fresh := w.members.around(r, 1), sampleEvery/4
	if r.Contains(w.Self.ID) || len(w.members.within(r)) == 0 {
		fresh = sampleEvery * 3 / 2 // this gateway outlives whatever it is to see, or there is nobody to lose
	}
	var oldest *member
	for _, m := range members {
		rest := (sampleSpreads*m.spread + sampleTrips*m.roundTrip) / base.Time(len(members))
		if w.Self.Now-m.provedAt < min(max(fresh, rest), overdueAfter) {
			return
		}
		if m.run != 0 && !m.question.Open() && (oldest == nil || m.provedAt < oldest.provedAt) {
			oldest = m
		}
	}
	if oldest != nil {
		w.schedule(oldest, 0)
	}
}
