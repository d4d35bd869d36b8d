package loops

import (
	"fernmoor.example/fernmoor/internal/base/agenda"
	"fernmoor.example/fernmoor/internal/protocol/base"
)

// alarmList holds one kind of alarm for each seat of a loop. They are set far
// more often than a loop looks for those due, so a plain list costs less than a heap.
type alarmList struct {
	times []base.Time
	// first is not after any of the times, and is the earliest of them if exact.
	first base.Time
	exact bool
	due   []int
}

func (a *alarmList) set(seat int, at base.Time) {
	for len(a.times) <= seat {
		a.times = append(a.times, agenda.Never)
	}
	if at <= a.first {
		a.first, a.exact = at, true
	} else if a.times[seat] == a.first {
		a.exact = false
	}
	a.times[seat] = at
}

func (a *alarmList) earliest() base.Time {
	if !a.exact {
		a.collect(-agenda.Never)
	}
	return a.first
}

// takeDue unsets the alarms that are due. It returns their seats, which are valid until the next call.
func (a *alarmList) takeDue(now base.Time) []int {
	if a.first > now {
		return nil
	}
	return a.collect(now)
}

func (a *alarmList) collect(now base.Time) []int {
	first, due := agenda.Never, a.due[:0]
	for seat, at := range a.times {
		if at <= now {
			a.times[seat], due = agenda.Never, append(due, seat)
		} else {
			first = min(first, at)
		}
	}
	a.first, a.exact, a.due = first, true, due
	return due
}
