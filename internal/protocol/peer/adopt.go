package peer

import (
	"fernmoor.example/fernmoor/internal/protocol/safety"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// Adopt takes in another gateway's verdict, whose trial has lasted so long. That counts as this gateway's own
// if it gave the neighbor all the allowance that is known here, and there was no word of it here meanwhile.
func (t Trial) Adopt(waited wire.Span) {
	w := t.w
	w.Report()
	needs := safety.Witness(w.Fade(), w.Slowest())
	if waited == 0 {
		waited = wire.SpanOf(needs) // an ordinary trial of the last release
	}
	if w.indirect() {
		needs = max(needs, t.takes())
	}
	if silence := t.stall() + w.unresolved() + w.Fade(); !w.Accused() || t.c.Now-w.SilentSince() < silence+t.wait() {
		needs = max(needs, silence) // the tries from here have not covered that
	}
	switch lasted := min(waited.Duration(), t.c.Now-max(w.heardAt, w.excusedUntil)); {
	case lasted >= needs:
		w.condemned, w.waited = true, waited
	case w.Accused() && !w.indirect():
		w.evidence.firstCallAt = min(w.evidence.firstCallAt, t.c.Now-lasted) // the witnesses have been trying since then
	}
}

// Waited is how long the trial has lasted that a verdict rests on, since the last word of the suspect.
func (t Trial) Waited() wire.Span {
	if t.w.condemned {
		return t.w.waited
	}
	return wire.SpanOf(t.c.Now - max(t.seen().firstCallAt, t.w.excusedUntil))
}
