// Package crew runs jobs on goroutines that last, since growing a new stack for each costs an eighth of a lookup.
package crew

import (
	"sync/atomic"
	"time"
)

// maxIdle goroutines wait for further jobs, for up to longestIdle. A burst of more costs only time.
const maxIdle, longestIdle = 64, 10 * time.Second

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
	for ; job != nil; job = c.next() {
		job()
	}
}

// next waits for a job. It returns nil if the goroutine is not needed.
func (c *Crew) next() (job func()) {
	defer c.idle.Add(-1)
	if c.idle.Add(1) <= maxIdle && c.jobs != nil {
		select {
		case job = <-c.jobs:
		case <-c.dismissed:
		case <-time.After(longestIdle):
		}
	}
	return job
}
