package pacer

import (
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/safety"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

const (
	// narrowestLink is the least that the promises cover, in bytes a second: 64 kbit/s.
	narrowestLink = 8000
	// A queue stands once lateEchoes in a row have waited standingDelay, which is more than shallow queues and jitter add at both ends.
	standingDelay, lateEchoes = 2 * time.Second, 3
	// A downlink with a queue delivers over busyShare of the narrowest link, for long enough that one of that rate would be queueDepth behind.
	busyShare = 0.8
	// longestQueue is more than any link holds a try and its echo.
	longestQueue = time.Minute
	// Timed tries lie at least timedGap apart, and at most maxTimed are in flight.
	timedGap, maxTimed = 50 * time.Millisecond, 32
	// A delay that outlasts deepDrains of holding back is the path's own. One of up to longestPath is so after shallowDrains.
	deepDrains, shallowDrains = 45 * time.Second, 5 * time.Second
	longestPath               = safety.LongestRoundTrip + 2*queueDepth
)

// timedTry is a try whose echo is awaited.
type timedTry struct {
	nonce  uint32
	sentAt base.Time
	// unqueued: it would have left even the narrowest link at once.
	unqueued bool
}

// queue finds a deep queue that this gateway's traffic keeps full. Such a link loses nothing, and delays echoes
// until their challenges are forgotten, so a few tries are timed here, whatever becomes of their peers.
// A link keeps its order, so an echo that another has overtaken was held up elsewhere.
type queue struct {
	// flying is oldest first, and has only tries that were sent after the last that was echoed, at passedAt.
	flying   []timedTry
	passedAt base.Time
	// emptyAt is when the narrowest link would have sent all that this one was given, and restAt when busyShare of it would have brought all that came.
	emptyAt, restAt base.Time
	// path is a round trip with the queue empty, or zero. It was last borne out at pathAt, and one last exceeded longestPath at deepAt.
	path, pathAt, deepAt base.Time
	// late counts the echoes in a row that have waited, and lateFrom is the first one's sender.
	late     uint8
	lateFrom skipplus.ID
	climb    climb
	// stoodAt is when the queue was last seen to stand.
	stoodAt base.Time
	// unmeasured: no train has been read since.
	unmeasured bool
}

func newQueue(now base.Time) queue {
	return queue{passedAt: now, emptyAt: now, restAt: now, pathAt: now, deepAt: base.LongAgo, stoodAt: base.LongAgo}
}

// charge notes a packet that was sent.
func (q *queue) charge(now base.Time, bytes int) {
	q.emptyAt = min(max(q.emptyAt, now)+base.Time(bytes)*time.Second/narrowestLink, now+longestQueue/2)
}

// receive notes a packet that has come.
func (q *queue) receive(now base.Time, bytes int) {
	q.restAt = min(max(q.restAt, now)+base.Time(bytes)*time.Second/(busyShare*narrowestLink), now+3*queueDepth)
}

// passed notes that a try which was sent at this time has been echoed.
func (q *queue) passed(sentAt base.Time) {
	if sentAt > q.passedAt {
		q.passedAt = sentAt
		q.flying = slices.DeleteFunc(q.flying, func(t timedTry) bool { return t.sentAt <= sentAt })
	}
}

// usual is the longest that a round trip takes with the queue empty.
func (q *queue) usual() base.Time {
	if q.path <= 0 {
		return safety.LongestRoundTrip
	}
	return q.path
}

// timed takes in a round trip, and reports whether it was late. One that no queue here can have lengthened is the path's.
func (q *queue) timed(now, took base.Time, unqueued bool) (late bool) {
	if took > longestPath {
		q.deepAt = now
	}
	switch {
	case took < q.usual():
		q.path = max(took, 1)
	case unqueued || now-q.pathAt > deepDrains || now-q.pathAt > shallowDrains && (now-q.deepAt).Abs() > shallowDrains:
		q.path += (min(took, MaxRoundTrip) - q.path) / 2
	case took >= q.usual()+standingDelay:
		return true
	}
	q.late, q.pathAt = 0, now
	return false
}

// countLate counts an echo that has waited, and reports whether enough have in a row.
func (q *queue) countLate(now base.Time, from skipplus.ID) bool {
	if q.late == 0 {
		q.lateFrom = from
	}
	q.late = min(q.late, lateEchoes-1) + 1
	return q.late == lateEchoes && (from != q.lateFrom || q.stands(now))
}

// stands reports whether the last echoes have waited in the queue.
func (q *queue) stands(now base.Time) bool { return (now - q.stoodAt).Abs() < jamLasts }

// audit drops junk.
func (q *queue) audit(now base.Time) {
	q.flying = slices.DeleteFunc(q.flying[:min(len(q.flying), maxTimed)], func(t timedTry) bool { return t.sentAt > now || t.sentAt < now-longestQueue })
	q.passedAt, q.pathAt, q.emptyAt = min(q.passedAt, now), min(q.pathAt, now), min(q.emptyAt, now+longestQueue/2)
	if q.path < 0 || q.path > MaxRoundTrip {
		q.path = 0
	}
}

// Asked notes the nonce of a new try that is about to leave, which may be zero.
func (g Gauge) Asked(nonce uint32) {
	q, now := &g.pacer.queue, g.self.Now
	repeated := nonce&base.TryMask == base.TryMask // the tries that follow have the same nonce
	if nonce == 0 || repeated || len(q.flying) > 0 && (now-q.flying[len(q.flying)-1].sentAt).Abs() < timedGap {
		return
	}
	if len(q.flying) >= maxTimed {
		q.thin()
	}
	q.flying = append(q.flying, timedTry{nonce, now, q.emptyAt < now+queueDepth})
}

// thin drops the try that lies closest to the one before, so that those which are left span the whole queue.
func (q *queue) thin() {
	closest := 1
	for i := 2; i < len(q.flying); i++ {
		if q.flying[i].sentAt-q.flying[i-1].sentAt <= q.flying[closest].sentAt-q.flying[closest-1].sentAt {
			closest = i
		}
	}
	q.flying = slices.Delete(q.flying, closest, closest+1)
}

// AnsweredByRelay takes in an echo that has come through another gateway. As a queue fills, nearly all do, since the direct way seems blocked.
// Its delay can be this link's only while that is busy.
func (g Gauge) AnsweredByRelay(from skipplus.ID, m *wire.Sync) {
	if g.narrowAndBusy() {
		g.Answered(from, m)
	}
}

// Answered takes in any echo that has come directly.
// A queue that stands is a jam, so the gateway sends far less than its link carries, and has its neighbors do so too.
func (g Gauge) Answered(from skipplus.ID, m *wire.Sync) {
	p, q, now := g.pacer, &g.pacer.queue, g.self.Now
	i := slices.IndexFunc(q.flying, func(t timedTry) bool { return t.nonce == m.Echo })
	if i < 0 {
		return
	}
	try, in := q.flying[i], load(&p.received, now)
	q.passed(try.sentAt)
	if p.self.Lag == 0 { // or what has piled up is read at once
		p.capacity.checkFill(now, in)
	}
	took := now - try.sentAt
	if took >= q.usual() {
		waited := base.Time(m.Held)*wire.HeldUnit + 2*(p.self.Lag+base.Time(m.Lag)*wire.SlackUnit)
		took = max(took-waited, q.usual())
	}
	filling := m.Slack == 0 && q.climb.note(took, in, g.narrowAndBusy()) && took >= q.usual()+fillingDelay
	late := q.timed(now, took, try.unqueued && q.restAt < now+queueDepth || in >= freeCeiling)
	if stands := late && q.countLate(now, from); !stands && !filling {
		return
	}
	q.stoodAt, q.unmeasured = now, true
	p.jam.drain(now, in)
	p.capacity.fill(now, in)
}
