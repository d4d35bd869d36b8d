package node

import (
	"time"

	"fernmoor.example/fernmoor/internal/protocol/gateway"
)

// rejoinAfter is how long a gateway must outlast a warning of failing power for that to count as a false alarm.
const rejoinAfter = 5 * time.Second

// LastGasp says goodbye at once, since the power is failing, and ends all requests and watches.
// A node that is still running 5 s after the last call joins again.
func (n *Node) LastGasp() {
	n.call(func() {
		if n.closing {
			return
		}
		if n.rejoin == nil {
			n.role.LastGasp(n.now)
			n.keeper.Watches.EndAll()
			n.seen.joined, n.afterGoodbyes = false, func() { go n.saveAfterLastGasp() }
			n.publish(Observation{Kind: Unjoined})
		}
		var timer *time.Timer
		timer = time.AfterFunc(rejoinAfter, func() {
			n.call(func() {
				if n.rejoin == timer && !n.closing {
					n.startAgain()
				}
			})
		})
		if n.rejoin != nil {
			n.rejoin.Stop()
		}
		n.rejoin = timer
	})
}

// saveAfterLastGasp does what may wait for a disk or a log.
func (n *Node) saveAfterLastGasp() {
	n.log.Warn("the power is failing: said goodbye")
	n.disk.write(n.keeper.Folder.SaveInLastGasp)
}

// startAgain replaces the core. The neighbors have heard its goodbye, so to them this must be a new run.
func (n *Node) startAgain() {
	n.log.Info("the power has held: joining again")
	n.rejoin, n.afterGoodbyes = nil, nil
	n.replaceCore(func(*gateway.Config) {})
}

// replaceCore needs all requests to have ended.
func (n *Node) replaceCore(amend func(*gateway.Config)) {
	n.keeper.Watches.EndAll()
	for _, neighbor := range n.role.Status(n.now).Neighbors {
		n.publish(Observation{Kind: NeighborRemoved, ID: neighbor.ID, Address: neighbor.Address})
	}
	config := n.coreConfig
	n.keeper.Carry(&config)
	amend(&config)
	n.startCore(config)
}

// startCore begins a run, in a turn that has a workspace.
func (n *Node) startCore(config gateway.Config) {
	config.Entropy, config.Address, config.Workspace = freshEntropy(), n.outlet.Socket().Address(), n.workspace
	config.Steady = n.outlet.Steady()
	n.core = gateway.New(n.now, config, (*driver)(n))
	n.startRole(config)
}
