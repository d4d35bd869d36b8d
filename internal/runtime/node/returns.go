package node

import (
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/watch"
	"fernmoor.example/fernmoor/internal/runtime/ledger"
)

// outageOf is the scribe's, for an event that it has just entered. Only the ledger knows that an up is a return, so it tells the core.
func (n *Node) outageOf(event *watch.Event) ledger.OutageID {
	if event.Kind != watch.Up && event.Kind != watch.Down {
		return ledger.OutageID{}
	}
	id, run := event.Gateway.ID, event.Run
	outage, returns := n.memory.ledger.OutageOf(id)
	if event.Kind == watch.Up && returns != event.Returns {
		// The scribe must not wait for the node's mutex.
		go n.call(func() { n.core.CountReturns(n.now, id, run, returns) })
	}
	return outage
}

func (n *Node) recount(id skipplus.ID, run, returns uint32) {
	n.memory.scribe.post(func() { n.memory.ledger.Recount(id, run, returns) })
}
