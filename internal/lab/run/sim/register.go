package sim

import (
	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/gateway"
	"fernmoor.example/fernmoor/internal/protocol/register"
)

// Retirements returns the gateway's copy of that register. It is empty if the gateway is off, or of a release that has none.
func (n *Node) Retirements() register.Table {
	if g := n.current(); g != nil {
		return g.Retirements()
	}
	return register.Table{}
}

// WriteRetirements has the gateway make decisions, and save them.
func (n *Node) WriteRetirements(entries ...register.Entry) {
	if g := n.current(); g != nil {
		n.control(func() {
			g.WriteRetirements(n.clock(), entries...)
			n.disk.retirements = g.Retirements()
		})
	}
}

// Drive calls into a running gateway of this release, as its driver would.
func (n *Node) Drive(call func(now base.Time, g *gateway.Gateway)) {
	if g := n.current(); g != nil {
		n.control(func() { call(n.clock(), g) })
	}
}

// SetRetirements replaces the saved register, as a restore does.
func (n *Node) SetRetirements(saved register.Table) { n.disk.retirements = saved }

func (n *Node) recallWitnessed() register.Witnessed {
	if !n.StaysOn {
		n.disk.witnessed.Timeline = 0
	}
	w := n.disk.witnessed
	w.Began += n.clockOffset
	return w
}

// SetDate tells a running gateway the time of day, in Unix milliseconds.
func (n *Node) SetDate(date int64) {
	if g := n.current(); g != nil {
		n.control(func() { g.SetDate(n.clock(), date) })
	}
}

// Recall replaces all that the disk gives the next start, for a driver that keeps a data folder itself.
// The timeline of its sightings must have begun by the world's clock.
func (n *Node) Recall(saved gateway.Config) {
	n.SetDisk(saved.Remembered)
	n.disk.heard, n.disk.fleet, n.disk.roster, n.disk.rate = saved.Heard, saved.Fleet, saved.Roster, saved.MeasuredRate
	n.disk.retirements, n.disk.witnessed, n.StaysOn = saved.Retirements, saved.Witnessed, true
}
