package node

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"fernmoor.example/fernmoor/internal/runtime/clock"
	"fernmoor.example/fernmoor/internal/runtime/keeper"
)

// hungAfter and steadyRun are replaced in tests.
var hungAfter, steadyRun = keeper.HungAfter, keeper.SteadyRun

// writeSlots bounds the threads that wait on the disk when many nodes share a process.
var writeSlots = make(chan struct{}, 8)

// leisure lets only one node at a time save on a starved processor. More threads would take most of it from the protocol.
var leisure sync.Mutex

// disk runs the jobs at a node's data folder, one at a time and in order, so that the node's mutex is never held while writing.
type disk struct {
	// busySince is when the job that is under way began, or zero.
	busySince atomic.Int64

	mu      sync.Mutex
	jobs    []func()
	running bool
}

// write does not wait for the job.
func (d *disk) write(job func()) {
	d.enqueue(func() {
		writeSlots <- struct{}{}
		defer func() { <-writeSlots }()
		job()
	})
}

// enqueue is write for a job that must not wait for other nodes.
func (d *disk) enqueue(job func()) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.jobs = append(d.jobs, job)
	if !d.running {
		d.running = true
		go d.run()
	}
}

func (d *disk) run() {
	for job := d.next(); job != nil; job = d.next() {
		d.busySince.Store(int64(max(clock.Now(), 1)))
		job()
		d.busySince.Store(0)
	}
}

func (d *disk) next() (job func()) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.running = len(d.jobs) > 0
	if d.running {
		job = d.jobs[0]
		d.jobs = slices.Delete(d.jobs, 0, 1)
	}
	return job
}

// begin is write, and returns where the job's result will come.
func (d *disk) begin(job func() error) <-chan error {
	done := make(chan error, 1)
	d.write(func() { done <- job() })
	return done
}

// await stops waiting for a job that takes too long.
func (d *disk) await(limit time.Duration, job func() error) error {
	select {
	case err := <-d.begin(job):
		return err
	case <-time.After(limit):
		return keeper.ErrHung
	}
}
