//go:build !linux

package transport

import (
	"sync"
	"time"
)

// Poller tells one goroutine which of many sockets have datagrams waiting.
// Only that goroutine may call Ready and Wait.
type Poller struct {
	deadline *time.Timer
	arrived  chan struct{}

	mu      sync.Mutex
	watched map[*Socket]int
}

// NewPoller returns a poller that watches nothing yet.
func NewPoller() (*Poller, error) {
	return &Poller{deadline: time.NewTimer(time.Hour), arrived: make(chan struct{}, 1), watched: map[*Socket]int{}}, nil
}

// Watch has the poller report a socket by this token, for as long as datagrams wait in it.
func (p *Poller) Watch(s *Socket, token int) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.watched[s] = token
	s.calls.poller.Store(p)
	p.notify()
	return nil
}

// Forget undoes Watch, and must come before the socket's Close. The token may still be reported once.
func (p *Poller) Forget(s *Socket) {
	p.mu.Lock()
	defer p.mu.Unlock()
	delete(p.watched, s)
}

func (p *Poller) notify() {
	select {
	case p.arrived <- struct{}{}:
	default:
	}
}

// Ready returns the tokens of some sockets that have datagrams.
func (p *Poller) Ready() (tokens []int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for s, token := range p.watched {
		if len(s.calls.inbox) > 0 && len(tokens) < pollerBatch {
			tokens = append(tokens, token)
		}
	}
	return tokens
}

// Wait is like Ready, but returns none only once the deadline has passed.
func (p *Poller) Wait() []int {
	for {
		if tokens := p.Ready(); len(tokens) > 0 {
			return tokens
		}
		select {
		case <-p.arrived:
		case <-p.deadline.C:
			return nil
		}
	}
}

// SetDeadline applies also to a Wait that is under way.
func (p *Poller) SetDeadline(at time.Time) { p.deadline.Reset(time.Until(at)) }

// Close releases the poller.
func (p *Poller) Close() error {
	p.deadline.Stop()
	return nil
}
