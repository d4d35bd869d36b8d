package node

import (
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// The roster expects a gateway for days after its agent was removed, and silence looks the same behind a firewall.
// So an upgrade's checks go by what its neighbors have heard.

const maxRemovedPeers = 16

// removal is guarded by the node's mutex.
type removal struct {
	// own: this agent is being removed.
	own bool
	// peers said so of theirs, the latest last, and have not been neighbors since.
	peers []wire.Pointer
}

func (r *removal) isOwn() bool { return r.own }

func (n *Node) notePeerRemoved(peer wire.Pointer) {
	r := &n.removal
	if r.peers = append(r.peers[max(len(r.peers)+1-maxRemovedPeers, 0):], peer); n.disk != nil && !n.stopped {
		n.saveSoon()
	}
}

// recallRemovals forgets them once the gateway has switched, which it could not have without those peers.
func (n *Node) recallRemovals(standby bool) {
	if n.disk.savedRemoved = n.disk.folder.LoadRemoved(); standby {
		n.removal.peers = slices.Clone(n.disk.savedRemoved)
	}
}

func (r *removal) forget(id skipplus.ID) {
	r.peers = slices.DeleteFunc(r.peers, func(peer wire.Pointer) bool { return peer.ID == id })
}

// NoteRemoval has the goodbyes of [Node.Close] say that the agent is being removed.
func (n *Node) NoteRemoval() {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.removal.own = true
}
