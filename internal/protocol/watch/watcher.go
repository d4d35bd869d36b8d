package watch

import (
	"net/netip"
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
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
	// covered is the union of their ranges, and pieces the same in the order of their roll calls.
	covered idSet
	pieces  []piece
	members memberList
	// outdated has the members that are yet to be asked for a new profile.
	outdated map[skipplus.ID]bool
	// returns has those members that have come back from an outage in their run.
	returns     map[skipplus.ID]counted
	marks       map[skipplus.ID]wire.AddressMarks
	searches    searches
	delegations delegations
	doubts      doubts
	// restarts are the recent ones, for word of a silence that comes later.
	restarts map[skipplus.ID]restart
	// turn is where the pages that have no caller are next called from.
	turn skipplus.ID

	// crowd is the longest spread that any member has lately asked for.
	crowd   base.Time
	limiter limiter
	// detours are the tries that others pass on, and copies those that are sent twice.
	detours, copies fieldPace
	// resumeAt is the member of each rank that is next to be asked.
	resumeAt [ranks]skipplus.ID
	// line has those that are asked before the next pass.
	line []skipplus.ID
	link ownLink
	// address is where the subscriptions were made from.
	address netip.AddrPort
	// cutOff: this gateway is deaf or not acknowledged, and asks nobody.
	cutOff bool
	// partitioned is what the clients were last told of that.
	partitioned bool
	hearsay     hearsay
	// dueAt is when there is work, and passedAt when the members were last gone through.
	dueAt, passedAt, sampleAt base.Time
	// soundAt is when the list may next be sounded.
	soundAt base.Time
}

// NewWatcher returns a watcher with no watch open.
func NewWatcher(parts *Parts) Watcher {
	return Watcher{Parts: parts, link: ownLink{parts, parts.Self.Now, base.LongAgo, base.LongAgo, base.LongAgo}, passedAt: base.LongAgo}
}

func (w *Watcher) wake() { w.dueAt = min(w.dueAt, w.Self.Now) }

// Heard notes a datagram.
func (w *Watcher) Heard(from skipplus.ID) {
	if len(w.clients) == 0 || !w.link.carries(from) {
		return
	}
	awaited := w.link.heardAt < w.link.testedAt
	w.link.heardAt = w.Self.Now
	if awaited || w.cutOff || w.address != w.Port.Address() {
		w.wake()
	} else if len(w.clients) > 0 && w.Detector.Doubting() {
		w.dueAt = min(w.dueAt, w.link.muteAt())
	}
}

// JustWoke reports whether what is read now may have lain in the socket during a stall.
func JustWoke(w *Watcher) bool {
	return w.link.wokeAt <= w.Self.Now && w.Self.Now < w.link.wokeAt+base.Soon
}

// Stalled notes that the process has been deaf for a while.
func (w *Watcher) Stalled() {
	w.goStale(skipplus.WholeLine, ReasonStalled)
	w.cutOff, w.link.wokeAt = true, w.Self.Now
	w.wake()
}

// DueAt returns when Advance is next needed.
func (w *Watcher) DueAt() base.Time {
	if len(w.clients) == 0 {
		return base.Never
	}
	return min(w.passAt(), w.lineDueAt())
}

// passAt is when the members are next gone through.
func (w *Watcher) passAt() base.Time { return max(w.dueAt, w.passedAt+w.rest()) }

func (w *Watcher) rest() base.Time { return min(base.Time(len(w.members))*restPerMember, w.Self.Round) }

// Advance sends the questions and starts the searches that are due.
func (w *Watcher) Advance() {
	now := w.Self.Now
	if now < w.DueAt() {
		return
	}
	if now < w.passAt() {
		w.askLine()
		return
	}
	w.line = nil
	w.passedAt, w.dueAt = now, now+sampleEvery
	if reason := w.link.whyCutOff(); reason != "" {
		w.loseSight(skipplus.WholeLine, reason)
		w.cutOff = true
		return
	}
	w.catchUp()
	if now >= w.sampleAt {
		w.sampleAt = now + samplePeriod(w.Parts, w.covered)
		w.prune()
		rollCall{w}.plan()
		for _, r := range w.covered {
			w.sample(r)
		}
	}
	w.dueAt = min(w.sampleAt, w.link.listen(), w.link.muteAt())
	lapsed := rollCall{w}.advance()
	w.askAll()
	restless := w.reviewQuestions()
	if w.link.bearsOut(restless) && w.startSearches(restless) {
		restless = w.members.filter((*member).restless) // a search may have been answered at once
	}
	unsettled := slices.DeleteFunc(restless, func(m *member) bool {
		return m.settled() && now-m.question.FirstAt <= sampleEvery+2*m.roundTrip
	})
	for _, r := range w.covered {
		if at := w.members.lapsesAt(r, now, samplePeriod(w.Parts, w.covered)); at <= now {
			lapsed.add(r)
		} else {
			w.dueAt = min(w.dueAt, at)
		}
	}
	w.doubts = w.doubts.follow(w.members.spaceOf(unsettled).with(w.searches.unlisted()), now)
	for _, c := range w.clients {
		if c.synced && slices.ContainsFunc(c.ranges, lapsed.overlaps) {
			c.goStale(ReasonMute)
		}
		w.vouch(c, unsettled, lapsed)
	}
	w.reviewDoubts(lapsed)
}

// catchUp starts afresh after this gateway's own outage or move, and follows a change in how much of the fleet it reaches.
func (w *Watcher) catchUp() {
	moved := w.address != w.Port.Address()
	if moved && len(w.members) > 0 {
		w.loseSight(skipplus.WholeLine, ReasonMoved)
	}
	if moved || w.cutOff {
		w.address, w.cutOff = w.Port.Address(), false
		w.relist(skipplus.WholeLine)
	}
	if marked := w.Partitioned() || w.hearsay.holds(w); marked != w.partitioned {
		w.partitioned = !w.partitioned
		w.loseSight(skipplus.WholeLine, ReasonReach)
		if !w.partitioned {
			w.list(skipplus.WholeLine)
		}
	}
}

func samplePeriod(p *Parts, ranges idSet) base.Time {
	return max(sampleEvery, p.Pacer.Takes(renewalShare*len(ranges)))
}

// lapsesAt is when the members of a range will have been silent for so long that all of them may have died.
// It looks no further once that lies beyond the next sample.
func (l memberList) lapsesAt(r skipplus.Range, now, samplePeriod base.Time) base.Time {
	if len(l.within(r)) == 0 {
		return base.Never
	}
	at := base.LongAgo
	for _, m := range l.around(r, 1) {
		if at = max(at, m.heardAt+2*m.roundTrip+overdueAfter+3*(samplePeriod-sampleEvery)); at > now+samplePeriod {
			break
		}
	}
	return at
}

// sample asks the gateway in or beside a range that was asked longest ago, and so renews the subscriptions in turn.
// Any one that answers would have told of deaths beside it.
func (w *Watcher) sample(r skipplus.Range) {
	members, fresh := w.members.around(r, 1), base.Time(0) // a sample also tests this gateway's own link, so a roll call stands in for none
	if r.Contains(w.Self.ID) || len(w.members.within(r)) == 0 {
		fresh = sampleEvery * 3 / 2 // this gateway outlives whatever it is to see, or there is nobody to lose
	}
	var oldest *member
	for _, m := range members {
		rest := (sampleSpreads*m.spread + sampleTrips*m.roundTrip) / base.Time(len(members))
		if w.Self.Now-m.provedAt < min(max(fresh, rest), overdueAfter/2) {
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
