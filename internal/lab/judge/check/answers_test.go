package check_test

import (
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/lab/judge/record"
	"fernmoor.example/fernmoor/internal/lab/run/scenario"
)

func TestP1NeverAWrongGateway(t *testing.T) {
	runStories(t, []story{
		{"right answers", "", func(h *history) {
			h.lookup(sec, 0, 5, retry, h.found(5, 3))
			h.lookup(sec, 0, 99, notFound)
			h.feeder(sec, h.complete(4, 5, 6, 7))
		}},
		{"another gateway", "P1", func(h *history) { h.lookup(sec, 0, 5, h.found(6, 3)) }},
		{"dead before the request", "P1", func(h *history) { h.crash(); h.lookup(10*sec+ms, 0, 5, h.found(5, 3)) }},
		{"died during the request", "", func(h *history) { h.crash(); h.lookup(10*sec-ms, 0, 5, h.found(5, 3)) }},
		{"dead by the attempt that answered", "P1", func(h *history) { h.crash(); h.lookup(10*sec-ms, 0, 5, retry, h.found(5, 3)) }},
		{"death within the clock error", "", func(h *history) {
			h.header.ClockError = 20 * ms
			h.crash()
			h.lookup(10*sec+30*ms, 0, 5, h.found(5, 3))
		}},
		{"frozen throughout", "P1", func(h *history) {
			h.on(10*sec, scenario.OpPause, 5)
			h.lookup(11*sec, 0, 5, h.found(5, 3))
			h.on(12*sec, scenario.OpResume, 5)
		}},
		{"moved while frozen, with the request in its socket", "", func(h *history) {
			h.lookup(11*sec, 0, 5, h.found(5, 3))
			h.on(10*sec, scenario.OpPause, 5)
			h.move(11*sec+60*ms, scenario.OpReaddress, 5, 40)
			h.on(11*sec+70*ms, scenario.OpResume, 5)
			h.settle(15*sec, allBut())
		}},
		{"its old address", "P1", func(h *history) {
			h.lookup(11*sec, 0, 5, h.found(5, 3))
			h.move(10*sec, scenario.OpReaddress, 5, 40)
			h.settle(15*sec, allBut())
		}},
		{"its new address", "", func(h *history) {
			h.move(10*sec, scenario.OpReaddress, 5, 40)
			h.lookup(11*sec, 0, 5, h.found(5, 3))
			h.settle(15*sec, allBut())
		}},
		{"a dead member of a refused range", "P1", func(h *history) {
			h.crash()
			h.feeder(11*sec, record.Reply{Outcome: record.Retry, Gateways: h.pointers([]int{4, 5})}, h.complete(4, 6, 7))
		}},
		{"a member outside the range", "P1", func(h *history) { h.feeder(sec, h.complete(4, 5, 6, 7, 8)) }},
		{"a member twice", "P1", func(h *history) { h.feeder(sec, h.complete(4, 5, 5, 6, 7)) }},
		{"a page that does not advance", "P1", func(h *history) {
			h.feeder(sec, record.Reply{Outcome: record.Complete, More: true, Next: id(4)})
		}},
	})
}

func stalled(reply record.Reply, wait time.Duration) record.Reply {
	reply.Stalled = wait
	return reply
}

func TestP1EveryRequestEnds(t *testing.T) {
	runStories(t, []story{
		{"late", "P1", func(h *history) { h.ask(lookupOf(sec, 0, 5), 3100*ms, h.found(5, 3)) }},
		{"late within the slack", "", func(h *history) {
			h.header.DeadlineSlack = 200 * ms
			h.ask(lookupOf(sec, 0, 5), 3100*ms, h.found(5, 3))
		}},
		{"late by its wait for the processor", "", func(h *history) { h.ask(lookupOf(sec, 0, 5), 5*sec, stalled(h.found(5, 3), 2*sec)) }},
		{"later than that wait explains", "P1", func(h *history) { h.ask(lookupOf(sec, 0, 5), 5*sec, stalled(h.found(5, 3), 1990*ms)) }},
		{"a running origin is silent", "P1", func(h *history) { h.lookup(sec, 0, 5, noAnswer, h.found(5, 3)) }},
		{"a dead origin is silent", "", func(h *history) { h.crash(); h.lookup(11*sec, 5, 0, noAnswer) }},
		{"never recorded", "P1", func(h *history) { h.requests = append(h.requests, lookupOf(sec, 0, 5)) }},
	})
}

