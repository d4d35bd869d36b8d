package node

import (
	"math/rand/v2"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/gateway"
	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/protocol/watch"
	"fernmoor.example/fernmoor/internal/runtime/clock"
	"fernmoor.example/fernmoor/internal/runtime/keeper"
	"fernmoor.example/fernmoor/internal/runtime/recorder"
	"fernmoor.example/fernmoor/internal/runtime/store"
)

// This file drives the keeper, which decides all that is stored and confirmed.

// timeOfDay is replaced in tests.
var timeOfDay = time.Now

func machineClock() store.MachineClock {
	return store.MachineClock{Boot: clock.Epoch(), Origin: clock.SteadyAt(0).Sub(time.UnixMilli(0))}
}

func (n *Node) newKeeper(config Config, core gateway.Config) *keeper.Keeper {
	settings := keeper.Config{
		ID: core.ID, Network: core.Network, Keys: core.Keys, Credentials: core.Credentials, Seeds: config.Seeds,
		Picture: config.Picture, Center: n.IsCenter(), Inventory: config.Inventory,
		Shared: !config.SkipLock, HistoryGrown: n.readers.wake,
		Boot: clock.Boot(), Clock: machineClock(), Random: rand.New(rand.NewPCG(rand.Uint64(), 0)), Log: n.log,
		HungAfter: hungAfter, SteadyRun: steadyRun,
	}
	open := store.Open
	if config.SkipLock {
		open = store.OpenUnlocked
	}
	if dir := config.DataDir; dir != "" {
		settings.Open = func() (*store.Folder, error) { return open(dir) }
	}
	n.timeOfDay = timeOfDay
	n.keeperAlarm = time.AfterFunc(time.Hour, n.runKeeper)
	n.keeperAlarm.Stop()
	return keeper.New(settings, (*keeperDriver)(n))
}

// openFolder returns once that has been read, or has taken too long.
func (n *Node) openFolder(dir string) {
	read := make(chan struct{})
	n.disk.enqueue(func() {
		defer close(read)
		n.keeper.Folder.Open()
	})
	select {
	case <-read:
	case <-time.After(keeper.StartPatience):
		n.log.Warn("the data folder is slow to answer: starting without waiting for it", "folder", dir)
	}
}

// keeperDriver is the node as the keeper sees it.
type keeperDriver Node

func (*keeperDriver) Clock() base.Time              { return clock.Now() }
func (*keeperDriver) Steady(at base.Time) time.Time { return clock.SteadyAt(at) }
func (*keeperDriver) Go(work func())                { go work() }
func (d *keeperDriver) TimeOfDay() time.Time        { return d.timeOfDay() }
func (d *keeperDriver) Turn(work func()) bool       { return (*Node)(d).turn(work) }
func (d *keeperDriver) TurnBegan() base.Time        { return d.now }
func (d *keeperDriver) Hold(work func())            { (*Node)(d).hold(work) }
func (d *keeperDriver) Core() *gateway.Gateway      { return d.core }
func (d *keeperDriver) Role() gateway.Role          { return d.role }
func (d *keeperDriver) Wake(at base.Time)           { d.keeperAlarm.Reset(at - clock.Now()) }
func (d *keeperDriver) Write(job func())            { d.disk.write(job) }
func (d *keeperDriver) BusySince() base.Time        { return base.Time(d.disk.busySince.Load()) }
func (d *keeperDriver) Cancel(tags []uint64)        { (*Node)(d).cancel(tags) }

func (d *keeperDriver) WriteAtLeisure(job func()) {
	go func() {
		leisure.Lock()
		defer leisure.Unlock()
		done := make(chan struct{})
		d.disk.write(func() {
			defer close(done)
			job()
		})
		<-done
	}()
}

func (d *keeperDriver) Situation() recorder.Situation {
	return recorder.Situation{
		Paused: d.paused, Leaving: d.closing || d.rejoin != nil, Gasping: d.afterGoodbyes != nil, Starved: (*Node)(d).starved(),
	}
}

func (d *keeperDriver) Drive(call func(base.Time, *gateway.Gateway)) {
	(*Node)(d).stir()
	call(d.now, d.core)
}

func (d *keeperDriver) Watch(request watch.Request) error {
	(*Node)(d).stir()
	return d.role.Watch(d.now, request)
}

func (d *keeperDriver) Rejoin(amend func(*gateway.Config)) {
	n := (*Node)(d)
	n.stir()
	n.waiting.dismissAll(search.ReasonStopping)
	if n.seen.joined {
		n.seen.joined = false
		n.publish(Observation{Kind: Unjoined})
	}
	n.replaceCore(amend)
}

func (d *keeperDriver) Lookup(request search.LookupRequest, done func(search.Answer)) uint64 {
	return d.ask((*Node)(d).lookupArrival(request, done))
}

func (d *keeperDriver) Range(request search.RangeRequest, done func(search.Answer)) uint64 {
	return d.ask((*Node)(d).rangeArrival(request, done))
}

func (d *keeperDriver) Inquire(request gateway.InquiryRequest, done func(search.Answer)) uint64 {
	return d.ask((*Node)(d).inquiryArrival(request, done))
}

func (d *keeperDriver) ask(a arrival) uint64 {
	(*Node)(d).stir()
	(*Node)(d).admit([]arrival{a})
	return a.tag
}
