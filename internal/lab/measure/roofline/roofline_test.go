package roofline_test

import (
	"bytes"
	"math"
	"reflect"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/lab/judge/check"
	"fernmoor.example/fernmoor/internal/lab/judge/record"
	"fernmoor.example/fernmoor/internal/lab/judge/report"
	"fernmoor.example/fernmoor/internal/lab/measure/roofline"
	"fernmoor.example/fernmoor/internal/lab/run/generate"
	"fernmoor.example/fernmoor/internal/lab/run/scenario"
	"fernmoor.example/fernmoor/internal/lab/run/sim"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// played is a run, with its record as it would lie on disk.
type played struct {
	record  []byte
	summary sim.Summary
	report  *report.Report
}

func (p played) part() *record.Part { return must(record.FromBytes(p.record)) }

func play(t *testing.T, s *scenario.Scenario, workers int, tapped bool) played {
	t.Helper()
	var buffer bytes.Buffer
	gauge, options := roofline.New(s), sim.Options{Settings: sim.Settings{Seed: 1, Workers: workers}}
	if tapped {
		options.Tap = gauge.Tap()
	}
	p := played{summary: must(sim.Run(t.Context(), s, options, record.NewWriter(&buffer, sim.HeaderFor(s))))}
	p.record = buffer.Bytes()
	p.report = must(gauge.Check(p.part()))
	return p
}

var storm struct {
	once sync.Once
	*scenario.Scenario
	played
}

// mixedStorm has every kind of request, and joins.
func mixedStorm(t *testing.T) (*scenario.Scenario, played) {
	t.Helper()
	storm.once.Do(func() {
		storm.Scenario = must(generate.New("mixed-storm", 100, 3))
		storm.played = play(t, storm.Scenario, 1, true)
	})
	return storm.Scenario, storm.played
}

func waitsOf(t *testing.T, r *report.Report, kind string) report.WaitRoofline {
	t.Helper()
	i := slices.IndexFunc(r.Roofline.Waits, func(w report.WaitRoofline) bool { return w.Kind == kind })
	if i < 0 {
		t.Fatalf("there are no %s in\n%v", kind, r.Roofline)
	}
	return r.Roofline.Waits[i]
}

// sum adds up the steps whose names begin in some way.
func sum(steps []report.Step, prefix string) (total report.Step) {
	for _, s := range steps {
		if strings.HasPrefix(s.Name, prefix) {
			total.P50MS, total.P99MS, total.GaveUpMS = total.P50MS+s.P50MS, total.P99MS+s.P99MS, total.GaveUpMS+s.GaveUpMS
		}
	}
	return total
}

func near(got, want, share float64) bool { return math.Abs(got-want) <= share*want }

func TestTheTapChangesNoRecordAndNoVerdict(t *testing.T) {
	s, tapped := mixedStorm(t)
	plain := play(t, s, 1, false)
	if !bytes.Equal(plain.record, tapped.record) || plain.summary.Counters != tapped.summary.Counters {
		t.Errorf("the records differ: %d bytes without the tap, and %d with it", len(plain.record), len(tapped.record))
	}
	gauged := *tapped.report
	if gauged.Roofline = nil; !reflect.DeepEqual(&gauged, must(check.Run(s, plain.part()))) {
		t.Error("the rest of the report differs from the checker's own")
	}

	// That record is all that real processes leave.
	with, without := tapped.report.Roofline, plain.report.Roofline
	for i, w := range without.Waits {
		if w.P99 != with.Waits[i].P99 || w.Steps != nil {
			t.Errorf("from the record alone, %s have %+v and %d steps; with the tap, %+v", w.Kind, w.P99, len(w.Steps), with.Waits[i].P99)
		}
	}
	if busiest := without.Links.Busiest[0]; busiest.Inward || busiest.Load <= 0 || busiest.Load > with.Links.Busiest[0].Load*1.001 {
		t.Errorf("from the record alone the busiest link is %+v, and with the tap %+v", busiest, with.Links.Busiest[0])
	}
	if !strings.Contains(without.String(), "need --sim") || strings.Contains(with.String(), "--sim") {
		t.Error("only a roofline from the record alone should say what needs the simulator")
	}
}

func TestARooflineDoesNotDependOnTheWorkers(t *testing.T) {
	s, one := mixedStorm(t)
	if got, want := play(t, s, 3, true).report.Roofline.String(), one.report.Roofline.String(); got != want {
		t.Errorf("three workers give\n%s\nand one gives\n%s", got, want)
	}
}

func TestStepsAddUpToWaitsAndPurposesToAllThatWasSent(t *testing.T) {
	_, p := mixedStorm(t)
	for _, kind := range []string{"live ids", "dead ids", "absent ids", "whole feeders", "damaged feeders", "joins"} {
		w := waitsOf(t, p.report, kind)
		// A floor draws its own jitter and loss, so a wait that is at its floor may lie a little below it.
		if steps := sum(w.Steps, ""); !near(steps.P50MS, w.P50.MS, 0.15) || w.P99.FloorMS > 1.1*w.P99.MS || w.P99.AnyDesignMS > w.P99.FloorMS {
			t.Errorf("%s: the steps near p50 add up to %.0f ms, beside %+v and %+v", kind, steps.P50MS, w.P50, w.P99)
		}
	}
	var datagrams, sent float64
	jobs := p.report.Roofline.Jobs
	for _, job := range jobs[:len(jobs)-1] {
		for _, purpose := range job.Purposes {
			datagrams, sent = datagrams+purpose.Datagrams*float64(job.Count), sent+purpose.Bytes*float64(job.Count)
			if purpose.Name == "" {
				t.Errorf("%s has a purpose with no name", job.Job)
			}
		}
	}
	if meter := p.summary.Meter; !near(datagrams, float64(meter.Datagrams), 1e-6) || !near(sent, float64(meter.PacketBytes), 1e-6) {
		t.Errorf("the purposes have %.0f datagrams and %.0f bytes, and the simulator counted %d and %d", datagrams, sent, meter.Datagrams, meter.PacketBytes)
	}
}

// fewOnEvenLinks returns twelve gateways, 50 ms from one another, with no jitter, loss or limit.
func fewOnEvenLinks(length time.Duration, requests ...scenario.Request) *scenario.Scenario {
	s := &scenario.Scenario{
		Length: length, Slots: 12, Links: map[string]scenario.Link{"even": {Delay: 25 * time.Millisecond}},
		Phases: []scenario.Phase{{Name: "all", To: length}}, Trace: scenario.TraceOf(requests),
	}
	for slot := range scenario.Slot(s.Slots) {
		s.Fleet = append(s.Fleet, scenario.Gateway{ID: skipplus.ID(slot+1) * 16, Link: "even", Slot: slot, Up: true})
	}
	return s
}

func lookup(at time.Duration, origin, id skipplus.ID) scenario.Request {
	return scenario.Request{At: at, Origin: origin, Range: skipplus.Only(id)}
}

func TestACrashIsPutDownToItsTrial(t *testing.T) {
	s := fewOnEvenLinks(10*time.Second, lookup(time.Second, 16, 32), lookup(2*time.Second, 16, 48))
	s.Faults = []scenario.Fault{{At: 2 * time.Second, Op: scenario.OpStop, ID: 48}}
	r := play(t, s, 1, true).report

	live, dead := waitsOf(t, r, "live ids"), waitsOf(t, r, "dead ids")
	if want := (report.Floored{MS: 100, FloorMS: 100, AnyDesignMS: 100}); live.P50 != want || sum(live.Steps, "way back").P50MS != 50 {
		t.Errorf("a neighbor is a round trip away, not %+v in the steps %+v", live.P50, live.Steps)
	}
	// The fade, the call to a witness, a try and its echo, and the witness's word. Through SKIP+, also the ways to the judge and back.
	if dead.P50.AnyDesignMS != 1500+4*50 || dead.P50.FloorMS != 1500+6*50 {
		t.Errorf("the floors of a crash are %+v", dead.P50)
	}
	if trial, all := sum(dead.Steps, "trial").P50MS, sum(dead.Steps, "").P50MS; trial < 1500 || !near(all, dead.P50.MS, 0.001) {
		t.Errorf("of %.0f ms, the steps have %.0f and the trial %.0f: %+v", dead.P50.MS, all, trial, dead.Steps)
	}
}

func TestARequestThatIsNeverAnsweredHasItsStory(t *testing.T) {
	s := fewOnEvenLinks(15*time.Second, lookup(time.Second, 16, 100))
	s.Groups = map[string][]skipplus.ID{"origin": {16}}
	s.Faults = []scenario.Fault{{Op: scenario.OpDegrade, Group: "origin", Extra: scenario.Link{Loss: 1}}}
	absent := waitsOf(t, play(t, s, 1, true).report, "absent ids")
	if absent.GaveUp != 1 || len(absent.Unanswered) != 1 || !near(sum(absent.Steps, "").GaveUpMS, 10_000, 0.001) {
		t.Fatalf("%d gave up, with the stories %+v and the steps %+v", absent.GaveUp, absent.Unanswered, absent.Steps)
	}
	at := 0.0
	for _, span := range absent.Unanswered[0].Spans {
		if span.FromMS != at {
			t.Errorf("%+v does not follow on from %v ms", span, at)
		}
		at = span.ToMS
	}
	if at != 10_000 {
		t.Errorf("the story ends at %v ms", at)
	}
}

func TestTheBusiestLinkIsThatOfAPopularGatewayOnANarrowOne(t *testing.T) {
	var crowd []scenario.Request
	for i := range 500 {
		crowd = append(crowd, lookup(time.Duration(i)*10*time.Millisecond, skipplus.ID(2+i%11)*16, 16))
	}
	s := fewOnEvenLinks(5*time.Second, crowd...)
	s.Links["even"], s.Links["narrow"] = scenario.Link{Delay: 25 * time.Millisecond, KbitPerSecond: 1000}, scenario.Link{Delay: 25 * time.Millisecond, KbitPerSecond: 64}
	s.Fleet[0].Link = "narrow"
	links := play(t, s, 1, true).report.Roofline.Links
	if busiest := links.Busiest[0]; busiest.Gateway != "0000000000000010 (narrow)" || busiest.Load < 2*links.MedianLoad || len(busiest.Purposes) == 0 {
		t.Errorf("the links are %+v", links)
	}
}