func TestP3HopsWhenStable(t *testing.T) {
	runStories(t, []story{
		{"at the bound", "", func(h *history) { h.lookup(sec, 0, 5, h.found(5, 15)) }},
		{"over it", "P3", func(h *history) { h.lookup(sec, 0, 5, h.found(5, 16)) }},
		{"over it during repair", "", func(h *history) { h.crash(); h.lookup(11*sec, 0, 6, h.found(6, 16)) }},
		{"over a small side's bound", "P3", func(h *history) {
			h.split()
			h.lookup(20*sec, 0, 6, h.found(6, 10))
			h.settle(55*sec, allBut())
		}},
	})
}

func TestP4AcknowledgedJoinsAreFound(t *testing.T) {
	merged := func(h *history) { h.split(); h.settle(100*sec, allBut()) }
	busy := record.Traffic{From: 2 * sec, To: 3 * sec, Gateway: id(0), Datagrams: 160, PeakDatagrams: 16}
	runStories(t, []story{
		{"not found in a calm fleet", "P4", func(h *history) { h.lookup(sec, 0, 5, notFound) }},
		{"not found 29 s into a merge", "", func(h *history) { merged(h); h.lookup(79*sec, 20, 5, notFound) }},
		{"not found 30 s into a merge", "P4", func(h *history) { merged(h); h.lookup(80*sec, 20, 5, notFound) }},
		{"not found across a partition", "", func(h *history) { merged(h); h.lookup(45*sec, 20, 5, notFound) }},
		{"not found on its own side", "P4", func(h *history) { merged(h); h.lookup(45*sec, 0, 5, notFound) }},
		{"refused for 10 s", "P4", func(h *history) { h.lookup(sec, 0, 5, retry) }},
		{"an absent id refused for 10 s", "P4", func(h *history) { h.lookup(sec, 0, 99, retry) }},
		{"a feeder refused for 10 s", "P4", func(h *history) { h.feeder(sec, retry) }},
		{"refused by an origin that asks too much", "", func(h *history) { h.flood(sec, 0); h.lookup(sec, 0, 5, retry) }},
		{"refused just within the origin's budget", "P4", func(h *history) { h.lookup(sec, 0, 5, retry); h.burst(sec, 0, 1500) }},
		{"refused while only the target asks too much", "P4", func(h *history) { h.flood(sec, 5); h.lookup(sec, 0, 5, retry) }},
		{"refused by an origin that only sends much", "P4", func(h *history) { h.add(busy); h.lookup(sec, 0, 5, retry) }},
		{"refused while only a bystander is busy", "P4", func(h *history) { h.add(busy); h.lookup(sec, 1, 5, retry) }},
		{"refused in a small burst of requests", "P4", func(h *history) {
			h.add(busy)
			for range fleetSize {
				h.lookup(2*sec, 1, 5, retry)
			}
		}},
		{"a crashed id and its feeder, refused during repair", "", func(h *history) { h.crash(); h.lookup(11*sec, 0, 5, retry); h.feeder(11*sec, retry) }},
		{"the same id, refused 30 s on", "P4", func(h *history) { h.crash(); h.lookup(40*sec, 0, 5, retry) }},
		{"omitted once stable, soon after a merge", "P4", func(h *history) {
			h.split()
			h.settle(55*sec, allBut())
			h.feeder(56*sec, h.complete(4, 6, 7))
		}},
		{"omitted between two pages", "P4", func(h *history) {
			first := h.complete(4)
			first.More, first.Next = true, id(6)
			h.feeder(sec, first, h.complete(6, 7))
		}},
		{"two whole pages", "", func(h *history) {
			first := h.complete(4, 5)
			first.More, first.Next = true, id(6)
			h.feeder(sec, first, h.complete(6, 7))
		}},
	})
}

