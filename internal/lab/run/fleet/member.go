package fleet

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"fernmoor.example/fernmoor/internal/lab/run/instance"
	"fernmoor.example/fernmoor/internal/lab/run/scenario"
)

// member is a gateway of a player's share. Its faults come one at a time, but
// requests, samples and changes of its network come at any time.
type member struct {
	scenario.Gateway

	disk disk
	// life is nil while the gateway is down.
	life   atomic.Pointer[life]
	wanted atomic.Pointer[instance.Conditions]
	// used adds up the samples of a leaf's lives.
	used atomic.Uint64
}

// life lasts from a start of a gateway to its next stop.
type life struct {
	instance.Instance

	watch   *watch
	stopped atomic.Bool

	// mu is held across each call that a paused process would not answer.
	mu         sync.Mutex
	conditions instance.Conditions
	paused     bool
	// deferred are the faults that came during the pause.
	deferred []func() error
	sampled  sample
}

func (m *member) blame(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("gateway %s: %w", m.ID, err)
}

func (m *member) wantedConditions() instance.Conditions { return *m.wanted.Load() }

// syncConditions tells a running gateway of its network, if that has changed.
func (m *member) syncConditions(ctx context.Context) error {
	l := m.life.Load()
	if l == nil {
		return nil
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if wanted := m.wantedConditions(); !l.paused && wanted != l.conditions {
		l.conditions = wanted
		if err := l.SetConditions(ctx, wanted); !l.stopped.Load() {
			return err
		}
	}
	return nil
}

func (m *member) stop(clean bool) error {
	l := m.life.Swap(nil)
	if l == nil {
		return nil
	}
	l.stopped.Store(true)
	defer l.watch.end()
	return l.Stop(clean)
}

// lastGasp warns a running gateway, and cuts its power a moment later.
func (m *member) lastGasp() error {
	err := m.life.Load().LastGasp()
	time.Sleep(scenario.GaspLength)
	return errors.Join(err, m.stop(false))
}

func (l *life) pause() error {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.paused = true
	return l.Pause()
}

func (l *life) resume() error {
	l.mu.Lock()
	defer l.mu.Unlock()
	err := l.Resume()
	for _, fault := range l.deferred {
		err = errors.Join(err, fault())
	}
	l.paused, l.deferred = false, nil
	return err
}

// whenAwake applies a fault now or, as a frozen gateway cannot tell the difference, when it wakes.
func (l *life) whenAwake(fault func() error) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.paused {
		l.deferred = append(l.deferred, fault)
		return nil
	}
	return fault()
}
