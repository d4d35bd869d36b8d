package watch

import (
	"iter"

	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// Listed yields the members and flanks that a watcher has at the time of each use.
func Listed(w *Watcher) iter.Seq[wire.Pointer] {
	return func(yield func(wire.Pointer) bool) {
		for _, m := range w.members {
			if !yield(m.Pointer) {
				return
			}
		}
	}
}

// WouldRaise reports whether an update would count as a member's word that it is up, or back, or has changed.
func WouldRaise(w *Watcher, update *wire.Update) bool {
	m := w.members.find(update.From)
	if m == nil || !m.question.Matches(update.Nonce) {
		return false
	}
	otherRun := update.Run != m.run || update.Boot != m.boot
	otherAddress := update.At != m.Address || update.Twin != m.twin() || update.Marks != w.marks[m.ID]
	return otherRun || otherAddress || m.lacksProfileOf(update) || m.suspect || m.missed
}
