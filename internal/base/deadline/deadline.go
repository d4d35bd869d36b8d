// Package deadline gives a context a deadline that costs no timer until somebody waits for it.
//
// Go wakes a sleeping process at a timer's time even if the timer was stopped, and its monitor
// thread then polls for milliseconds. That costs an idle gateway more than the request did.
package deadline

import (
	"context"
	"sync"
	"time"
)

type lazy struct {
	context.Context

	at time.Time

	mu sync.Mutex
	// timed is nil until Done is called, and then speaks for it.
	timed context.Context
	stop  context.CancelFunc
}

// In is context.WithTimeout, but its second result only frees the timer, if there is one.
func In(parent context.Context, timeout time.Duration) (ctx context.Context, release func()) {
	l := &lazy{Context: parent, at: time.Now().Add(timeout)}
	if sooner, ok := parent.Deadline(); ok && sooner.Before(l.at) {
		l.at = sooner
	}
	return l, l.release
}

// Canceled is Done for a caller that keeps the context's deadline by itself.
func Canceled(ctx context.Context) <-chan struct{} {
	if l, ok := ctx.(*lazy); ok {
		return l.Context.Done()
	}
	return ctx.Done()
}

func (l *lazy) Deadline() (time.Time, bool) { return l.at, true }

func (l *lazy) Done() <-chan struct{} {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.withTimer().Done()
}

func (l *lazy) Err() error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.timed == nil && l.Context.Err() == nil && time.Until(l.at) > 0 {
		return nil
	}
	return l.withTimer().Err()
}

func (l *lazy) withTimer() context.Context {
	if l.timed == nil {
		l.timed, l.stop = context.WithDeadline(l.Context, l.at)
	}
	return l.timed
}

func (l *lazy) release() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.stop != nil {
		l.stop()
	}
}
