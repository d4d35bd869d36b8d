package roofline

import (
	"time"

	"fernmoor.example/fernmoor/internal/lab/judge/record"
)

// joiner is a run of a gateway that is not acknowledged yet.
type joiner struct {
	startedAt time.Duration
	states    states
}

func (t *tap) noteJoining(n *note) {
	t.joinerAt(n.gateway, n.at).states.enter(state{since: n.at, hold: n.hold})
}

// joinerAt returns the run of a gateway that is under way at some time.
func (t *tap) joinerAt(gateway int32, at time.Duration) *joiner {
	startedAt := t.fleet.lastStart(gateway, at)
	if j := t.joiners[gateway]; j == nil || j.startedAt != startedAt {
		t.joiners[gateway] = &joiner{startedAt: startedAt}
	}
	return t.joiners[gateway]
}

func (t *tap) endJoin(e record.Join) {
	if e.Withdrawn {
		return
	}
	gateway, _ := t.fleet.place(e.Gateway)
	j := t.joinerAt(gateway, e.At)
	delete(t.joiners, gateway)
	steps, step := timeline{at: j.startedAt}, "until it has a neighbor"
	for _, s := range j.states {
		steps.until(min(s.since, e.At), step, gateway, e.Gateway)
		step = string(s.hold)
	}
	steps.until(e.At, step, gateway, e.Gateway)
	t.joins = append(t.joins, sample{at: j.startedAt, wait: e.At - j.startedAt, steps: t.steps.pack(steps.spans)})
}

// lastStart returns when a gateway's process last began, by some time. That of a cold fleet began at t=0.
func (f *fleet) lastStart(gateway int32, at time.Duration) (last time.Duration) {
	for _, start := range f.starts[gateway] {
		if start <= at {
			last = start
		}
	}
	return last
}
