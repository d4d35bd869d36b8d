package watch

import "fernmoor.example/fernmoor/internal/protocol/wire"

// WouldRaise reports whether an update would count as a member's word that it is up, or back, or has changed.
func WouldRaise(w *Watcher, update *wire.Update) bool {
	m := w.members.find(update.From)
	if m == nil || !m.question.Matches(update.Nonce) {
		return false
	}
	return update.Run != m.run || update.Boot != m.boot || update.At != m.Address || update.Twin != m.twin() || m.suspect || m.missed
}
