//go:build !linux

package transport

import "time"

// Waiter lets one goroutine sleep until a socket has datagrams or a deadline passes.
type Waiter struct {
	calls    *systemCalls
	deadline *time.Timer
	closed   chan struct{}
}

// NewWaiter returns a Waiter with no deadline. It must be closed before the socket.
func NewWaiter(s *Socket) (*Waiter, error) {
	w := &Waiter{calls: &s.calls, deadline: time.NewTimer(time.Hour), closed: make(chan struct{})}
	w.deadline.Stop()
	return w, nil
}

// Wait returns once datagrams wait, the deadline has passed or the Waiter is closed. It reports whether datagrams wait.
func (w *Waiter) Wait() (readable bool) {
	if len(w.calls.inbox) == 0 {
		select {
		case <-w.calls.stirred:
		case <-w.deadline.C:
		case <-w.closed:
		}
	}
	return len(w.calls.inbox) > 0
}

// WakeIn replaces the deadline, also for a Wait that is under way.
func (w *Waiter) WakeIn(pause time.Duration) { w.deadline.Reset(pause) }

// Close ends any Wait.
func (w *Waiter) Close() error {
	close(w.closed)
	return nil
}

// Heed does nothing here, so a seat that rests still wakes for datagrams.
func (w *Waiter) Heed(bool) {}
