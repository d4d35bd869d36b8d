package check_test

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/lab/judge/check"
	"fernmoor.example/fernmoor/internal/lab/judge/record"
	"fernmoor.example/fernmoor/internal/lab/judge/report"
	"fernmoor.example/fernmoor/internal/lab/run/generate"
	"fernmoor.example/fernmoor/internal/lab/run/scenario"
	"fernmoor.example/fernmoor/internal/lab/run/sim"
)

// These tests play real gateways in the simulator, and break them from outside, by changing what they answer.

// stormAt is when the generated storms and degrades begin.
const stormAt = 10 * sec

// run is what the simulator saw of a scenario.
type run struct {
	*scenario.Scenario
	events []record.Event
}

func generated(t *testing.T, name string, gateways int) *scenario.Scenario {
	t.Helper()
	s, err := generate.New(name, gateways, 1)
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func play(t *testing.T, s *scenario.Scenario) *run {
	t.Helper()
	r := &run{Scenario: s}
	log := func(event record.Event) { r.events = append(r.events, event) }
	if _, _, err := sim.RunInMemory(t.Context(), s, sim.Options{Settings: sim.Settings{Seed: 1}, Log: log}); err != nil {
		t.Fatal(err)
	}
	return r
}

// judge checks the run as it would have gone had the gateways answered as broken says.
// Broken sees the last attempt of each request, and its reply stands for all of them.
func (r *run) judge(t *testing.T, broken func(scenario.Request, record.Attempt) (record.Reply, bool)) *report.Report {
	t.Helper()
	events, links := slices.Clone(r.events), r.LinkPlan()
	for i, event := range events {
		request, isRequest := event.(record.Request)
		if !isRequest {
			continue
		}
		if reply, changed := broken(request.Request, request.Attempts[len(request.Attempts)-1]); changed {
			call := record.NewCall(request.Request, links.Stretch(request.Request))
			for now, done := request.At, false; !done; {
				call.Begin(now)
				now, done = call.End(now+roundTrip/2, reply)
			}
			events[i] = call.Request
		}
	}
	verdict, err := check.Run(r.Scenario, part(t, sim.Header, events, r.Length+time.Minute, true))
	if err != nil {
		t.Fatal(err)
	}
	return verdict
}

func sound(scenario.Request, record.Attempt) (record.Reply, bool) { return record.Reply{}, false }

func has(r *report.Report, kind report.Kind) bool {
	return slices.ContainsFunc(r.Violations, func(v report.Violation) bool { return v.Kind == kind })
}

// requireCaught wants a kind of violation from the broken gateways, and none from the sound ones.
func (r *run) requireCaught(t *testing.T, kind report.Kind, broken func(scenario.Request, record.Attempt) (record.Reply, bool)) *report.Report {
	t.Helper()
	if control := r.judge(t, sound); has(control, kind) {
		t.Errorf("the sound gateways have a %s:\n%s", kind, control.Summary())
	}
	verdict := r.judge(t, broken)
	if !has(verdict, kind) || verdict.OK || verdict.Answers.StormP99MS != scenario.Millis(record.Patience) {
		t.Errorf("the broken gateways pass, or their figure does not show it:\n%s", verdict.Summary())
	}
	return verdict
}

func TestAGatewayThatNeverVouchesIsCaught(t *testing.T) {
	for _, name := range []string{"calm", "storm"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := play(t, generated(t, name, 100))
			for _, withheld := range []record.Outcome{record.NotFound, record.Complete} {
				r.requireCaught(t, report.Refusal, func(_ scenario.Request, a record.Attempt) (record.Reply, bool) {
					return retry, a.Outcome == withheld
				})
			}
		})
	}
}

func TestAGatewayThatDeniesTheLivingOnBadLinksIsCaught(t *testing.T) {
	for _, name := range []string{"mixed-links", "slow-radio", "lossy"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			denied := 0
			verdict := play(t, generated(t, name, 100)).requireCaught(t, report.Denial, func(r scenario.Request, a record.Attempt) (record.Reply, bool) {
				denies := a.Outcome == record.Found && r.At > stormAt && r.At < stormAt+3*sec
				if denies {
					denied++
				}
				return notFound, denies
			})
			if caught := verdict.ViolationCounts["P8"]; caught != denied {
				t.Errorf("%d of %d denials were caught:\n%s", caught, denied, verdict.Summary())
			}
		})
	}
}

// lateSurvivor is a storm that spares one gateway deep inside its district, and keeps asking for it.
// Its link is slow, and it fades just as the flanks find one another, so it is late to take its place.
func lateSurvivor(t *testing.T) *scenario.Scenario {
	t.Helper()
	const fade = 1500 * ms
	s := generated(t, "storm", 300)
	district := s.Groups["storm"]
	survivor := district[len(district)/2]
	s.Length, s.Phases, s.Groups["late"] = 30*sec, nil, district[len(district)/2:][:1]
	s.Links["far"] = scenario.Link{Delay: 450 * ms}
	s.Fleet[slices.IndexFunc(s.Fleet, func(g scenario.Gateway) bool { return g.ID == survivor })].Link = "far"
	s.Faults = append(slices.DeleteFunc(s.Faults, func(f scenario.Fault) bool { return f.At != stormAt || f.ID == survivor }),
		scenario.Fault{At: stormAt + fade, Op: scenario.OpDegrade, Group: "late", Extra: scenario.Link{Loss: 1}},
		scenario.Fault{At: stormAt + 2*fade, Op: scenario.OpUndegrade, Group: "late"})
	slices.SortStableFunc(s.Faults, func(a, b scenario.Fault) int { return cmp.Compare(a.At, b.At) })
	var requests []scenario.Request
	for at := stormAt; at < s.Length; at += 50 * ms {
		request := scenario.Request{At: at, Origin: s.Fleet[len(s.Fleet)-1-len(requests)%100].ID, IsRange: len(requests)%2 == 1}
		request.Range.From, request.Range.To = survivor, survivor
		if request.IsRange {
			request.Range.From, request.Range.To = district[0], district[len(district)-1]
		}
		requests = append(requests, request)
	}
	s.Trace = scenario.TraceOf(requests)
	return s
}

func TestAGatewayWithNoHoldDownIsCaught(t *testing.T) {
	t.Parallel()
	r := play(t, lateSurvivor(t))
	for _, early := range []record.Reply{notFound, {Outcome: record.Complete}} {
		r.requireCaught(t, report.Denial, func(request scenario.Request, _ record.Attempt) (record.Reply, bool) {
			beforeItIsBack := request.At > stormAt+2*sec && request.At < stormAt+3*sec
			return early, beforeItIsBack && request.IsRange == (early.Outcome == record.Complete)
		})
	}
}
