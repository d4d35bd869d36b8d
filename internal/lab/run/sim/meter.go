package sim

import (
	"reflect"

	"fernmoor.example/fernmoor/internal/lab/judge/record"
	"fernmoor.example/fernmoor/internal/protocol/base"
)

// Meter is what the simulator measured of a machine, over all its runs.
type Meter struct {
	// Datagrams and PacketBytes count all that was sent, the latter with IP and UDP headers.
	Datagrams, PacketBytes uint64
	// ReceivedDatagrams and ReceivedPacketBytes count what has reached its link, likewise.
	ReceivedDatagrams, ReceivedPacketBytes uint64
	// Wakeups counts the timers that fired.
	Wakeups uint64
	// The most sent in any one round, and in one datagram, without headers.
	PeakDatagrams, PeakBytes, LargestDatagram int
	// PeakPointers is the largest table seen, stable and temporary pointers together.
	PeakPointers int
}

// restartMeter begins a new count.
func (n *Node) restartMeter() {
	n.meter = *record.NewMeter(n.ID(), n.Config.Round, func(event record.Event) {
		n.measured.include(event)
		if n.world.onMetered != nil {
			n.observe(observation{metered: event})
		}
	})
}

func (m *Meter) include(event record.Event) {
	if traffic, ok := event.(record.Traffic); ok {
		m.add(Meter{PeakDatagrams: traffic.PeakDatagrams, PeakBytes: traffic.PeakBytes, LargestDatagram: traffic.LargestBytes})
	}
}

func (m *Meter) add(other Meter) {
	m.Datagrams += other.Datagrams
	m.PacketBytes += other.PacketBytes
	m.ReceivedDatagrams += other.ReceivedDatagrams
	m.ReceivedPacketBytes += other.ReceivedPacketBytes
	m.Wakeups += other.Wakeups
	m.PeakDatagrams = max(m.PeakDatagrams, other.PeakDatagrams)
	m.PeakBytes = max(m.PeakBytes, other.PeakBytes)
	m.LargestDatagram = max(m.LargestDatagram, other.LargestDatagram)
	m.PeakPointers = max(m.PeakPointers, other.PeakPointers)
}

func (n *Node) meterSent(bytes, packetBytes int) {
	n.meter.Sent(n.now-n.world.epoch, bytes)
	n.measured.Datagrams++
	n.measured.PacketBytes += uint64(packetBytes)
}

func (n *Node) meterTable() {
	stable, temporary := n.core.TableSize()
	n.meter.Sizes(n.now-n.world.epoch, stable, temporary)
	n.measured.PeakPointers = max(n.measured.PeakPointers, stable+temporary)
}

// Meter returns the node's measurements so far.
func (n *Node) Meter() Meter {
	n.meter.Flush()
	return n.measured
}

// Meter returns the sums of all nodes' counts, and the highest of their peaks.
func (w *World) Meter() (total Meter) {
	for _, n := range w.nodes {
		total.add(n.Meter())
	}
	return total
}

func (w *World) flushMeters() {
	w.Meter()
	w.report()
}

// Counters returns the core's own counters, summed over the node's runs.
func (n *Node) Counters() base.Counters { return combine(n.earlierCounters, n.Status().Counters, 1) }

// Counters returns the sum of all nodes' counters.
func (w *World) Counters() (total base.Counters) {
	sums := make([]base.Counters, len(w.shards))
	w.eachShard(len(w.nodes), func(s *shard) {
		for _, n := range s.nodes {
			sums[s.index] = combine(sums[s.index], n.Counters(), 1)
		}
	})
	for _, sum := range sums {
		total = combine(total, sum, 1)
	}
	return total
}

// combine returns a + sign·b, field by field, so that new counters need no change here.
func combine(a, b base.Counters, sign int64) base.Counters {
	sum, other := reflect.ValueOf(&a).Elem(), reflect.ValueOf(b)
	for i := range sum.NumField() {
		if sum.Field(i).CanUint() {
			sum.Field(i).SetUint(sum.Field(i).Uint() + uint64(sign)*other.Field(i).Uint())
		}
	}
	for why, count := range b.Holds {
		a.Holds[why] += uint32(sign) * count
	}
	return a
}
