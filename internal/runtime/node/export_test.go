package node

import "time"

// IsLocal lets tests take an address from the machine.
var IsLocal = &isLocal

// SteadyRun lets tests shorten the wait for the end of a crash loop.
var SteadyRun = &steadyRun

// TimeOfDay lets tests set the clock of the nodes that they start.
var TimeOfDay = &timeOfDay

// ShedsAfter tells the node of a lag, and returns for how long it then sheds.
func (n *Node) ShedsAfter(lag time.Duration) (sheds time.Duration) {
	n.turn(func() {
		n.lag.shedUntil = 0
		n.noticeLag(lag)
		sheds = n.lag.shedUntil - n.now
	})
	return sheds
}