func TestP9TroubleStaysLocal(t *testing.T) {
	crashLoop := func(h *history) {
		for at := 10 * sec; at < h.Length; at += 10 * sec {
			h.on(at, scenario.OpStop, 5)
			h.move(at+5*sec, scenario.OpStart, 5, 5)
		}
	}
	cutOff := func(h *history) { h.block(10*sec, []int{5}, []int{4, 6}) }
	runStories(t, []story{
		{"a crash stops answers about a live gateway", "P9", func(h *history) { h.crash(); h.lookup(11*sec, 0, 6, retry) }},
		{"a crash stops answers about an absent id", "P9", func(h *history) { h.crash(); h.lookup(11*sec, 0, 99, retry) }},
		{"a crash loop stops answers about itself", "", func(h *history) { crashLoop(h); h.lookup(100*sec, 0, 5, retry) }},
		{"about its neighbor", "P9", func(h *history) { crashLoop(h); h.lookup(100*sec, 0, 6, retry) }},
		{"about its feeder, as one crash would", "", func(h *history) { crashLoop(h); h.feeder(20*sec, retry) }},
		{"about its feeder, for longer", "P9", func(h *history) { crashLoop(h); h.feeder(50*sec, retry) }},
		{"a block stops answers about a feeder, as a crash would", "", func(h *history) { cutOff(h); h.feeder(20*sec, retry) }},
		{"for longer", "P9", func(h *history) { cutOff(h); h.feeder(50*sec, retry) }},
		{"a block from everyone does not name everyone", "P9", func(h *history) {
			h.block(10*sec, []int{5}, allBut())
			h.lookup(50*sec, 0, 20, retry)
		}},
		{"a slow link is no fault", "P4", func(h *history) { h.slow(5, sec); h.feeder(50*sec, retry) }},
		{"nobody is left to ask", "", func(h *history) {
			h.on(10*sec, scenario.OpStop, allBut(0)...)
			h.settle(15*sec, []int{0})
			h.lookup(50*sec, 0, 99, retry)
		}},
	})
}

func pause(h *history) {
	h.on(10*sec, scenario.OpPause, 5)
	h.settle(15*sec, allBut(5))
	h.on(20*sec, scenario.OpResume, 5)
	h.settle(25*sec, allBut())
}

func TestP8NotFoundIsEarned(t *testing.T) {
	restart := func(h *history) {
		h.crash()
		h.move(20*sec, scenario.OpStart, 5, 40)
		h.add(record.Neighbor{At: 20500 * ms, Gateway: id(5), Peer: h.pointer(6)})
		h.join(21*sec, 5)
		h.settle(25*sec, allBut())
	}
	runStories(t, []story{
		{"a neighbor crashed", "P8", func(h *history) { h.crash(); h.lookup(11*sec, 0, 6, notFound) }},
		{"dropped from a range as a neighbor crashed", "P8", func(h *history) { h.crash(); h.feeder(11*sec, h.complete(4, 7)) }},
		{"it crashed itself", "", func(h *history) {
			h.crash()
			h.lookup(10*sec-ms, 0, 5, notFound)
			h.feeder(11*sec, h.complete(4, 6, 7))
		}},
		{"before its acknowledgement", "", func(h *history) { restart(h); h.lookup(21*sec-ms, 0, 5, notFound) }},
		{"after its acknowledgement", "P8", func(h *history) { restart(h); h.lookup(21*sec, 0, 5, notFound) }},
		{"after it withdrew because a neighbor crashed", "P8", func(h *history) {
			h.crash()
			h.add(record.Join{At: 11 * sec, Gateway: id(6), Withdrawn: true})
			h.lookup(12*sec, 0, 6, notFound)
			h.join(13*sec, 6)
		}},
		{"after its own pause", "", func(h *history) { pause(h); h.lookup(21*sec, 0, 5, notFound) }},
		{"after its own pause, once stable", "P8", func(h *history) { pause(h); h.lookup(26*sec, 0, 5, notFound) }},
		{"from a waking origin's old view", "P8", func(h *history) { pause(h); h.lookup(21*sec, 5, 6, notFound) }},
		{"from a gateway with nobody to ask", "P8", func(h *history) {
			h.coldLine(nil)
			h.lookup(sec, 0, 99, notFound)
		}},
		{"across a partition that has only just begun", "P8", func(h *history) {
			h.west(10*sec, scenario.OpPartition)
			h.lookup(11*sec, 0, 31, notFound)
			h.west(13*sec, scenario.OpHeal)
		}},
		{"across a partition, after a verdict's silence", "", func(h *history) {
			h.split()
			h.lookup(12*sec, 20, 5, notFound)
			h.lookup(12*sec, 0, 99, notFound)
			h.settle(55*sec, allBut())
		}},
		{"with witnesses, across a partition that may yet be a fade", "P8", func(h *history) {
			h.fault(scenario.Fault{At: 10 * sec, Op: scenario.OpPartition, Group: h.group([]int{5, 6})})
			h.lookup(11*sec, 20, 5, notFound)
			h.settle(15*sec, allBut(5, 6), []int{5, 6})
		}},
		{"from a gateway that has not joined", "P8", func(h *history) {
			h.add(record.Join{At: sec, Gateway: id(5), Withdrawn: true})
			h.lookup(2*sec, 5, 99, notFound)
			h.join(3*sec, 5)
		}},
		{"from the last survivor of faults at t=0", "P8", func(h *history) {
			h.on(0, scenario.OpStop, allBut(0)...)
			h.lookup(sec, 0, 99, notFound)
			h.settle(5*sec, []int{0})
		}},
	})
}

