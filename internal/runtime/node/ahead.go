package node

import (
	"slices"

	"fernmoor.example/fernmoor/directory"
	"fernmoor.example/fernmoor/internal/protocol/gateway"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// A range is cut into mostStretches at most, each of leastStretch ids or more. That leaves a default page room for the unexpected.
const mostStretches, leastStretch = directory.StretchesAtOnce, gateway.DefaultLimit * 7 / 8

// Ahead returns where to cut a range so that its parts can be listed side by side, or nothing if that does not pay.
func (n *Node) Ahead(r skipplus.Range) []skipplus.ID {
	if !n.IsCenter() {
		return nil // Its neighbors do the work of a long page.
	}
	n.mu.Lock()
	known, leaves := n.core.Roster().Known, n.core.LeafList()
	n.mu.Unlock()
	ids := slices.AppendSeq(slices.Collect(known.Within(r)), leaves.Within(r))
	slices.Sort(ids)
	return Cuts(ids)
}

// Cuts divides ids, which are in order, into stretches of one length. It returns where each starts, but the first.
func Cuts(ids []skipplus.ID) (cuts []skipplus.ID) {
	each := max((len(ids)+mostStretches-1)/mostStretches, leastStretch)
	for i := each; i < len(ids); i += each {
		cuts = append(cuts, ids[i])
	}
	return cuts
}
