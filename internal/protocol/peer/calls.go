package peer

import (
	"math"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/safety"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// Witnesses returns a suspect's other neighbors.
func (t Trial) Witnesses() []wire.Pointer { return t.seen().witnesses }

// Calls is how often others have been asked to try a suspect.
func (t Trial) Calls() uint8 { return t.seen().calls }

// CallAt is when others are next to be asked. The first call waits until a try was missed while this gateway's link worked.
func (t Trial) CallAt() base.Time {
	q, link, firstAt, closesAt := t.seen(), t.c.Link, t.w.challenge.FirstAt, t.silentSince()+t.w.Fade()
	switch {
	case q.calls == 0 && !link.WorkedAfter(firstAt):
		return base.Never
	case q.calls == 0 && link.since > firstAt+2*t.wait()+longestGap:
		return link.since + longestGap + t.wait() - t.statedLag() // the next proof would put a longer wait off again
	case closesAt > t.c.Now+safety.Verdict:
		return closesAt - safety.Verdict // it has said that its link is full
	case q.calls == 0:
		return t.c.Now
	case q.calls == 1 && !t.w.reported:
		return q.calledAt // one lost datagram must not decide
	case q.detour > 0 && !q.indirect:
		return q.calledAt + RecallGap(q.detour)
	case q.calledAt < q.firstCallAt+t.w.Fade() && t.c.Suspects == 1:
		return q.firstCallAt + t.w.Fade() // the others may have met a fade
	}
	return q.calledAt + safety.Verdict + t.w.EchoTakes()
}

// Called notes that other gateways have been asked to try the suspect, some of them with this round trip.
func (t Trial) Called(helperTakes base.Time) {
	q, now := t.w.gathered(), t.c.Now
	if q.calls == 0 {
		q.firstCallAt, q.helperTakes, q.closed, q.covered = now, helperTakes, 0, false
	}
	q.calls, q.calledAt = min(q.calls, math.MaxUint8-1)+1, now
}

// HasSlowWitness reports whether one of its other neighbors is so slow that word through it cannot be left to chance.
func (t Trial) HasSlowWitness() bool { return t.w.Slowest() > safety.UsualRoundTrip }
