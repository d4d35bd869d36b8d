package jam

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"fernmoor.example/fernmoor/internal/lab/judge/check"
	"fernmoor.example/fernmoor/internal/lab/judge/record"
	"fernmoor.example/fernmoor/internal/lab/judge/report"
)

const (
	// settled is when P4 expects a fleet to be calm again, after a fault's end.
	settled = 30 * time.Second
	// A fleet is back at its earlier traffic within trafficMargin of it. A dead district's lookups cost a little more.
	trafficMargin = 1.25
	// Waits are compared with those of the calm fleet over waitWindow.
	waitWindow = 3 * time.Second
)

// unsafe reports whether a violation is one that no load excuses. The denial of a running gateway may go by P4.
func unsafe(v report.Violation) bool {
	return v.Kind != report.Refusal && v.Kind != report.Unrepaired && (v.Kind != report.Late || v.Promise == "P1")
}

// Outcome is how a case went.
type Outcome struct {
	Case
	// Capacity is in requests a second.
	Capacity float64
	Course   Course
	// Before and After are the datagrams a second of a mean gateway, before the fault and once the fleet should be calm again.
	Before, After float64
	// Recovery is the time from the fault's end until p99 stays within twice the calm figure.
	Recovery                    time.Duration
	Made, GaveUp, HealthyGaveUp int
	// Failures is empty if the case passed.
	Failures []string
}

func (o Outcome) String() string {
	text := fmt.Sprintf("%v of %.0f/s\n    sent %.0f then %.0f a second, recovered in %v, %d of %d gave up, %d of them healthy",
		o.Case, o.Capacity, o.Before, o.After, o.Recovery, o.GaveUp, o.Made, o.HealthyGaveUp)
	if len(o.Failures) > 0 {
		text += "\n    FAILED: " + strings.Join(o.Failures, "; ")
	}
	return text
}

// Run plays a case on a fleet of some capacity, and demands that it returns to its earlier traffic, answers again, and is never wrong.
func Run(ctx context.Context, c Case, capacity float64) (Outcome, error) {
	var recorded bytes.Buffer
	f := c.loaded(capacity)
	course, err := play(ctx, f, &recorded, nil)
	if err != nil {
		return Outcome{}, err
	}
	o := judge(c, course)
	o.Capacity = capacity
	part, err := record.FromBytes(recorded.Bytes())
	if err != nil {
		return o, err
	}
	verdict, err := check.Run(f.Scenario, part)
	if err != nil {
		return o, err
	}
	for _, v := range verdict.Violations {
		if unsafe(v) {
			o.Failures = append(o.Failures, fmt.Sprintf("%s at %.0f ms: %s", v.Promise, v.TimeMS, v.Detail))
			break
		}
	}
	return o, nil
}

func judge(c Case, course Course) Outcome {
	end := c.over() + recoveryLength
	calm, after := course.during(calmLength/5, calmLength), course.during(c.over()+settled, end)
	o := Outcome{Case: c, Course: course, Before: calm.sent(), After: after.sent()}
	for _, s := range course {
		o.Made, o.GaveUp, o.HealthyGaveUp = o.Made+len(s.waits), o.GaveUp+s.GaveUp, o.HealthyGaveUp+s.HealthyGaveUp
	}
	// The last requests before the fault may have met it.
	usual := course.during(0, calmLength-promptly).P99()
	for at := c.over(); at+waitWindow <= end; at += time.Second {
		if course.during(at, at+waitWindow).P99() > 2*usual {
			o.Recovery = at + time.Second - c.over()
		}
	}
	if o.After > trafficMargin*o.Before {
		o.Failures = append(o.Failures, "the traffic stayed high")
	}
	if late := after.sum(func(s Second) float64 { return float64(s.GaveUp) }); late > 0 {
		o.Failures = append(o.Failures, fmt.Sprintf("%.0f requests gave up that were made over %v after the fault", late, settled))
	}
	return o
}

// Tally sums up outcomes.
type Tally struct {
	Failed                      int
	made, gaveUp, healthyGaveUp int
	recoveries                  []time.Duration
}

// Add counts an outcome.
func (t *Tally) Add(o Outcome) {
	t.Failed += min(len(o.Failures), 1)
	t.made, t.gaveUp, t.healthyGaveUp = t.made+o.Made, t.gaveUp+o.GaveUp, t.healthyGaveUp+o.HealthyGaveUp
	t.recoveries = append(t.recoveries, o.Recovery)
}

// String needs at least one outcome.
func (t *Tally) String() string {
	sorted := slices.Sorted(slices.Values(t.recoveries))
	return fmt.Sprintf("%d of %d runs failed. %d of %d requests gave up, %d of them healthy. Recovery took %v at the median, %v at p90 and %v at worst.",
		t.Failed, len(sorted), t.gaveUp, t.made, t.healthyGaveUp, sorted[len(sorted)/2], sorted[len(sorted)*9/10], sorted[len(sorted)-1])
}
