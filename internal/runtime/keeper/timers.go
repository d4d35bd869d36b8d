package keeper

import (
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
)

// timer rings once each time that it is set, in [Keeper.Run].
type timer struct {
	at   base.Time
	ring func()
}

// timers is all the work that waits for a time.
type timers struct {
	set []*timer
	// next is the work for the next run, in order.
	next []func()
	// wakeAt is what the driver was last told.
	wakeAt base.Time
}

// setTimer replaces the time of one that is set already.
func (k *Keeper) setTimer(t *timer, at base.Time) {
	t.at = at
	if !slices.Contains(k.timers.set, t) {
		k.timers.set = append(k.timers.set, t)
	}
	k.wakeBy(at)
}

func (k *Keeper) stopTimer(t *timer) {
	k.timers.set = slices.DeleteFunc(k.timers.set, func(other *timer) bool { return other == t })
}

func (k *Keeper) after(pause time.Duration, ring func()) *timer {
	t := &timer{ring: ring}
	k.setTimer(t, k.driver.Clock()+pause)
	return t
}

// soon has work done in a turn of its own, in which the core is between calls.
func (k *Keeper) soon(work func()) {
	k.timers.next = append(k.timers.next, work)
	k.wakeBy(0)
}

func (k *Keeper) wakeBy(at base.Time) {
	if at < k.timers.wakeAt && k.started && !k.stopped {
		k.timers.wakeAt = at
		k.driver.Wake(at)
	}
}

// planRun tells the driver anew when there is work.
func (k *Keeper) planRun() {
	at := k.recorder.WakeAt()
	for _, t := range k.timers.set {
		at = min(at, t.at)
	}
	if len(k.timers.next) > 0 {
		at = 0
	}
	k.timers.wakeAt = base.Never
	k.wakeBy(at)
}

// ringTimers leaves what they plan in turn to the next run.
func (k *Keeper) ringTimers(now base.Time) {
	next := k.timers.next
	k.timers.next = nil
	for _, work := range next {
		work()
	}
	for _, t := range slices.Clone(k.timers.set) {
		if t.at <= now && slices.Contains(k.timers.set, t) {
			k.stopTimer(t)
			t.ring()
		}
	}
}
