package dns

import (
	"sync/atomic"
	"time"
)

// maxIdle goroutines wait for further queries, for up to longestIdle. A burst of more costs only time.
const maxIdle, longestIdle = 64, 10 * time.Second

// crew answers queries on goroutines that last, since growing a new stack for each costs an eighth of a lookup.
// With its zero value, each has its own.
type crew struct {
	jobs chan func()
	idle atomic.Int32
	// dismissed ends those that wait.
	dismissed <-chan struct{}
}

func (c *crew) start(job func()) {
	select {
	case c.jobs <- job:
	default:
		go c.work(job)
	}
}

func (c *crew) work(job func()) {
	for ; job != nil; job = c.next() {
		job()
	}
}

// next waits for a job. It returns nil if the goroutine is not needed.
func (c *crew) next() (job func()) {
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
