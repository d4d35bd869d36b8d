package peer

import (
	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/safety"
)

// A gateway with a distant witness pledges to those beside it that it will send a mayday by that way as soon as it misses them.
// Their trial of it is then brief: it waits for that mayday, and not for a call.

// Pledged reports whether its last word was such a pledge, and came just before its silence.
func (w *Watch) Pledged() bool {
	return w.said.pledge && w.challenge.FirstAt-w.heardAt < safety.Verdict
}

// Vetoed notes a veto on a neighbor that is being tried, which may be its mayday. No brief trial ends before that does.
func (w *Watch) Vetoed(until base.Time) {
	if w.Probing() {
		q := w.gathered()
		q.vetoedFor = max(q.vetoedFor, until-w.challenge.FirstAt)
	}
}

// usualWordTakes is WordTakes for all its witnesses but the distant.
func (a *said) usualWordTakes() base.Time {
	return safety.Witness(a.Fade(), min(a.Slowest(), safety.Distant))
}

// wordTakes is how long word of a suspect may take through its witnesses, from the first call.
func (t Trial) wordTakes() base.Time {
	w, q := t.w, t.seen()
	if !w.Pledged() || q.indirect {
		return w.WordTakes()
	}
	sentAt := max(max(w.heardAt, w.excusedUntil)+safety.MaydayAfter, q.firstCallAt+safety.MaydayTries)
	// Others take no verdict while their copy of a veto stands.
	dueAt := max(sentAt+safety.Mayday(w.Slowest()), w.challenge.FirstAt+q.vetoedFor+TryGap)
	return min(max(dueAt-q.firstCallAt, w.usualWordTakes()), w.WordTakes())
}

// Brief reports whether a verdict rests on a pledge, be that to this gateway or to the one whose verdict it has adopted.
func (t Trial) Brief() bool {
	if t.w.condemned {
		return t.w.brief
	}
	return t.wordTakes() < t.w.WordTakes()
}
