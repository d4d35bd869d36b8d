package keeper

import (
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/gateway"
	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/protocol/wire"
	"fernmoor.example/fernmoor/internal/runtime/recorder"
	"fernmoor.example/fernmoor/internal/runtime/watches"
)

// Driver is the process that a keeper runs in. Unless a method says otherwise, it is called in a turn.
type Driver interface {
	watches.Driver
	// TimeOfDay may be called at any time.
	TimeOfDay() time.Time

	// Host has the core for reading. Of the situation, it need tell only how the process stands.
	recorder.Host
	Role() gateway.Role
	// Rejoin ends all requests and watches, and starts a new core from [Keeper.Carry] and then amend.
	Rejoin(amend func(*gateway.Config))

	// Wake asks for a turn that calls [Keeper.Run], in place of any that was asked for before.
	Wake(at base.Time)

	// Write gives a job the disk's turn, after all that came before it. It does not wait.
	Write(job func())
	// WriteAtLeisure is Write for a job that may wait for the processor, while later ones go ahead.
	WriteAtLeisure(job func())
	// BusySince returns when the job that is under way began, or zero. It may be called at any time.
	BusySince() base.Time

	// These start a request, and return its tag. Done may be called in the middle of a call to the core.
	Lookup(request search.LookupRequest, done func(search.Answer)) uint64
	Range(request search.RangeRequest, done func(search.Answer)) uint64
	Inquire(request gateway.InquiryRequest, done func(search.Answer)) uint64
	Cancel(tags []uint64)
}

// call is a turn for one call to the core.
func (k *Keeper) call(call func(base.Time, *gateway.Gateway)) {
	k.driver.Turn(func() { k.driver.Drive(call) })
}

// always is a turn for work that must be done after the stop too.
func (k *Keeper) always(work func()) {
	if !k.driver.Turn(work) {
		k.driver.Hold(work)
	}
}

// write gives a job the disk's turn, and its result a turn of the gateway, unless that has stopped.
func (k *Keeper) write(job func() error, then func(error)) {
	k.driver.Write(func() {
		err := job()
		k.driver.Turn(func() { then(err) })
	})
}

// asker makes the requests of one piece of work. Their answers come in a later turn, so they may call the core.
type asker struct {
	k    *Keeper
	tags []uint64
	// canceled counts the calls of cancel.
	canceled int
	ended    bool
}

func (a *asker) Lookup(request search.LookupRequest, done func(search.Answer)) {
	a.tags = append(a.tags, a.k.driver.Lookup(request, a.later(done)))
}

func (a *asker) Range(request search.RangeRequest, done func(search.Answer)) {
	a.tags = append(a.tags, a.k.driver.Range(request, a.later(done)))
}

func (a *asker) Inquire(request gateway.InquiryRequest, done func(search.Answer)) {
	a.tags = append(a.tags, a.k.driver.Inquire(request, a.later(done)))
}

func (a *asker) Status() gateway.Status { return a.k.status() }

func (a *asker) later(done func(search.Answer)) func(search.Answer) {
	canceled := a.canceled
	return func(answer search.Answer) {
		a.k.soon(func() {
			if a.canceled == canceled {
				done(answer)
			}
		})
	}
}

// askWitnesses puts a confirmation's questions.
func (a *asker) askWitnesses(subject recorder.Subject, witnesses []wire.Pointer, answered func(recorder.Answered)) {
	for _, witness := range witnesses {
		a.Inquire(subject.Question(witness), func(answer search.Answer) {
			answered(recorder.Answered{Witness: witness, Condition: answer.Condition})
		})
	}
}

// cancel drops the requests that are under way, and the answers that wait.
func (a *asker) cancel() {
	if len(a.tags) > 0 && !a.k.stopped {
		a.k.driver.Cancel(a.tags)
	}
	a.tags = nil
	a.canceled++
}

func (a *asker) end() {
	a.cancel()
	a.ended = true
}
