package recorded

import (
	"iter"

	"fernmoor.example/fernmoor/internal/protocol/base"
)

// disk runs a keeper's jobs, each as a coroutine. So the fleet goes on while one waits, and the run still follows from its seed.
type disk struct {
	jobs []func()
	// resume is nil unless a job is under way. That began at busySince, and has waited since waitsSince.
	resume                func() (struct{}, bool)
	busySince, waitsSince base.Time
	// yield is set while the job runs.
	yield func(struct{}) bool
}

func (r *run) Write(job func())          { r.disk.jobs = append(r.disk.jobs, job) }
func (r *run) WriteAtLeisure(job func()) { r.Write(job) }
func (r *run) BusySince() base.Time      { return r.disk.busySince }

// begin runs a job as far as it needs no time, and returns a function that tells whether it has ended.
func (r *run) begin(job func()) (ended func() bool) {
	done := false
	r.Write(func() {
		job()
		done = true
	})
	r.turn()
	return func() bool { return done }
}

// advanceDisk reports whether there was anything to do now.
func (r *run) advanceDisk() bool {
	d := &r.disk
	switch {
	case d.resume == nil && len(d.jobs) == 0:
		return false
	case d.resume == nil:
		job := d.jobs[0]
		d.jobs, d.busySince = d.jobs[1:], r.Clock()
		d.resume, _ = iter.Pull(func(yield func(struct{}) bool) { // Every job is run to its end.
			d.yield = yield
			job()
			d.yield = nil
		})
	case r.Clock() < d.waitsSince+r.DiskWait:
		return false
	}
	if _, waits := d.resume(); !waits {
		d.resume, d.busySince = nil, 0
	}
	return true
}

// waitForDisk does nothing outside a job.
func (r *run) waitForDisk() {
	d := &r.disk
	yield := d.yield
	if yield == nil || r.DiskWait == 0 || r.killed {
		return
	}
	d.yield, d.waitsSince = nil, r.Clock()
	yield(struct{}{})
	d.yield = yield
}

// abandonJob ends the one that a killed process was in, with no effect.
func (r *run) abandonJob() {
	if r.disk.resume != nil {
		r.Disk.Detach(func() { r.disk.resume() })
	}
}