func TestP8ASilenceMayYetBeAFade(t *testing.T) {
	pauseAfterFade := func(gap time.Duration) func(*history) {
		return func(h *history) {
			h.slow(5, 20*ms)
			h.fade(8800*ms-gap, 1200*ms, 5)
			pause(h)
			h.feeder(11*sec, h.complete(4, 6, 7))
		}
	}
	blockAfterFade := func(gap, length time.Duration, to []int) func(*history) {
		return func(h *history) {
			h.fade(8800*ms, 1200*ms, 5)
			h.block(10*sec+gap, []int{5}, to)
			h.fault(scenario.Fault{At: 10*sec + gap + length, Op: scenario.OpUnblock, Group: h.group([]int{5}), To: h.group(to)})
			h.lookup(10200*ms, 31, 5, notFound)
		}
	}
	runStories(t, []story{
		{"in a pause that may yet be a fade", "P8", func(h *history) { pause(h); h.feeder(11*sec, h.complete(4, 6, 7)) }},
		{"in a pause that a fade ran into", "", func(h *history) {
			h.fade(9*sec, 1200*ms, 5)
			pause(h)
			h.feeder(11*sec, h.complete(4, 6, 7))
		}},
		{"in a pause just after a fade", "P8", func(h *history) {
			h.fade(8500*ms, 1200*ms, 5)
			pause(h)
			h.feeder(11*sec, h.complete(4, 6, 7))
		}},
		{"in a pause that began before any try could arrive after a fade", "", pauseAfterFade(19 * ms)},
		{"in a pause that began once a try could", "P8", pauseAfterFade(21 * ms)},
		{"after a fade that ran into a block toward all", "", blockAfterFade(-100*ms, 800*ms, allBut(5))},
		{"after a fade that ran into a block toward all but one", "P8", blockAfterFade(-100*ms, 800*ms, allBut(5, 4))},
		{"after a fade and a block that were no longer than a fade together", "P8", blockAfterFade(-100*ms, 400*ms, allBut(5))},
		{"after a fade and a block with a gap between", "P8", blockAfterFade(50*ms, 800*ms, allBut(5))},
		{"in a pause that a block ran into", "", func(h *history) {
			h.block(9*sec, []int{5}, []int{4})
			pause(h)
			h.feeder(11*sec, h.complete(4, 6, 7))
		}},
		{"in a brief pause that a block ran into", "P8", func(h *history) {
			h.block(9*sec, []int{5}, []int{4})
			h.on(10*sec, scenario.OpPause, 5)
			h.feeder(11*sec, h.complete(4, 6, 7))
			h.on(11200*ms, scenario.OpResume, 5)
		}},
		{"in a pause while only others are blocked", "P8", func(h *history) {
			h.block(9*sec, []int{6}, []int{4})
			pause(h)
			h.feeder(11*sec, h.complete(4, 6, 7))
		}},
		{"in a longer pause", "", func(h *history) { pause(h); h.feeder(12*sec, h.complete(4, 6, 7)) }},
	})
}

