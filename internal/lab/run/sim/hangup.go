package sim

import (
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/gateway"
)

// HangUp cancels those of some calls that a member has begun and not ended, as a client does that goes away. They are aborted.
func (n *Node) HangUp(calls ...*Call) {
	n.Drive(func(now base.Time, g *gateway.Gateway) {
		g.Cancel(now, func(tag uint64) bool { return slices.Contains(calls, n.calls[tag]) })
		for _, call := range n.openCalls() {
			if slices.Contains(calls, call) {
				n.abort(call)
			}
		}
	})
}
