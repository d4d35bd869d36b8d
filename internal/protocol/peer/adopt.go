package peer

import (
	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// Adopt takes in another gateway's verdict, whose trial has lasted so long. That counts as this gateway's own
// if it gave the neighbor all the allowance that is known here, and there was no word of it here meanwhile.
func (t Trial) Adopt(waited wire.Span) {
	w := t.w
	w.Report()
	needs := w.WordTakes()
	if waited == 0 {
		waited = wire.SpanOf(needs) // an ordinary trial of the last release
	}
	if w.indirect() {
		needs = max(needs, t.takes())
	}
	if !w.Accused() {
		needs = max(needs, t.longestSilence()-t.stall()) // no tries from here can make up the rest, but a stall leaves time for some
	}
	switch lasted := min(waited.Duration(), t.c.Now-max(w.heardAt, w.excusedUntil)); {
	case lasted >= needs:
		w.condemned, w.waited = true, min(waited, wire.SpanOf(lasted))
	case w.Accused() && !w.indirect():
		w.evidence.firstCallAt = min(w.evidence.firstCallAt, t.c.Now-lasted) // the witnesses have been trying since then
	}
}

// longestSilence is how long the neighbor may answer nobody, although it runs.
func (t Trial) longestSilence() base.Time { return t.stall() + t.w.unresolved() + t.w.Fade() }

// adoptAt is when another's verdict holds here. If its trial was shorter than the longest silence, the tries from here must outlast that.
func (t Trial) adoptAt() base.Time {
	switch {
	case t.w.waited.Duration() >= t.longestSilence():
		return t.c.Now
	case !t.w.Accused():
		return base.Never
	}
	return t.w.SilentSince() + t.longestSilence() + t.wait()
}

// Waited is how long the trial has lasted that a verdict rests on, since the last word of the suspect.
func (t Trial) Waited() wire.Span {
	if t.w.condemned {
		return t.w.waited
	}
	return wire.SpanOf(t.c.Now - max(t.seen().firstCallAt, t.w.excusedUntil))
}
