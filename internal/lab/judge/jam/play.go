package jam

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/lab/judge/record"
	"fernmoor.example/fernmoor/internal/lab/run/scenario"
	"fernmoor.example/fernmoor/internal/lab/run/sim"
)

const (
	// attempt is HTTP's default.
	attempt = 3 * time.Second
	// A fleet carries a load if it answers 99% of it within promptly.
	promptly = 1500 * time.Millisecond
	// The search for capacity raises the load by rampFactor every rampStep, from a request a second for each gateway.
	rampFactor, rampStep, rampSteps = 1.2, 2 * time.Second, 36
)

// MaxCapacity is more requests a second than any case carries.
const MaxCapacity = 100_000

// Second is what happened in one second of a run. A request counts in that in which it was made.
type Second struct {
	// Sent is the datagrams of a mean running gateway, and Answers the definite answers that clients got.
	Sent    float64
	Answers int
	// GaveUp counts the requests that got none. Those of HealthyGaveUp were neither from the district nor about it.
	GaveUp, HealthyGaveUp int
	waits                 []time.Duration
}

// Course is a run, second by second.
type Course []Second

func (c Course) during(from, to time.Duration) Course {
	return c[min(int(from/time.Second), len(c)):min(int(to/time.Second), len(c))]
}

func (c Course) sum(of func(Second) float64) (sum float64) {
	for _, s := range c {
		sum += of(s)
	}
	return sum
}

func (c Course) sent() float64 {
	return c.sum(func(s Second) float64 { return s.Sent }) / float64(len(c))
}

// P99 is the wait within which 99% of the requests were answered. One that gave up counts with all its patience.
func (c Course) P99() time.Duration {
	var waits []time.Duration
	for _, s := range c {
		waits = append(waits, s.waits...)
	}
	if slices.Sort(waits); len(waits) == 0 {
		return 0
	}
	return waits[len(waits)*99/100]
}

// note counts a request that has ended.
func (c Course) note(f fleet, r record.Request) {
	made, last := &c[r.At/time.Second], r.Attempts[len(r.Attempts)-1]
	switch last.Outcome {
	case record.NoAnswer: // its origin lost power
	case record.Retry:
		made.waits, made.GaveUp = append(made.waits, record.Patience), made.GaveUp+1
		if !f.touches(r.Range) && !f.inDistrict(r.Origin) {
			made.HealthyGaveUp++
		}
	default:
		made.waits = append(made.waits, last.Answered-r.At)
		if second := int(last.Answered / time.Second); second < len(c) {
			c[second].Answers++
		}
	}
}

// play plays a fleet into a record, until its end or until enough says so of the seconds so far.
func play(ctx context.Context, f fleet, out io.Writer, enough func(Course) bool) (course Course, err error) {
	course = make(Course, f.Length/time.Second)
	options := sim.Options{Settings: sim.Settings{Seed: f.Case.Seed}, Attempt: attempt, Log: func(e record.Event) {
		if r, ok := e.(record.Request); ok {
			course.note(f, r)
		}
	}}
	player, err := sim.NewPlayer(f.Scenario, options, record.NewWriter(out, sim.Header))
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, player.Close()) }()
	sent := player.World().Meter().Datagrams
	for i := range course {
		at, before, running := time.Duration(i+1)*time.Second, sent, len(f.Fleet)
		if err := errors.Join(ctx.Err(), player.PlayTo(at)); err != nil {
			return nil, err
		}
		if sent = player.World().Meter().Datagrams; f.dark(at - time.Second/2) {
			running -= len(f.district)
		}
		if course[i].Sent = float64(sent-before) / float64(running); enough != nil && enough(course[:i+1]) {
			return course[:i+1], nil
		}
	}
	return course, player.Play(ctx)
}

// Capacity returns the most requests a second that a case's fleet answers promptly while it is calm.
func Capacity(ctx context.Context, c Case) (capacity float64, err error) {
	c.Fault = Calm
	f := newFleet(c)
	rate := func(at time.Duration) float64 {
		return float64(c.Gateways) * math.Pow(rampFactor, float64(at/rampStep))
	}
	f.Length = rampSteps * rampStep
	f.addLoad(rate)
	made, requests := make([]int, rampSteps), f.Trace
	f.Trace = func(yield func(scenario.Request, error) bool) {
		clear(made)
		requests(func(r scenario.Request, err error) bool {
			made[r.At/rampStep]++
			return yield(r, err)
		})
	}
	_, err = play(ctx, f, io.Discard, func(course Course) bool {
		// The step before the last has had time for its answers.
		from := time.Duration(len(course))*time.Second - 2*rampStep
		if from < 0 || from%rampStep != 0 {
			return false
		}
		prompt := course.during(from, from+rampStep).sum(func(s Second) float64 {
			return float64(len(slices.DeleteFunc(slices.Clone(s.waits), func(wait time.Duration) bool { return wait > promptly })))
		})
		if prompt < 0.99*float64(made[from/rampStep])-1 {
			return true
		}
		capacity = rate(from)
		return false
	})
	if err == nil && capacity == 0 {
		err = fmt.Errorf("%v: the calm fleet does not carry a request a second for each gateway", c)
	}
	return capacity, err
}
