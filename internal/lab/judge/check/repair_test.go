package check_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/lab/judge/oracle"
	"fernmoor.example/fernmoor/internal/lab/judge/record"
	"fernmoor.example/fernmoor/internal/lab/run/scenario"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

func (h *history) size(at time.Duration, gateway, temporary int) {
	h.add(record.TableSize{At: at, Gateway: id(gateway), Stable: 10, Temporary: temporary})
}

// bystander is no neighbor of the last two gateways.
func bystander() int { return allBut(slices.Concat(neighborsOf(30), neighborsOf(31))...)[0] }

func TestP2RepairsIntoExactlySkipPlus(t *testing.T) {
	stop := func(h *history) { h.on(10*sec, scenario.OpStop, 5) }
	runStories(t, []story{
		{"just in time", "", func(h *history) { stop(h); h.settle(100*sec, allBut(5)) }},
		{"just too late", "P2", func(h *history) { stop(h); h.settle(100*sec+ms, allBut(5)) }},
		{"never", "P2", stop},
		{"the run is too short to tell", "", func(h *history) { stop(h); h.Length = 99 * sec }},
		{"the scenario's own deadline", "target", func(h *history) {
			h.crash()
			h.Phases = []scenario.Phase{{Name: "storm", From: 10 * sec, To: 20 * sec, LastFault: 10 * sec, ConvergedBy: new(14 * sec)}}
		}},
		{"it does not last", "P2", func(h *history) {
			h.add(record.Neighbor{At: 120 * sec, Gateway: id(0), Change: record.Removed, Peer: h.pointer(1)})
			h.settle(121*sec, allBut())
		}},
		{"one neighbor too many", "P2", func(h *history) {
			h.add(record.Neighbor{At: sec, Gateway: id(0), Peer: scenario.Pointer{ID: 7, Slot: 50}})
		}},
		{"a neighbor at its old address", "P2", func(h *history) { h.move(10*sec, scenario.OpReaddress, 5, 40) }},
		{"no table was ever recorded", "P2", func(h *history) { h.events = nil }},
		{"temporary pointers drain", "", func(h *history) { h.crash(); h.size(11*sec, 4, 3); h.size(60*sec, 4, 0) }},
		{"temporary pointers stay", "P2", func(h *history) { h.crash(); h.size(11*sec, 4, 3) }},
		{"temporary pointers come back to stay", "P2", func(h *history) { h.size(11*sec, 4, 3) }},
		{"a standing block is a fault that has not stopped", "", func(h *history) { h.west(5*sec, scenario.OpBlock); stop(h) }},
		{"but only beside the gateways that it names", "P2", func(h *history) { h.block(5*sec, []int{30}, []int{31}); stop(h) }},
		{"nor does it let others keep temporary pointers", "P2", func(h *history) { h.block(5*sec, []int{30}, []int{31}); h.size(11*sec, bystander(), 3) }},
		{"nor go unacknowledged", "P6", func(h *history) {
			h.block(5*sec, []int{30}, []int{31})
			h.move(20*sec, scenario.OpStart, bystander(), scenario.Slot(bystander()))
			h.settle(25*sec, allBut())
		}},
		{"a slow link is no fault", "P2", func(h *history) { h.degrade(5*sec, scenario.Link{Delay: 100 * ms}, 4); stop(h) }},
		{"a round trip of 1.5 s stretches the bound", "", func(h *history) { h.slow(20, 730*ms); stop(h); h.settle(140*sec, allBut(5)) }},
		{"by no more than half", "P2", func(h *history) { h.slow(20, 730*ms); stop(h); h.settle(147*sec, allBut(5)) }},
		{"a split of the gateways' own making", "P2", func(h *history) {
			h.settle(5*sec, span(0, 10), span(10, fleetSize))
			h.degrade(10*sec, scenario.Link{Delay: ms}, 4)
		}},
		{"an unblock starts the clock", "P2", func(h *history) {
			h.west(5*sec, scenario.OpBlock)
			stop(h)
			h.west(20*sec, scenario.OpUnblock)
		}},
	})
}

