// Package crew runs jobs on goroutines that last, since growing a new stack for each costs an eighth of a lookup.
package crew

import (
	"sync/atomic"
	"time"
)

// maxIdle goroutines wait for further jobs, for longestIdle or up to twice that. A burst of more costs only time.
const maxIdle, longestIdle = 64, 5 * time.Second

// Crew is some such goroutines. With its zero value, each job has its own.
type Crew struct {
	jobs chan func()
	idle atomic.Int32
	// dismissed ends those that wait.
	dismissed <-chan struct{}
}

// New returns a crew whose goroutines wait for more until it is dismissed.
func New(dismissed <-chan struct{}) Crew { return Crew{jobs: make(chan func()), dismissed: dismissed} }

// Start never waits.
func (c *Crew) Start(job func()) {
	select {
	case c.jobs <- job:
	default:
		go c.work(job)
	}
}

func (c *Crew) work(job func()) {
	looks := time.NewTicker(longestIdle)
	defer looks.Stop()
	for ; job != nil; job = c.next(looks.C) {
		job()
	}
}

// next waits for a job. It returns nil if the goroutine is not needed.
func (c *Crew) next(looks <-chan time.Time) func() {
	defer c.idle.Add(-1)
	if c.idle.Add(1) > maxIdle || c.jobs == nil {
		return nil
	}
	for range 2 {
		select {
		case job := <-c.jobs:
			return job
		case <-c.dismissed:
			return nil
		case <-looks:
		}
	}
	return nil
}