func TestP8NotFoundWithNobodyLeftOnOneSide(t *testing.T) {
	lastSurvivor := func(h *history) {
		h.on(10*sec, scenario.OpStop, allBut(0)...)
		h.settle(15*sec, []int{0})
	}
	lastGoes := func(h *history, clean bool) {
		h.fault(scenario.Fault{At: 10 * sec, Op: scenario.OpStop, ID: id(31), Clean: clean})
		h.settle(15*sec, allBut(31))
	}
	runStories(t, []story{
		{"from the last survivor, whose table still names the dead", "P8", func(h *history) { lastSurvivor(h); h.lookup(11*sec, 0, 99, notFound) }},
		{"from the last survivor, for its own end of the line", "", func(h *history) { lastSurvivor(h); h.lookup(11*sec, 0, -1, notFound) }},
		{"the last of the line has only just died", "P8", func(h *history) { lastGoes(h, false); h.lookup(11*sec, 0, 31, notFound) }},
		{"the last of the line said goodbye", "", func(h *history) { lastGoes(h, true); h.lookup(11*sec, 0, 31, notFound) }},
		{"from the last survivor, however long the silence", "P8", func(h *history) { lastSurvivor(h); h.lookup(14*sec, 0, 9, notFound) }},
		{"from the last survivor, with the others' datagrams on their way", "", func(h *history) {
			lastSurvivor(h)
			h.lookup(10*sec+400*ms, 0, 99, notFound)
		}},
		{"from the last survivor, with a slow gateway's on their way", "", func(h *history) {
			h.slow(9, 1400*ms)
			lastSurvivor(h)
			h.lookup(11300*ms, 0, 99, notFound)
		}},
		{"from the last survivor, once the slow ones have arrived", "P8", func(h *history) {
			h.slow(9, 1400*ms)
			lastSurvivor(h)
			h.lookup(11600*ms, 0, 99, notFound)
		}},
		{"from the last survivor, once those have arrived", "P8", func(h *history) { lastSurvivor(h); h.lookup(10*sec+600*ms, 0, 99, notFound) }},
		{"the last of the line had moved unannounced before it died", "", func(h *history) {
			h.move(5*sec, scenario.OpReaddress, 31, 33)
			lastGoes(h, false)
			h.lookup(11*sec, 0, 31, notFound)
		}},
		{"from the last survivor, once it has no neighbor", "P8", func(h *history) { lastSurvivor(h); h.lookup(16*sec, 0, 99, notFound) }},
	})
}

