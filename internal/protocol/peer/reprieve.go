package peer

import (
	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/safety"
)

// Reprieve gives an accused suspect more time, and reports whether it has. One of its witnesses has just come back
// from a fade that covered most of the trial, and one lost datagram must not decide. A trial has one reprieve at most.
func (w *Watch) Reprieve(now base.Time, witness *Watch) bool {
	q, silence := w.evidence, now-witness.SilentSince()
	lasts := safety.Reprieve(witness.EchoTakes())
	dueAt := q.firstCallAt + w.WordTakes()
	missedCall := silence >= safety.LongestFade/2 && witness.heardAt < q.firstCallAt+safety.LongestFade/2+witness.EchoTakes()
	late := now >= q.firstCallAt+safety.LongestFade*2/3 && now+lasts > dueAt
	if q.reprieved || !missedCall || !late {
		return false
	}
	q.reprieved, q.reprieve = true, lasts
	return true
}

// TakeReprieve returns how long a reprieve lasts that others have yet to be told of, or zero.
func (w *Watch) TakeReprieve() (lasts base.Time) {
	if q := w.evidence; q != nil {
		lasts, q.reprieve = min(q.reprieve, safety.Reprieve(safety.UsualRoundTrip)), 0
	}
	return lasts
}
