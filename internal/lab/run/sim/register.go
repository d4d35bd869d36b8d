package sim

import (
	"net/netip"
	"time"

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

// StartWith is Start for a driver that keeps a data folder itself, and completes the core's settings from that.
// It returns the core, whose clock is ahead of the world's by the given time.
func (n *Node) StartWith(seeds []netip.AddrPort, clockAhead time.Duration, complete func(*gateway.Config)) *gateway.Gateway {
	n.PowerCut()
	n.SetDisk(nil)
	n.listen()
	config := n.bootConfig(seeds)
	n.clockOffset = clockAhead
	complete(&config)
	n.startCore(config)
	return n.current()
}

// Later has work done between windows, in order with the gateway's events. Its core may call that.
func (n *Node) Later(work func()) { n.observe(observation{later: func(time.Duration) { work() }}) }