func TestP2NeedsWeakConnectivityAndNoMore(t *testing.T) {
	halves := func(h *history) {
		h.settle(5*sec, span(0, 10), span(10, fleetSize))
		h.join(5*sec, allBut()...)
	}
	runStories(t, []story{
		{"two lines become two overlays", "", func(h *history) { h.coldLine(allBut(0, 10)); halves(h) }},
		{"one line becomes two overlays", "P2", func(h *history) { h.coldLine(allBut(0)); halves(h) }},
		{"the only bridge names a wrong id", "P2", func(h *history) {
			h.coldLine(allBut(0, 10))
			h.Pointers = append(h.Pointers, scenario.Holding{Holder: id(0), Pointer: scenario.Pointer{ID: 7, Slot: 20}})
			halves(h)
		}},
		{"the only bridge has a silent address", "", func(h *history) {
			h.coldLine(allBut(0, 10))
			h.Pointers = append(h.Pointers, scenario.Holding{Holder: id(0), Pointer: scenario.Pointer{ID: id(20), Slot: 50}})
			halves(h)
		}},
		{"a joiner ignores its live seed", "P2", func(h *history) { h.crash(); h.move(20*sec, scenario.OpStart, 5, 40) }},
		{"a joiner has no way in", "", func(h *history) {
			h.crash()
			h.fault(scenario.Fault{At: 20 * sec, Op: scenario.OpStart, ID: id(5), Slot: 40, Disk: scenario.DiskEmpty})
		}},
		{"a joiner ignores its disk", "P2", func(h *history) {
			h.crash()
			h.fault(scenario.Fault{At: 20 * sec, Op: scenario.OpStart, ID: id(5), Slot: 40, Disk: scenario.DiskKept})
		}},
		{"each side of a partition repairs", "", func(h *history) {
			h.west(10*sec, scenario.OpPartition)
			halves(h)
		}},
		{"one side does not", "P2", func(h *history) {
			h.west(10*sec, scenario.OpPartition)
			h.settle(15*sec, span(0, 10))
		}},
	})
}

func TestP3ReportsSkipPlusOwnHighDegree(t *testing.T) {
	// One gateway whose first bit is unlike all the others' is everyone's neighbor.
	const size = 40
	h := &history{header: record.Header{Writer: "test"}, Scenario: &scenario.Scenario{Length: sec, Slots: size}}
	for gateway := 0; len(h.Fleet) < size; gateway++ {
		h.slots = append(h.slots, scenario.Slot(len(h.Fleet)))
		if first := oracle.Bits(skipplus.DefaultNetwork, id(gateway)) >> 63; (first == 1) == (len(h.Fleet) == 0) {
			h.Fleet = append(h.Fleet, scenario.Gateway{ID: id(gateway), Slot: h.slots[gateway], Up: true})
		}
	}
	var members []int
	for _, g := range h.Fleet {
		members = append(members, int(g.ID/id(0))-1)
	}
	h.settle(0, members)
	r := h.check(t)
	requireBroken(t, r, "")
	if !r.Peak.OverDegreeCap || r.Peak.ExactNeighbors != size-1 || !strings.Contains(r.Summary(), "above 6·log2 n") {
		t.Errorf("peak %+v:\n%s", r.Peak, r.Summary())
	}
}

