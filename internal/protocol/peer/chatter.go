package peer

import (
	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/safety"
)

// A link that works one way counts as none. So a suspect is waited for while it answers, which shows that somebody reaches it.
// All else that it sends is chatter, which a deaf gateway sends too.

// Heard takes in any datagram from a suspect. An answer starts its silence anew.
// Chatter gains it only the time for which a gateway that is back from a fade may send and not hear.
func (w *Watch) Heard(now base.Time, counter uint32, answers bool) {
	if !w.Doubted() || w.said.deaf || counter <= w.counter {
		return
	}
	w.counter = counter
	if !answers && !w.Hindered() {
		now = min(now, w.challenge.FirstAt+safety.ResolveEvery)
	}
	w.excuse(now)
}

// Chatters reports whether it has sent Syncs long after it should have echoed.
func (w *Watch) Chatters() bool {
	return w.Probing() && !w.Hindered() && w.heardAt > w.challenge.FirstAt+w.EchoTakes()+safety.ResolveEvery
}
