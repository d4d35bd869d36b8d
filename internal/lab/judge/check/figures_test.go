package check_test

import (
	"errors"
	"flag"
	"math/rand/v2"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/lab/judge/record"
	"fernmoor.example/fernmoor/internal/lab/judge/report"
	"fernmoor.example/fernmoor/internal/lab/run/scenario"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// requireFigures takes each figure's name to what it is and what it should be.
func requireFigures(t *testing.T, figures map[string][2]float64) {
	t.Helper()
	for name, figure := range figures {
		if figure[0] != figure[1] {
			t.Errorf("%s is %v, want %v", name, figure[0], figure[1])
		}
	}
}

func TestStormP99IsTheWorstWindowOfLookupsThatCouldSucceed(t *testing.T) {
	h := newHistory(fleetSize)
	h.crash()
	for range 900 {
		h.lookup(sec, 0, 6, h.found(6, 2))
	}
	for range 98 {
		h.lookup(11*sec, 0, 6, h.found(6, 2))
	}
	h.ask(lookupOf(11*sec, 0, 6), 2*sec, h.found(6, 2))
	h.lookup(11*sec, 0, 6, retry)
	// None of these is timed: the target is dead, or the origin is.
	h.lookup(11*sec, 0, 5, retry)
	h.lookup(11*sec, 5, 0, noAnswer)
	r := h.check(t)
	requireFigures(t, map[string][2]float64{
		"count": {float64(r.Lookups.Count), 1002}, "timed": {float64(r.Lookups.Timed), 1000},
		"p99": {r.Lookups.P99MS, 100}, "storm p99": {r.Lookups.StormP99MS, 2000},
		"found in 3 s": {r.Lookups.WorstWindowFoundIn3S, 0.99}, "gave up": {float64(r.Lookups.GaveUp), 1},
		"absent p99": {r.Lookups.AbsentP99MS, 10000}, "hops": {r.Lookups.HopsMean, 2},
		"tagged storm p99": {r.ByTag["test"].Lookups.StormP99MS, 2000},
	})
}

func TestSmallWindowsArePooled(t *testing.T) {
	h := newHistory(fleetSize)
	h.ask(lookupOf(sec, 0, 6), 2*sec, h.found(6, 2))
	h.ask(lookupOf(140*sec, 0, 6), 2*sec, h.found(6, 2))
	for range 200 {
		h.lookup(31*sec, 0, 6, h.found(6, 2))
	}
	requireFigures(t, map[string][2]float64{"storm p99": {h.check(t).Lookups.StormP99MS, 100}})
}

func TestAnExcusedNotFoundIsTimedAndCountedApart(t *testing.T) {
	h := newHistory(fleetSize)
	h.split()
	h.settle(55*sec, allBut())
	h.lookup(51*sec, 20, 5, notFound)
	r := h.check(t)
	requireFigures(t, map[string][2]float64{
		"answers": {float64(r.Answers.Count), 1}, "wait": {r.Answers.StormP99MS, 100}, "denied": {float64(r.Answers.Denied), 0},
		"apart": {float64(r.Answers.ExcusedDenials), 1}, "uses": {float64(r.Excuses[report.DeniedInUpheaval]), 1},
		"wait among lookups": {r.Lookups.P50MS, 10000}, "missed": {float64(r.Lookups.Missed), 1}, "wrong": {float64(r.Lookups.Wrong), 0},
	})
}

func TestEachKindOfAnswerIsMeasured(t *testing.T) {
	h := newHistory(fleetSize)
	h.feeder(sec, h.complete(4, 5, 6, 7))
	h.crash()
	h.lookup(11*sec, 0, 6, h.found(6, 2))
	h.ask(lookupOf(11*sec, 0, 5), 2*sec, notFound)
	h.ask(lookupOf(11*sec, 0, 99), sec, notFound)
	h.feeder(11*sec, retry)
	h.west(20*sec, scenario.OpPartition)
	h.settle(25*sec, allBut(append(span(10, fleetSize), 5)...), span(10, fleetSize))
	h.ask(lookupOf(26*sec, 20, 6), 3*sec, notFound)
	a := h.check(t).Answers
	requireFigures(t, map[string][2]float64{
		"count": {float64(a.Count), 6}, "gave up": {float64(a.GaveUp), 1}, "storm p99": {a.StormP99MS, 10000},
		"live": {a.Live.StormP99MS, 100}, "dead, or across a partition": {a.Dead.StormP99MS, 3000}, "dead count": {float64(a.Dead.Count), 2},
		"absent": {a.Absent.StormP99MS, 1000}, "whole": {a.WholeFeeders.StormP99MS, 100}, "damaged": {a.DamagedFeeders.StormP99MS, 10000},
	})
}

func TestWindowsSlide(t *testing.T) {
	h := newHistory(fleetSize)
	for at := time.Duration(0); at < 40*sec; at += 100 * ms {
		h.lookup(at, 0, 6, h.found(6, 2))
	}
	// Windows that follow one another would part these two, and each would hide in the last hundredth.
	h.ask(lookupOf(19*sec, 0, 6), 2*sec, h.found(6, 2))
	h.ask(lookupOf(21*sec, 0, 6), 2*sec, h.found(6, 2))
	a := h.check(t).Answers
	requireFigures(t, map[string][2]float64{"storm p99": {a.StormP99MS, 2000}, "from": {float64(a.WorstWindowS), 12}})
}

func TestSlowJoinsDoNotImproveTheMeasure(t *testing.T) {
	for allowance, counted := range map[time.Duration]float64{0: 1, 20 * sec: 0} {
		h := newHistory(fleetSize)
		h.JoinAllowance = allowance
		h.crash()
		h.move(20*sec, scenario.OpStart, 5, 5)
		h.lookup(21*sec, 0, 5, notFound)
		h.lookup(21*sec, 5, 0, retry)
		h.lookup(26*sec, 0, 5, notFound)
		h.lookup(26*sec, 5, 0, retry)
		h.settle(40*sec, allBut())
		h.join(40*sec, 5)
		r := h.check(t)
		requireBroken(t, r, "")
		requireFigures(t, map[string][2]float64{
			"count": {float64(r.Answers.Count), 2 * counted}, "denied": {float64(r.Answers.Denied), counted},
			"gave up": {float64(r.Answers.GaveUp), counted}, "p50": {r.Answers.P50MS, 10000 * counted},
		})
	}
}

func TestAFirstJoinHasLonger(t *testing.T) {
	h := newHistory(fleetSize)
	h.Fleet[5].Up = false
	h.settle(0, allBut(5))
	h.move(20*sec, scenario.OpStart, 5, 5)
	h.lookup(29*sec, 0, 5, notFound)
	h.lookup(31*sec, 0, 5, notFound)
	h.settle(40*sec, allBut())
	h.join(40*sec, 5)
	h.move(50*sec, scenario.OpStart, 5, 5)
	h.lookup(56*sec, 0, 5, notFound)
	h.settle(57*sec, allBut())
	h.join(57*sec, 5)
	r := h.check(t)
	requireFigures(t, map[string][2]float64{
		"denied": {float64(r.Answers.Denied), 2}, "false": {float64(r.Headline().FalseDenials), 0},
		"joins": {float64(r.Joins.Count), 2}, "first joins": {float64(r.FirstJoins.Count), 1}, "first join": {r.FirstJoins.MaxMS, 20000},
	})
}

func TestTheClientWaitsLongerOnALongRoundTrip(t *testing.T) {
	h := newHistory(fleetSize)
	h.slow(5, 1480*ms)
	h.ask(lookupOf(sec, 0, 5), 8*sec, h.found(5, 2))
	h.ask(lookupOf(sec, 5, 0), 8*sec, h.found(0, 2))
	requireBroken(t, h.check(t), "")
	h.ask(lookupOf(sec, 0, 6), 8*sec, h.found(6, 2))
	requireBroken(t, h.check(t), "P1")
}

func TestPhaseFigures(t *testing.T) {
	h := newHistory(fleetSize)
	h.Phases = []scenario.Phase{
		{Name: "storm", From: 10 * sec, To: 30 * sec, LastFault: 10 * sec},
		{Name: "return", From: 30 * sec, To: 60 * sec, LastFault: 30 * sec},
	}
	h.Length = 60 * sec
	h.crash()
	h.size(11*sec, 4, 1)
	h.size(17*sec, 4, 0)
	h.feeder(12*sec, retry, h.complete(4, 6, 7))
	h.feeder(25*sec, retry, h.complete(4, 6, 7))
	h.add(record.Neighbor{At: 14 * sec, Gateway: id(4), Change: record.Evicted, Peer: h.pointer(5)},
		record.Neighbor{At: 14 * sec, Gateway: id(4), Change: record.Evicted, Peer: h.pointer(6)})
	h.move(30*sec, scenario.OpStart, 5, 5)
	h.join(30700*ms, 5)
	r := h.check(t)
	storm := r.Phases[0]
	requireFigures(t, map[string][2]float64{
		"repair": {*storm.RepairMS, 5000}, "drain": {*storm.DrainMS, 7000}, "ranges": {*storm.RangesCompleteMS, 2100},
		"changes": {float64(storm.NeighborChanges), float64(storm.NeighborChangesNeeded)},
		"join":    {r.Phases[1].Joins.MaxMS, 700}, "living evicted": {float64(r.Evictions.OfTheLiving), 1},
		"running": {float64(r.Timeline[12].Running), fleetSize - 1}, "wrong once repaired": {float64(r.Timeline[16].WrongTables), 0},
	})
	if storm.NeighborChanges == 0 || r.Timeline[12].WrongTables == 0 || r.Phases[1].RepairMS != nil {
		t.Errorf("the storm changed nothing, or the return repaired itself: %+v", r.Phases)
	}
}

func TestRangesAreNotCompleteWhileOneIsRefusedAgainAndAgain(t *testing.T) {
	h := newHistory(fleetSize)
	h.Phases = []scenario.Phase{{To: 30 * sec}}
	h.feeder(25*sec, retry)
	if got := h.check(t).Phases[0].RangesCompleteMS; got != nil {
		t.Errorf("complete after %v ms", *got)
	}
}

func TestAFleetThatIsNotConnectedIsNoted(t *testing.T) {
	h := newHistory(fleetSize)
	h.Phases = []scenario.Phase{{To: h.Length, ConvergedBy: new(h.Length)}}
	h.coldLine(nil)
	if r := h.check(t); !r.OK || len(r.Notes) != 1 || r.Phases[0].Overlays != fleetSize {
		t.Error(r.Summary())
	}
}

func TestIdleBytesIncludeHeadersAndLeaveOutLoad(t *testing.T) {
	h := newHistory(fleetSize)
	h.lookup(0, 0, 6, h.found(6, 2))
	for gateway := range fleetSize {
		h.add(record.Traffic{To: h.Length, Gateway: id(gateway), Datagrams: 300, Bytes: 300 * 72},
			record.Traffic{To: sec, Gateway: id(gateway), Datagrams: 10, Bytes: 5000})
	}
	if got := *h.check(t).IdleBytesPerGatewayS; got < 199.9 || got > 200.1 {
		t.Errorf("%v bytes/s, want 200", got)
	}
}

var benchRequests = flag.Int("requests", 2_000_000, "how many requests BenchmarkFullFleet checks")

// BenchmarkFullFleet checks 100 s of 60,000 gateways under a rollout, from a record on disk.
func BenchmarkFullFleet(b *testing.B) {
	const size, feederSize = 60000, 40
	h, random, dir := newHistory(size), rand.New(rand.NewPCG(1, 1)), b.TempDir()
	h.Length = 100 * sec
	for at := sec; at < h.Length; at += 1200 * ms {
		h.move(at, scenario.OpStart, int(at/ms)%100, scenario.Slot(at/ms%100))
	}
	out, err := record.Create(dir, h.header)
	if err != nil {
		b.Fatal(err)
	}
	for row := range *benchRequests {
		target := 100 + random.IntN(size-100-feederSize)
		request, reply := lookupOf(h.Length/time.Duration(*benchRequests)*time.Duration(row), random.IntN(size), target), h.found(target, 3)
		if request.Row = row; row%10 == 0 {
			request.IsRange, request.Range = true, skipplus.Range{From: id(target), To: id(target + feederSize - 1)}
			reply = h.complete(span(target, target+feederSize)...)
		}
		call := record.NewCall(request, 1)
		call.Begin(request.At)
		call.End(request.At+time.Duration(random.Int64N(int64(sec))), reply)
		for _, event := range append(h.events, call.Request) {
			out.Write(event)
		}
		h.events = nil
	}
	closeErr := out.Close(h.Length)
	parts, err := record.Open(dir)
	if err := errors.Join(closeErr, err); err != nil {
		b.Fatal(err)
	}
	for b.Loop() {
		h.check(b, parts...)
	}
}
