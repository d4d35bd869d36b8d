package recorded

import (
	"log/slog"
	"net/netip"
	"time"

	"fernmoor.example/fernmoor/internal/lab/run/sim"
	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/gateway"
	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/watch"
	"fernmoor.example/fernmoor/internal/runtime/keeper"
	"fernmoor.example/fernmoor/internal/runtime/recorder"
	"fernmoor.example/fernmoor/internal/runtime/store"
)

// run is one process of an agent, and its keeper's driver.
type run struct {
	*Agent
	keeper *keeper.Keeper
	seeds  []netip.AddrPort
	// core is nil until the start has read the folder, or has waited long enough.
	core *gateway.Gateway
	// Its clock is ahead of the world's by clockAhead, and the machine's steady one read origin at its zero.
	clockAhead, origin       time.Duration
	leaving, stopped, killed bool

	wakeAt base.Time
	tasks  []func()
	disk   disk
	// changing is the request whose change is being made.
	changing *Request
	// calls are the keeper's that have yet to end.
	calls   map[uint64]*sim.Call
	lastTag uint64
}

func newRun(a *Agent) *run {
	const bootTakes = time.Minute
	now, settings := a.fleet.Now(), a.Node.Config
	r := &run{Agent: a, seeds: a.fleet.Seeds, clockAhead: time.Millisecond - now, origin: now - a.bootedAt + bootTakes, wakeAt: base.Never}
	r.calls = map[uint64]*sim.Call{}
	config := keeper.Config{
		ID: settings.ID, Network: a.network(), Keys: settings.Keys, Credentials: settings.Credentials, Inventory: a.Inventory,
		Open: func() (*store.Folder, error) { return store.OpenOn(a.Disk, dataDir) }, Shared: true, HistoryGrown: func() {},
		Boot: a.boot, Clock: store.MachineClock{Boot: a.boot, Origin: r.origin},
		Random: a.fleet.random, Log: slog.New(logHandler{slog.DiscardHandler, r}), KeptEvents: a.fleet.KeptEvents,
	}
	for _, seed := range r.seeds {
		config.Seeds = append(config.Seeds, seed.String())
	}
	if a.center {
		config.Picture = everyID
	}
	a.Disk.BeforeSync = r.waitForDisk
	r.keeper = keeper.New(config, r)
	return r
}

func (r *run) startCore(complete func(*gateway.Config)) {
	r.core = r.Node.StartWith(r.seeds, r.clockAhead, complete)
}

// turn does all that is due.
func (r *run) turn() {
	if r.core != nil && !r.stopped {
		r.keeper.NoticeFleet()
	}
	for !r.Disk.Failed() {
		switch {
		case len(r.tasks) > 0:
			task := r.tasks[0]
			r.tasks = r.tasks[1:]
			task()
		case r.wakeAt <= r.Clock() && !r.stopped:
			r.wakeAt = base.Never
			r.keeper.Run()
		case !r.advanceDisk():
			return
		}
	}
}

func (r *run) Clock() base.Time                             { return r.fleet.Now() + r.clockAhead }
func (r *run) TurnBegan() base.Time                         { return r.Clock() }
func (r *run) Steady(at base.Time) time.Time                { return time.Unix(0, 0).Add(r.origin + at) }
func (r *run) Go(work func())                               { r.tasks = append(r.tasks, work) }
func (r *run) Wake(at base.Time)                            { r.wakeAt = at }
func (r *run) Core() *gateway.Gateway                       { return r.core }
func (r *run) Role() gateway.Role                           { return r.core }
func (r *run) Situation() recorder.Situation                { return recorder.Situation{Leaving: r.leaving} }
func (r *run) Drive(call func(base.Time, *gateway.Gateway)) { r.Node.Drive(call) }

func (r *run) Turn(work func()) bool {
	r.waitForDisk()
	if r.stopped {
		return false
	}
	work()
	return true
}

func (r *run) Hold(work func()) {
	r.waitForDisk()
	work()
}

func (r *run) Watch(request watch.Request) (err error) {
	emit, recount, silent := request.Emit, request.Recount, request.Silent
	request.Silent = func(id skipplus.ID, lasted base.Time) { r.Node.Later(func() { silent(id, lasted) }) }
	request.Emit = func(event watch.Event) { r.Node.Later(func() { emit(event) }) }
	request.Recount = func(id skipplus.ID, run, returns uint32) { r.Node.Later(func() { recount(id, run, returns) }) }
	r.Drive(func(now base.Time, core *gateway.Gateway) { err = core.Watch(now, request) })
	return err
}

func (r *run) Rejoin(amend func(*gateway.Config)) {
	r.keeper.Watches.EndAll()
	r.startCore(func(config *gateway.Config) {
		r.keeper.Carry(config)
		amend(config)
	})
}

func (r *run) Lookup(request search.LookupRequest, done func(search.Answer)) uint64 {
	return r.ask(&sim.Call{Range: skipplus.Only(request.ID), Timeout: request.Timeout}, done)
}

func (r *run) Range(request search.RangeRequest, done func(search.Answer)) uint64 {
	return r.ask(&sim.Call{IsRange: true, Range: request.Range, Limit: request.Limit, Timeout: request.Timeout}, done)
}

func (r *run) Inquire(request gateway.InquiryRequest, done func(search.Answer)) uint64 {
	return r.ask(&sim.Call{Inquiry: &request, Timeout: request.Timeout}, done)
}

func (r *run) Cancel(tags []uint64) {
	var calls []*sim.Call
	for _, tag := range tags {
		if call := r.calls[tag]; call != nil {
			calls = append(calls, call)
		}
	}
	if !r.stopped {
		r.Node.HangUp(calls...)
	}
}

func (r *run) ask(call *sim.Call, done func(search.Answer)) (tag uint64) {
	r.lastTag++
	tag = r.lastTag
	r.calls[tag] = call
	call.Done = func(ended *sim.Call) {
		delete(r.calls, tag)
		if ended.Aborted {
			done(search.Answer{Outcome: search.Retry, Reason: search.ReasonStopping})
		} else {
			done(ended.Answer)
		}
	}
	r.Node.Ask(0, call)
	return tag
}