func TestP5NeverFloods(t *testing.T) {
	send := func(h *history, from, apart time.Duration, count, bytes int) {
		meter := record.NewMeter(id(3), scenario.DefaultRound, func(e record.Event) { h.add(e) })
		for i := range time.Duration(count) {
			meter.Sent(from+i*apart, bytes)
		}
		meter.Flush()
	}
	plant := func(h *history) {
		h.fault(scenario.Fault{At: 10 * sec, Op: scenario.OpCorrupt, ID: id(3), Pointers: slices.Repeat([]scenario.Planted{{}}, 5000)})
		h.size(10*sec, 3, 5000)
		h.size(11*sec, 3, 3000)
		h.size(20*sec, 3, 0)
	}
	runStories(t, []story{
		{"the whole budget, round after round", "", func(h *history) { send(h, sec, scenario.DefaultRound/32, 3200, 312) }},
		{"a datagram too many", "P5", func(h *history) { send(h, sec, ms, 33, 100) }},
		{"too many across the turn of a round", "P5", func(h *history) { send(h, sec-16*ms, ms, 33, 100) }},
		{"too many across a restart", "P5", func(h *history) {
			meter := &record.Meter{}
			for boot := range time.Duration(2) {
				previous := meter
				meter = record.NewMeter(id(3), scenario.DefaultRound, func(e record.Event) { h.add(e) })
				meter.Follow(previous)
				for range 17 {
					meter.Sent(sec+boot*50*ms, 100)
				}
				meter.Flush()
			}
		}},
		{"too many before t=0", "P5", func(h *history) { send(h, -sec, ms, 33, 100) }},
		{"a raised budget", "", func(h *history) { h.RoundDatagrams = 64; send(h, sec, ms, 64, 312) }},
		{"a lowered budget", "P5", func(h *history) { h.RoundDatagrams = 8; send(h, sec, ms, 9, 100) }},
		{"too many bytes", "P5", func(h *history) { send(h, sec, ms, 9, 1200) }},
		{"too long a datagram", "P5", func(h *history) { send(h, sec, ms, 1, 1201) }},
		{"a table past its cap", "P5", func(h *history) { h.size(sec, 3, 2039); h.size(2*sec, 3, 0) }},
		{"planted state drains", "", plant},
		{"planted state grows again", "P5", func(h *history) { plant(h); h.size(12*sec, 3, 3001) }},
	})
}

func TestP6ScaleFailuresAreSurvived(t *testing.T) {
	rejoin := func(h *history) {
		h.crash()
		h.move(20*sec, scenario.OpStart, 5, 5)
		h.settle(25*sec, allBut())
	}
	runStories(t, []story{
		{"a rejoin is acknowledged", "", func(h *history) { rejoin(h); h.join(25*sec, 5) }},
		{"a rejoin never is", "P6", rejoin},
		{"a lookup loops", "P6", func(h *history) { h.crash(); h.lookup(11*sec, 0, 6, h.found(6, fleetSize)) }},
		{"lookups starve repair", "P6", func(h *history) {
			h.on(10*sec, scenario.OpStop, 5)
			h.add(record.Traffic{From: 10 * sec, To: 20 * sec, Gateway: id(6), Datagrams: 3200, PeakDatagrams: 32})
			for range 10 * fleetSize {
				h.lookup(11*sec, 0, 6, h.found(6, 2))
			}
		}},
	})
}

func TestP6ALoopShowsInAFleetOfAnySize(t *testing.T) {
	for hops, breaks := range map[int]string{16: "", 17: "P6"} {
		h := newHistory(1000)
		h.lookup(sec, 0, 600, h.found(600, hops))
		requireBroken(t, h.check(t), breaks)
	}
}

func TestP7PartitionsHeal(t *testing.T) {
	runStories(t, []story{
		{"the sides merge", "", func(h *history) { h.split(); h.settle(60*sec, allBut()) }},
		{"the sides forgot each other", "P7", (*history).split},
		{"no remembered address answers", "", func(h *history) {
			h.west(10*sec, scenario.OpPartition)
			h.settle(15*sec, span(0, 10), span(10, fleetSize))
			for gateway := range fleetSize {
				h.move(20*sec, scenario.OpReaddress, gateway, scenario.Slot(fleetSize+gateway))
			}
			h.settle(20*sec, span(0, 10), span(10, fleetSize))
			h.west(50*sec, scenario.OpHeal)
		}},
	})
}
