package search

import (
	"cmp"
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

const (
	// A range that is asked for again within retryWithin of running out of time is taken for a retry.
	retryWithin = 5 * time.Second
	maxExpired  = 16
	// A retry asks retryCollectors at once, since either may be slow and a second try would come too late.
	// It picks them from retryNames, or from as many as a member has called for. More would each call every member.
	retryCollectors, retryNames = 2, 3
	// One retry in aloneEvery calls the members too, in case no collector reaches them.
	aloneEvery = 4
)

// attempts is what is kept of the attempts at a range that have run out of time.
type attempts struct {
	// failed counts them, and crowd is the most collectors that a member has called for.
	failed, crowd uint8
	// name is that of the first collector that the last retry asked. The next asks those that follow.
	name uint8
	// calledUntil is when the wait for their last calls ends, or long ago.
	calledUntil base.Time
}

// expiry is a client's range that has run out of time. No answer rests on it, so junk in it costs only an attempt.
type expiry struct {
	want skipplus.Range
	at   base.Time
	attempts
	// members are the gateways of the range whose addresses it had learned, and missed those that keepers had tried in vain.
	members []wire.Pointer
	missed  []skipplus.ID
}

// noteExpiry remembers a range whose client may ask again. An origin that is far behind remembers lookups too.
func (a *asker) noteExpiry(s *search) {
	if !s.collectable() && !a.Self.Starved() {
		return
	}
	a.expired = slices.DeleteFunc(a.expired, func(e expiry) bool { return e.want == s.want })
	last := expiry{want: s.want, at: a.Self.Now, attempts: s.earlier}
	if last.failed++; last.failed == 1 || s.opinion.calledUntil > last.calledUntil {
		last.calledUntil = s.opinion.calledUntil
	}
	for _, e := range s.within(s.want) {
		if e.likely() && len(last.members) < mostCharged {
			last.members = append(last.members, e.Pointer)
		}
		if (e.onTrial || e.absentAt > e.aliveAt) && len(last.missed) < mostCharged {
			last.missed = append(last.missed, e.ID)
		}
	}
	a.expired = append(a.expired[max(len(a.expired)-maxExpired+1, 0):], last)
}

// lastExpiry returns the attempt that a range is a retry of, or nil.
func (a *asker) lastExpiry(want skipplus.Range) *expiry {
	if i := slices.IndexFunc(a.expired, func(e expiry) bool { return e.want == want && (a.Self.Now-e.at).Abs() < retryWithin }); i >= 0 {
		return &a.expired[i]
	}
	return nil
}

// planRetry has collectors search at once for a retry, which would otherwise take the same steps as the last attempt, and run out
// of time again. It reports whether they do all the work. Members that have said that they are crowded are not called once more.
func (a *asker) planRetry(s *search) (handedOver bool) {
	last := a.lastExpiry(s.want)
	if last == nil || s.role != origin || !s.collectable() {
		return false
	}
	s.earlier = last.attempts
	s.earlier.crowd = max(s.earlier.crowd, a.CollectorsOf(s.want))
	if s.earlier.crowd == 0 && 2*len(last.members) > len(s.entries) {
		if s.resume(last); s.earlier.failed%2 == 1 {
			return false // that nearly always does, and each collector would call them all again
		}
	}
	names, q := max(s.earlier.crowd, retryNames), a.query(s, wire.List, wire.ByKin)
	if a.Pacer.AmongChannels() {
		names = max(s.earlier.crowd, 1) // the same one may be asked by two ways
	}
	q.Limit, q.Careful, q.Copy = uint16(s.limit), false, 2*(s.earlier.failed-1) // each retry leaves by another first hop
	s.earlier.name = cmp.Or(s.earlier.name, uint8(s.number)) + retryCollectors
	for turn := range uint32(retryCollectors) {
		q.Subject = s.collectorName(skipplus.ID((uint32(s.earlier.name) + turn) % uint32(names)))
		if a.Launch(q); names == 1 {
			q.Copy += 2
		}
	}
	if s.earlier.crowd == 0 || s.earlier.failed%aloneEvery == 0 {
		return false
	}
	s.delegate.on(memberIsCrowded)
	s.delegate.collectors = names
	a.waits.tried(&s.delegate.ask, a.waits.handOverTakes(s))
	return true
}

// resume has a retry call the members at once. On a long path, learning their addresses takes half an attempt, which leaves no time for a lost call.
// Those that were missed are looked up at once, since their verdicts may come at any moment.
func (s *search) resume(last *expiry) {
	for _, member := range last.members {
		s.name(member, s.began-1) // it is no word of them, so a tenure still rules them out
	}
	for i := range s.entries {
		e := &s.entries[i]
		e.calls, e.calledUntil = skipplus.Range{}, base.LongAgo // no opener need call them
		if slices.Contains(last.missed, e.ID) {
			e.ask, s.dark = ask{tries: 1, askedAt: s.began, dueAt: s.began}, true
		}
	}
}
