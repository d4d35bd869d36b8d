package loops

import (
	"runtime"
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/runtime/clock"
	"fernmoor.example/fernmoor/internal/runtime/seat"
)

// bell is an occupant that reports its number when an alarm rings.
type bell struct {
	number int
	rung   chan<- int
}

func (b *bell) Visit(bool)      { b.rung <- b.number }
func (b *bell) Ring(seat.Alarm) { b.rung <- b.number }

func seatBell(t *testing.T, number int, rung chan<- int) place {
	t.Helper()
	s, err := takeSeat(&bell{number, rung})
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func TestAlarmsRingAtTheirLatestSetting(t *testing.T) {
	rung, seats := make(chan int, 4), make([]place, 4)
	for i := range seats {
		seats[i] = seatBell(t, i, rung)
		seats[i].Set(seat.CoreAlarm, clock.Now()+time.Hour)
	}
	seats[3].Leave()
	for _, i := range []int{2, 0, 1} {
		due := clock.Now() + time.Millisecond
		seats[i].Set(seat.Alarm(i%2), due)
		if got := <-rung; got != i || clock.Now() < due {
			t.Errorf("alarm %d rang %v after alarm %d was due", got, clock.Now()-due, i)
		}
	}

	// A process that has lost all its nodes serves the next one too.
	for _, s := range seats[:3] {
		s.Leave()
	}
	last := seatBell(t, 9, rung)
	defer last.Leave()
	last.Set(seat.CoreAlarm, 0)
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

// counter counts its visits. The first one is long, and sets off a deadline.
type counter struct {
	visits   *int
	onVisit  func()
	rungWith chan<- int
}

func (o *counter) Visit(bool) {
	if *o.visits++; *o.visits == 1 {
		o.onVisit()
		time.Sleep(ringEvery)
	}
}

func (o *counter) Ring(seat.Alarm) { o.rungWith <- *o.visits }

func TestADeadlineGoesAheadOfALongLine(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1)) // so that all share one loop
	const crowd = 160
	visits, rungWith, seats := 0, make(chan int, 1), make([]place, crowd)
	for i := range seats {
		var err error
		if seats[i], err = takeSeat(&counter{&visits, func() { seats[crowd-1].Set(seat.DeadlineAlarm, 0) }, rungWith}); err != nil {
			t.Fatal(err)
		}
		defer seats[i].Leave()
	}
	// All fall due at once.
	l := seats[0].loop
	l.mu.Lock()
	for _, s := range seats {
		l.alarms[seat.CoreAlarm].set(s.index, 0)
	}
	l.sleepUntil(0)
	l.mu.Unlock()
	if got := <-rungWith; got > 1 {
		t.Errorf("the deadline waited for %d visits of %d", got, crowd)
	}
}

// visitor is an occupant that does something in each visit.
type visitor func()

func (v visitor) Visit(bool)    { v() }
func (visitor) Ring(seat.Alarm) {}

func TestALongPassHasTheRestOfItsTurnsCutShortAndThoseOfTheNext(t *testing.T) {
	s, behind := place{loop: new(loop)}, []bool{}
	look := visit{occupant: visitor(func() {
		behind = append(behind, s.Behind())
		time.Sleep(2 * ringEvery)
	})}
	s.loop.serve([]visit{look, look}, clock.Now()-time.Second)
	s.loop.serve([]visit{look, look}, clock.Now()+time.Hour) // so it is short, however slow the machine
	if behind = append(behind, s.Behind()); !slices.Equal(behind, []bool{false, true, true, true, false}) {
		t.Errorf("behind at the two visits of a long pass, at those of a short one, and after that: %v", behind)
	}
}
