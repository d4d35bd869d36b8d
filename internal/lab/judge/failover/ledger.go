package failover

import (
	"fmt"
	"maps"
	"slices"
	"sync"

	"fernmoor.example/fernmoor"
)

// reach is what the client's agents have of a gateway.
type reach int

const (
	unreached reach = iota
	// onlyItself is an agent that has lost all UDP. It may be listed or not.
	onlyItself
	reached
)

// ledger holds the truth beside what the client has said.
type ledger struct {
	mu     sync.Mutex
	truth  map[fernmoor.ID]reach
	listed map[fernmoor.ID]fernmoor.EventKind
	synced bool
	step   *Step
}

func newLedger() *ledger { return &ledger{listed: map[fernmoor.ID]fernmoor.EventKind{}} }

func (l *ledger) setTruth(truth map[fernmoor.ID]reach) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.truth = truth
}

// begin counts what follows toward a step.
func (l *ledger) begin(step *Step) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.step = step
}

func (l *ledger) faultf(format string, args ...any) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.step.Faults = append(l.step.Faults, fmt.Sprintf(format, args...))
}

// hear takes in an event of the watch.
func (l *ledger) hear(event fernmoor.Event) {
	l.mu.Lock()
	defer l.mu.Unlock()
	switch id := event.Gateway.ID; event.Kind {
	case fernmoor.EventUp, fernmoor.EventSuspect:
		l.listed[id] = event.Kind
	case fernmoor.EventDown:
		delete(l.listed, id)
		if l.step.Downs++; l.truth[id] == reached {
			l.step.Faults = append(l.step.Faults, fmt.Sprintf("the watch reported %s down, which an agent reaches", id))
		}
	case fernmoor.EventSynced:
		l.synced = true
	case fernmoor.EventStale:
		l.synced = false
		l.step.Stales++
	default:
	}
}

// watchError says how the watch's list differs from the truth, or is nil.
func (l *ledger) watchError() error {
	l.mu.Lock()
	listed, synced := maps.Clone(l.listed), l.synced
	l.mu.Unlock()
	for id, kind := range listed {
		if kind != fernmoor.EventUp {
			return fmt.Errorf("%s is a suspect", id)
		}
	}
	if err := l.compare(slices.Collect(maps.Keys(listed))); err != nil || synced {
		return err
	}
	return errStale
}

// compare says how a list differs from the truth, or returns nil.
func (l *ledger) compare(list []fernmoor.ID) error {
	l.mu.Lock()
	rest := maps.Clone(l.truth)
	l.mu.Unlock()
	for _, id := range list {
		if rest[id] == unreached {
			return fmt.Errorf("%s is listed, though neither agent reaches it", id)
		}
		delete(rest, id)
	}
	for id, has := range rest {
		if has == reached {
			return fmt.Errorf("%s is left out, though an agent reaches it", id)
		}
	}
	return nil
}
