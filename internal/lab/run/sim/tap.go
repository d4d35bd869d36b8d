package sim

import (
	"net/netip"
	"time"

	"fernmoor.example/fernmoor/internal/lab/judge/record"
	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/runtime/link"
)

// Tap watches a scenario from inside, from t=0 on, and changes nothing. Times are the scenario's, and a gateway is its row of the fleet.
type Tap interface {
	// NewProbe returns a probe that one worker at a time will use.
	NewProbe() Probe
	// Record is shown each event as it is recorded.
	Record(record.Event)
	// Collect is called while no worker runs, once all before a time has happened.
	Collect(at time.Duration)
}

// Probe is a Tap's part on the workers. Each gateway keeps to one.
type Probe interface {
	// Traced is shown a gateway's traces. row is that of the request for which a search begins, or -1.
	Traced(at time.Duration, gateway, row int, t base.Trace)
	// Sent follows each trace of a datagram. to is the gateway that last listened at its address, or -1.
	Sent(at time.Duration, from, to, packetBytes int)
}

// attach connects a tap to all gateways. None may have started.
func (w *World) attach(tap Tap) {
	for _, s := range w.shards {
		probe := tap.NewProbe()
		for _, n := range s.nodes {
			n.attach(probe)
		}
	}
}

func (n *Node) attach(probe Probe) {
	w := n.world
	recording := func() bool { return w.onMetered != nil }
	n.Config.Trace = func(t base.Trace) {
		if recording() {
			probe.Traced(n.now-w.epoch, n.index, n.rowOf(&t), t)
		}
	}
	n.OnSend = func(to netip.AddrPort, datagram []byte) {
		if recording() {
			probe.Sent(n.now-w.epoch, n.index, w.lastAt(w.Slot(to)), link.PacketBytes(to, len(datagram)))
		}
	}
}

func (n *Node) rowOf(t *base.Trace) int {
	if t.Kind != base.TraceBegan {
		return -1
	}
	if call := n.calls[t.Tag]; call != nil && call.client != nil {
		return call.client.Request.Row
	}
	return -1
}
