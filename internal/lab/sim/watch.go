package sim

import (
	"time"

	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/watch"
)

// Watch is a client that watches from one gateway, and begins again each time that starts. Its functions run between windows.
type Watch struct {
	Ranges []skipplus.Range
	// Begun, if set, is called at each beginning.
	Begun func(at time.Duration)
	Told  func(at time.Duration, event watch.Event)
}

// Watch gives the gateway its watch. It can have only one.
func (n *Node) Watch(w Watch) {
	n.watch = &w
	n.control(n.openWatch)
}

func (n *Node) openWatch() {
	w := n.watch
	if w == nil {
		return
	}
	if w.Begun != nil {
		n.observe(observation{later: w.Begun})
	}
	emit := func(event watch.Event) { n.observe(observation{later: func(at time.Duration) { w.Told(at, event) }}) }
	if err := n.core.Watch(n.clock(), watch.Request{Ranges: w.Ranges, Emit: emit}); err != nil {
		panic("a gateway refused its only watch: " + err.Error())
	}
}