func TestP8HoldsWhileANeighborReachesABlockedGateway(t *testing.T) {
	miss := func(h *history) { h.crash(); h.lookup(11*sec, 20, 16, notFound) }
	runStories(t, []story{
		{"it is blocked from the origin", "P8", func(h *history) { h.block(5*sec, []int{16}, []int{20}); miss(h) }},
		{"it is blocked from its neighbors", "P8", func(h *history) { h.block(5*sec, []int{16}, neighborsOf(16)); miss(h) }},
		{"it is blocked from all but one neighbor", "P8", func(h *history) { h.block(5*sec, []int{16}, allBut(15, 16)); miss(h) }},
		{"one pair of others ties its district", "P8", func(h *history) {
			h.block(5*sec, span(13, 18), allBut(span(12, 18)...))
			h.block(5*sec, []int{12}, allBut(span(11, 18)...))
			miss(h)
		}},
		{"that neighbor was down when the block began", "", func(h *history) {
			h.on(4*sec, scenario.OpStop, 15)
			h.block(5*sec, []int{16}, allBut(15, 16))
			h.move(9*sec, scenario.OpStart, 15, 15)
			h.settle(9100*ms, allBut())
			miss(h)
		}},
		{"that neighbor was back within a fade", "P8", func(h *history) {
			h.on(3*sec, scenario.OpStop, 15)
			h.block(5*sec, []int{16}, allBut(15, 16))
			h.move(6*sec, scenario.OpStart, 15, 15)
			h.settle(6100*ms, allBut())
			miss(h)
		}},
		{"that neighbor knows nobody, and nobody knows it", "", func(h *history) {
			h.on(sec, scenario.OpStop, 15)
			h.fault(scenario.Fault{At: 2 * sec, Op: scenario.OpStart, ID: id(15), Slot: 40, Disk: scenario.DiskEmpty})
			h.settle(4*sec, allBut(15))
			h.block(5*sec, []int{16}, allBut(15, 16))
			h.lookup(11*sec, 20, 16, notFound)
		}},
		{"that neighbor has just started, and has met nobody", "", func(h *history) {
			h.on(8*sec, scenario.OpStop, 15)
			h.move(8100*ms, scenario.OpStart, 15, 15)
			h.block(9*sec, []int{16}, allBut(15, 16))
			miss(h)
		}},
		{"that neighbor dropped its table", "P8", func(h *history) {
			h.add(record.Table{At: 4 * sec, Gateway: id(15)})
			h.block(5*sec, []int{16}, allBut(15, 16))
			miss(h)
		}},
		{"that neighbor was paused twice, each time for under a fade", "P8", func(h *history) {
			h.block(5*sec, []int{16}, allBut(15, 16))
			for _, at := range []time.Duration{6 * sec, 7200 * ms} {
				h.on(at, scenario.OpPause, 15)
				h.on(at+800*ms, scenario.OpResume, 15)
			}
			miss(h)
		}},
		{"that neighbor was paused only while it was down itself", "P8", func(h *history) {
			h.block(sec, []int{16}, allBut(15, 16))
			h.on(2*sec, scenario.OpStop, 16)
			h.on(3*sec, scenario.OpPause, 15)
			h.on(6*sec, scenario.OpResume, 15)
			h.move(7*sec, scenario.OpStart, 16, 16)
			h.settle(7100*ms, allBut())
			h.join(8*sec, 16)
			miss(h)
		}},
		{"it is blocked from everyone", "", func(h *history) { h.block(5*sec, []int{16}, allBut(16)); miss(h) }},
	})
}

