package node

import (
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/gateway"
	"fernmoor.example/fernmoor/internal/protocol/register"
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
			n.feeds.endAll()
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

// saveAfterLastGasp does what may wait for a disk or a log. Files are replaced whole, so the power may go at any point.
func (n *Node) saveAfterLastGasp() {
	n.log.Warn("the power is failing: said goodbye")
	n.disk.clearRuns()
	_ = n.saveOutage(true, nil) // It is logged.
	_ = n.Save()                // It is logged, and costs only time at the next start.
}

// startAgain replaces the core. The neighbors have heard its goodbye, so to them this must be a new run.
func (n *Node) startAgain() {
	n.log.Info("the power has held: joining again")
	n.rejoin, n.afterGoodbyes = nil, nil
	config := n.coreConfig
	config.Remembered, config.Fleet, config.Roster = n.role.Remembered(), n.core.Fleet(), n.core.Roster()
	config.MeasuredRate = n.role.OwnLink().MeasuredRate
	n.replaceCore(config)
}

// replaceCore needs all requests to have ended.
func (n *Node) replaceCore(config gateway.Config) {
	n.feeds.endAll()
	for _, neighbor := range n.role.Status(n.now).Neighbors {
		n.publish(Observation{Kind: NeighborRemoved, ID: neighbor.ID, Address: neighbor.Address})
	}
	n.startCore(config)
}

// startCore begins a run, in a turn that has a workspace.
func (n *Node) startCore(config gateway.Config) {
	config.Entropy = freshEntropy()
	config.Address, config.Keys, config.Workspace = n.outlet.Socket().Address(), n.usableKeys(), n.workspace
	if n.core != nil {
		config.Heard = slices.Concat(config.Heard, n.core.Heard())
		config.Retirements, config.Witnessed, config.Keyring = n.core.Retirements(), n.core.Witnessed(), n.core.Keyring()
		if config.LeafList.Empty() {
			config.LeafList = n.core.LeafList()
		}
		if n.heritage.doubted() != nil {
			config.LeafList = gateway.LeafList{}
			config.Retirements, config.Witnessed = register.Table{}, register.Witnessed{} // They may be another fleet's.
		}
	}
	n.core = gateway.New(n.now, config, (*driver)(n))
	n.startRole(config)
	config.LeafList = gateway.LeafList{}
	config.Remembered, config.Heard, config.Roster, config.Workspace = nil, nil, gateway.Roster{}, nil
	config.Retirements, config.Witnessed = register.Table{}, register.Witnessed{}
	n.coreConfig = config
}
