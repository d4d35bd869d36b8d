package node

import (
	"slices"
	"testing"
	"time"
)

// bell is an occupant that reports its number when an alarm rings.
type bell struct {
	number int
	rung   chan<- int
}

func (b *bell) visit(bool) { b.rung <- b.number }
func (b *bell) ring(alarm) { b.rung <- b.number }

func seatBell(t *testing.T, number int, rung chan<- int) seat {
	t.Helper()
	s, err := takeSeat(&bell{number, rung})
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func TestAlarmsRingAtTheirLatestSetting(t *testing.T) {
	rung, seats := make(chan int, 4), make([]seat, 4)
	for i := range seats {
		seats[i] = seatBell(t, i, rung)
		seats[i].set(coreAlarm, clock()+time.Hour)
	}
	seats[3].leave()
	for _, i := range []int{2, 0, 1} {
		due := clock() + time.Millisecond
		seats[i].set(alarm(i%2), due)
		if got := <-rung; got != i || clock() < due {
			t.Errorf("alarm %d rang %v after alarm %d was due", got, clock()-due, i)
		}
	}

	// A process that has lost all its nodes serves the next one too.
	for _, s := range seats[:3] {
		s.leave()
	}
	last := seatBell(t, 9, rung)
	defer last.leave()
	last.set(coreAlarm, 0)
	if got := <-rung; got != 9 {
		t.Errorf("alarm %d rang again", got)
	}
}

func TestAnAlarmListKnowsItsEarliest(t *testing.T) {
	var list alarmList
	for seat, at := range []time.Duration{30, 10, 20, 40} {
		list.set(seat, at)
	}
	if list.set(1, 50); list.earliest() != 20 {
		t.Errorf("after the first was put off, the earliest is %d", list.earliest())
	}
	if due := list.takeDue(30); !slices.Equal(due, []int{0, 2}) || list.earliest() != 40 || len(list.takeDue(39)) > 0 {
		t.Errorf("seats %v were due, and the earliest left is %d", due, list.earliest())
	}
}

// counter counts its visits. The first one sets off a deadline.
type counter struct {
	visits   *int
	onVisit  func()
	rungWith chan<- int
}

func (o *counter) visit(bool) {
	if *o.visits++; *o.visits == 1 {
		o.onVisit()
	}
}

func (o *counter) ring(alarm) { o.rungWith <- *o.visits }

func TestADeadlineGoesAheadOfALongLine(t *testing.T) {
	const crowd = 10 * visitsBetweenRings
	visits, rungWith, seats := 0, make(chan int, 1), make([]seat, crowd)
	for i := range seats {
		var err error
		if seats[i], err = takeSeat(&counter{&visits, func() { seats[crowd-1].set(deadlineAlarm, 0) }, rungWith}); err != nil {
			t.Fatal(err)
		}
		defer seats[i].leave()
	}
	// All fall due at once.
	l := seats[0].loop
	l.mu.Lock()
	for _, s := range seats {
		l.alarms[coreAlarm].set(s.index, 0)
	}
	l.sleepUntil(0)
	l.mu.Unlock()
	if got := <-rungWith; got > visitsBetweenRings {
		t.Errorf("the deadline waited for %d visits of %d", got, crowd)
	}
}