func TestP8HoldsOnlyWhereItsTextDoes(t *testing.T) {
	miss := func(h *history) { h.crash(); h.lookup(11*sec, 20, 16, notFound) }
	plant := func(h *history, at time.Duration) {
		h.fault(scenario.Fault{At: at, Op: scenario.OpCorrupt, ID: id(30), Pointers: []scenario.Planted{{Pointer: h.pointer(2)}}})
	}
	runStories(t, []story{
		{"garbage was planted", "", func(h *history) { plant(h, 10*sec); miss(h) }},
		{"garbage was planted, and cleared", "P8", func(h *history) { plant(h, 5*sec); miss(h) }},
		{"other variables were scrambled", "", func(h *history) { h.on(5*sec, scenario.OpCorrupt, 30); h.lookup(34*sec, 20, 16, notFound) }},
		{"30 s ago", "P4", func(h *history) { h.on(5*sec, scenario.OpCorrupt, 30); h.lookup(35*sec, 20, 16, notFound) }},
		{"true pointers were introduced", "P8", func(h *history) { h.on(10*sec, scenario.OpIntroduce, 30); miss(h) }},
		{"others' links are dead", "P8", func(h *history) { h.degrade(5*sec, scenario.Link{Loss: 1}, span(0, 10)...); miss(h) }},
		{"most links are dead, but not theirs", "P8", func(h *history) { h.degrade(5*sec, scenario.Link{Loss: 1}, allBut(16, 20)...); miss(h) }},
		{"garbage was meant for a gateway that is off", "P8", func(h *history) { h.crash(); h.on(20*sec, scenario.OpCorrupt, 5); h.lookup(21*sec, 20, 16, notFound) }},
		{"others are blocked", "P8", func(h *history) { h.west(5*sec, scenario.OpBlock); miss(h) }},
		{"all links are worse than field links", "P8", func(h *history) { h.Links["field"] = scenario.Link{Loss: 0.1}; miss(h) }},
		{"its link loses 30%", "P8", func(h *history) { h.degrade(5*sec, scenario.Link{Loss: 0.3}, 16); miss(h) }},
		{"its link loses 40%", "", func(h *history) { h.degrade(5*sec, scenario.Link{Loss: 0.4}, 16); miss(h) }},
		{"its link faded for 1.5 s", "P8", func(h *history) { h.fade(9*sec, 1500*ms, 16); miss(h) }},
		{"its link faded for longer", "", func(h *history) { h.fade(9*sec, 1600*ms, 16); miss(h) }},
		{"its round trip has long been 3 s", "P8", func(h *history) { h.slow(16, 1480*ms); miss(h) }},
		{"its round trip has long been 4 s", "", func(h *history) { h.slow(16, 2*sec); miss(h) }},
		{"its round trip has just grown to 2 s", "", func(h *history) { h.degrade(5*sec, scenario.Link{Delay: sec}, 16); miss(h) }},
		{"the fleet started cold, and is not yet exact", "", func(h *history) {
			h.coldLine(span(1, fleetSize))
			h.join(sec, allBut()...)
			h.add(record.Neighbor{At: sec, Gateway: id(20), Peer: h.pointer(19)})
			miss(h)
		}},
		{"the survivors have lost their last neighbor in common", "P8", func(h *history) {
			h.on(10*sec, scenario.OpStop, allBut(3, 4, 24, 25)...)
			h.settle(10*sec, []int{3, 4}, []int{24, 25})
			h.lookup(11*sec, 3, 24, notFound)
			h.settle(15*sec, []int{3, 4, 24, 25})
		}},
	})
}

func TestABlockedSeedIsALinkUnlessNobodyHearsItsHolder(t *testing.T) {
	// Gateway 0 comes back with a seed in the east, long after the last pointer between the sides has gone.
	west, east := span(0, 16), span(16, 32)
	blockedFrom := func(deaf []int) func(*history) {
		return func(h *history) {
			for gateway := range 32 {
				kept := h.pointers([]int{gateway ^ 1})
				h.fault(scenario.Fault{At: sec, Op: scenario.OpCorrupt, ID: id(gateway), Replace: true, Pointers: []scenario.Planted{{Pointer: kept[0]}}})
			}
			h.settle(sec, west, east)
			h.on(2*sec, scenario.OpStop, 0)
			h.block(3*sec, []int{0}, deaf)
			h.move(4*sec, scenario.OpStart, 0, 0)
			h.lookup(40*sec, 8, 24, notFound)
			h.Length = 50 * sec
		}
	}
	runStories(t, []story{
		{"nobody hears it", "", blockedFrom(allBut(0))},
		{"one of its side hears it", "P8", blockedFrom(allBut(0, 1))},
		{"its seed hears it", "P8", blockedFrom(allBut(0, 31))},
	})
}

