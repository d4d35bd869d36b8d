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

// Watch gives the gateway another watch.
func (n *Node) Watch(w Watch) {
	tag := len(n.watches)
	n.watches = append(n.watches, w)
	n.control(func() { n.openWatch(tag) })
}

func (n *Node) openWatches() {
	for tag := range n.watches {
		n.openWatch(tag)
	}
}

func (n *Node) openWatch(tag int) {
	w := n.watches[tag]
	if w.Begun != nil {
		n.observe(observation{later: w.Begun})
	}
	emit := func(event watch.Event) { n.observe(observation{later: func(at time.Duration) { w.Told(at, event) }}) }
	if err := n.core.Watch(n.clock(), watch.Request{Tag: uint64(tag), Ranges: w.Ranges, Emit: emit}); err != nil {
		panic("a gateway refused a watch: " + err.Error())
	}
}
