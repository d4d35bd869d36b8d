package watch

import (
	"cmp"
	"math"
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/pacer"
	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

var longestSpread = wire.Span(math.MaxUint8).Duration()

// Audit derives again what can be derived, and pulls the timers back into their range.
func (w *Watcher) Audit() {
	now, s := w.Self.Now, &w.searches
	slices.SortStableFunc(w.members, func(a, b *member) int { return cmp.Compare(a.ID, b.ID) })
	w.members = slices.CompactFunc(w.members, func(a, b *member) bool { return a.ID == b.ID })
	w.cover()
	w.auditReturns()
	w.auditRestarts()
	w.auditMarks()
	w.auditOutdated()
	rollCall{w}.plan()
	w.delegations.audit(now)
	// Junk may have hidden a change, so any sign of it has everything looked at again.
	if max(w.link.heardAt, w.passedAt) > now || slices.ContainsFunc(w.members, func(m *member) bool { return !m.sound(now) }) ||
		slices.ContainsFunc(s.open, func(open openSearch) bool { return open.began > now || open.began < now-search.MaxTimeout }) {
		w.link.heardAt, w.passedAt, w.searches, w.crowd = min(w.link.heardAt, now), base.LongAgo, searches{}, 0
		w.hearsay = hearsay{}
		for i, m := range w.members {
			w.members[i] = newMember(m.listing)
		}
		w.relist(skipplus.WholeLine)
	}
	latest := now + w.renewalPeriod()
	for _, m := range w.members {
		m.question.Audit(now)
		m.askAt = min(m.askAt, latest)
		if (m.owed || m.run == 0 || m.missed || m.suspect) && m.askAt > now {
			w.schedule(m, sampleEvery+m.spread)
		}
	}
	wanted, failed := s.wanted, s.failed
	s.wanted, s.failed = nil, nil
	for _, r := range failed {
		if s.lists(r) || wanted.overlaps(r) {
			s.failed.add(r)
		}
	}
	for _, r := range wanted {
		w.list(r)
	}
	if !w.cutOff {
		w.checkGaps()
	}
	w.limiter.opensAt, s.pagesAt = min(w.limiter.opensAt, now+base.Soon), min(s.pagesAt, now+base.Soon)
	w.detours.opensAt, w.copies.opensAt = min(w.detours.opensAt, now+base.Soon), min(w.copies.opensAt, now+base.Soon)
	w.crowd = min(max(w.crowd-w.crowd/8-time.Millisecond, 0), longestSpread)
	w.sampleAt, s.restUntil = min(w.sampleAt, now+samplePeriod(w.Parts, w.covered)), min(s.restUntil, now+2*s.rest(w.Parts, w.crowd))
	s.waitingSince, w.link.answeredAt, w.link.wokeAt = min(s.waitingSince, now), min(w.link.answeredAt, now), min(w.link.wokeAt, now)
	w.link.testedAt, w.soundAt = min(w.link.testedAt, now), min(w.soundAt, now+w.soundingRest())
	w.wake()
}

func (m *member) sound(now base.Time) bool {
	return max(m.heardAt, m.checkedAt[base.Left], m.checkedAt[base.Right]) <= now && (m.doubtedAt <= now || !m.doubted()) && m.roundTrip >= 0 && m.roundTrip < pacer.MaxRoundTrip &&
		m.spread >= 0 && m.spread <= longestSpread &&
		(!m.question.Open() || max(m.question.FirstAt, m.question.LastAt) <= now && m.askAt <= now+2*slowestTry+longestSpread)
}

// Audit drops the subscriptions that have run out, and restores their order.
func (p *Publisher) Audit() {
	now := p.Self.Now
	p.subscribers = slices.DeleteFunc(p.subscribers, func(s subscriber) bool { return s.until <= now || s.until > now+math.MaxUint16*time.Second })
	slices.SortFunc(p.subscribers, compareSubscribers)
	p.subscribers = slices.CompactFunc(p.subscribers, func(a, b subscriber) bool { return a.to == b.to })
	p.pending = slices.ContainsFunc(p.subscribers, func(s subscriber) bool { return s.due })
	if p.repeatAt != base.Never {
		p.repeatAt = min(p.repeatAt, now+2*p.repeatGap())
	}
	p.limiter.opensAt = min(p.limiter.opensAt, now+base.Soon)
}