func TestTheEdgesOfP8(t *testing.T) {
	// Gateway 31 asks for gateway 5. With unsettled, the fleet is not exact from 9 s to 60 s, so time to recover is an excuse.
	unsettled := func(h *history) {
		h.add(record.Table{At: 9 * sec, Gateway: id(20), Neighbors: h.pointers([]int{19, 21})})
		h.settle(60*sec, span(0, fleetSize))
	}
	pause := func(h *history, at, length time.Duration, gateway int) {
		h.on(at, scenario.OpPause, gateway)
		h.on(at+length, scenario.OpResume, gateway)
	}
	restart := func(h *history, at time.Duration) {
		h.move(at, scenario.OpStart, 5, 5)
		h.join(at+sec, 5)
	}
	junkInPause := func(h *history) {
		h.on(10*sec, scenario.OpPause, 12)
		h.on(11*sec, scenario.OpCorrupt, 12)
		h.on(50*sec, scenario.OpResume, 12)
		h.settle(15*sec, allBut(12))
		h.settle(51*sec, span(0, fleetSize))
	}
	deniedAt := func(at time.Duration, steps ...func(*history)) func(*history) {
		return func(h *history) {
			for _, step := range steps {
				step(h)
			}
			h.lookup(at, 31, 5, notFound)
		}
	}
	link := neighborsOf(5)[0]
	oneLink := func(h *history) { h.block(8*sec, []int{5}, allBut(5, link)) }
	runStories(t, []story{
		{"junk that wakes with its gateway", "", deniedAt(52*sec, junkInPause)},
		{"junk that is still asleep", "P8", deniedAt(20*sec, junkInPause)},
		{"junk that woke 30 s ago", "P4", deniedAt(81*sec, junkInPause)},
		{"after a pause of 1.6 s", "", deniedAt(15*sec, unsettled, func(h *history) { pause(h, 10*sec, 1600*ms, 5) })},
		{"after a pause of 1.5 s", "P8", deniedAt(15*sec, unsettled, func(h *history) { pause(h, 10*sec, 1500*ms, 5) })},
		{"after a fade that ran into a brief pause", "", deniedAt(15*sec, unsettled, func(h *history) {
			h.fade(9*sec, 1200*ms, 5)
			pause(h, 10*sec, sec, 5)
		})},
		{"after a pause and then a restart", "P8", deniedAt(20*sec, unsettled, func(h *history) {
			pause(h, 10*sec, 5*sec, 5)
			restart(h, 16*sec)
		})},
		{"after the origin's outage", "P8", deniedAt(26*sec, unsettled, func(h *history) { h.fade(10*sec, 15*sec, 31) })},
		{"after the origin's outage, in which it restarted", "P8", deniedAt(26*sec, unsettled, func(h *history) {
			h.fade(10*sec, 15*sec, 31)
			restart(h, 16*sec)
		})},
		{"while its only link is sound", "P8", deniedAt(16*sec, unsettled, oneLink)},
		{"after a fade of its only link", "P8", deniedAt(16*sec, unsettled, oneLink, func(h *history) { h.fade(10*sec, 1500*ms, link) })},
		{"after an outage of its only link", "", deniedAt(16*sec, unsettled, oneLink, func(h *history) { h.fade(10*sec, 5*sec, link) })},
		{"after an outage of the origin's only link", "P8", deniedAt(16*sec, unsettled, func(h *history) {
			h.block(8*sec, []int{31}, allBut(31, link))
			h.fade(10*sec, 5*sec, link)
		})},
	})
}

// Gateway 31 is last on the line, so nobody can vouch for the ids above it.
func TestAFadeThatRunsIntoACrashIsOneSilence(t *testing.T) {
	crashAfterFade := func(fade time.Duration) func(*history) {
		return func(h *history) {
			h.fade(9*sec, fade, 31)
			h.on(10*sec, scenario.OpStop, 31)
			h.lookup(10600*ms, 5, 31, notFound)
			h.settle(15*sec, allBut(31))
		}
	}
	runStories(t, []story{{"unbroken", "", crashAfterFade(1200 * ms)}, {"heard between", "P8", crashAfterFade(900 * ms)}})
}

// Everyone loses power at 10 s and returns at 12 s. The fleet is not exact until 26 s.
func TestABlackStartExcusesNoDenialOfTheAcknowledged(t *testing.T) {
	blackStart := func(reply record.Reply) func(*history) {
		return func(h *history) {
			h.on(10*sec, scenario.OpStop, span(0, fleetSize)...)
			for gateway := range fleetSize {
				h.move(12*sec, scenario.OpStart, gateway, scenario.Slot(gateway))
			}
			h.settle(13*sec, allBut(20))
			h.join(14*sec, span(0, fleetSize)...)
			h.lookup(15*sec, 31, 5, reply)
			h.settle(26*sec, span(0, fleetSize))
		}
	}
	runStories(t, []story{{"denied", "P8", blackStart(notFound)}, {"refused", "", blackStart(retry)}})
}
