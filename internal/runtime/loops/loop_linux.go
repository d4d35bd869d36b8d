package loops

import (
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"fernmoor.example/fernmoor/internal/base/agenda"
	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/runtime/clock"
	"fernmoor.example/fernmoor/internal/runtime/seat"
	"fernmoor.example/fernmoor/internal/runtime/transport"
)

const (
	// seatsPerLoop is how many nodes a loop takes before another is started. Loops
	// that have little to do spend more on waking one another than on their work.
	// But in a storm among 60,000, a few hundred gateways fill a core.
	seatsPerLoop = 64
	// ringEvery keeps the urgent alarms near their time, though one visit may take a thousand times as long as another.
	ringEvery = time.Millisecond
	// They wait for no more than the age of a pass over fewestBreaks.
	fewestBreaks = 8
	// staleAfter is how long a poll is trusted to say which sockets are empty.
	staleAfter = 5 * time.Millisecond
	// yieldEvery lets the process's other goroutines run, if it has no thread to spare.
	yieldEvery = time.Millisecond
	// alarmGrain lets alarms that lie close together share a wake-up.
	alarmGrain   = time.Millisecond / 2
	longestSleep = time.Hour
	// A loop whose next alarm is under napWithin ahead naps until then, rounded up to napGrain. Datagrams wait meanwhile.
	napWithin, napGrain = 2 * time.Millisecond, time.Millisecond
)

// loop is the goroutine that serves the sockets and alarms of up to thousands of nodes. It lasts while it has any.
//
// Nodes are visited in line, so a loop that falls behind finds more to do at
// each visit, and gets cheaper as it gets later. Only datagrams on their way
// out and the deadlines of requests go ahead of the line.
type loop struct {
	poller *poller
	// seated is under the mutex of loops.
	seated int
	// These belong to the goroutine.
	urgent    []seat.Occupant
	yieldedAt base.Time
	// behind: the present pass or the last has grown long, or this one is foreseen to take so long.
	behind   atomic.Bool
	foreseen atomic.Int64

	mu        sync.Mutex
	occupants []seat.Occupant
	alarms    [seat.AlarmKinds]alarmList
	// sleepsUntil is the poller's deadline. While the loop is awake, it looks at the alarms again by itself.
	sleepsUntil base.Time
	awake, over bool
}

var loops struct {
	sync.Mutex
	running []*loop
	// count is the length of that, and is read without the mutex.
	count atomic.Int32
	// advised is how many nodes the heap has huge pages for.
	advised int
}

// place is a node's place in a loop.
type place struct {
	loop  *loop
	index int
}

// threadsToSpare is how many Go has beyond those of the loops.
func threadsToSpare() int { return runtime.GOMAXPROCS(0) - int(loops.count.Load()) }

// TakeSeat chooses the emptiest loop. It starts no further one that would take the last thread.
func TakeSeat(o seat.Occupant) (seat.Seat, error) { return takeSeat(o) }

func takeSeat(o seat.Occupant) (place, error) {
	loops.Lock()
	defer loops.Unlock()
	var l *loop
	if len(loops.running) > 0 {
		l = slices.MinFunc(loops.running, func(a, b *loop) int { return a.seated - b.seated })
	}
	if l == nil || l.seated >= seatsPerLoop && threadsToSpare() > 1 {
		p, err := newPoller()
		if err != nil {
			return place{}, err
		}
		l = &loop{poller: p, awake: true}
		loops.running = append(loops.running, l)
		loops.count.Add(1)
		go l.run()
	}
	l.seated++
	adviseHeap()
	l.mu.Lock()
	defer l.mu.Unlock()
	index := len(l.occupants)
	if l.seated <= index {
		index = slices.Index(l.occupants, nil)
	} else {
		l.occupants = append(l.occupants, nil)
	}
	l.occupants[index] = o
	return place{l, index}, nil
}

// Leave gives the seat up. Its occupant may still be called once for each reason.
func (s place) Leave() {
	l := s.loop
	loops.Lock()
	defer loops.Unlock()
	l.mu.Lock()
	defer l.mu.Unlock()
	l.occupants[s.index] = nil
	for kind := range l.alarms {
		l.alarms[kind].set(s.index, agenda.Never)
	}
	if l.seated--; l.seated == 0 {
		loops.running = slices.DeleteFunc(loops.running, func(other *loop) bool { return other == l })
		loops.count.Add(-1)
		l.over = true
		l.sleepUntil(0)
	}
}

func (s place) Watch(socket *transport.Socket) error { return s.loop.poller.Watch(socket, s.index) }

func (s place) Forget(socket *transport.Socket) { s.loop.poller.Forget(socket) }

func (s place) Behind() bool { return s.loop.behind.Load() }

func (s place) Foreseen() base.Time { return base.Time(s.loop.foreseen.Load()) }

// Set replaces the time at which an alarm rings.
func (s place) Set(a seat.Alarm, at base.Time) {
	l := s.loop
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.alarms[a].set(s.index, at); !l.awake && at < l.sleepsUntil {
		l.sleepUntil(at)
	}
}

func (l *loop) sleepUntil(at base.Time) {
	l.sleepsUntil = at
	l.poller.SetDeadline(time.Now().Add(at.Truncate(alarmGrain) + alarmGrain - clock.Now()))
}

func (l *loop) run() {
	var line []visit
	for {
		tokens, over := l.poll()
		if over {
			_ = l.poller.Close() // Nobody is left to tell.
			return
		}
		began := clock.Now()
		line = l.lineUp(line[:0], tokens, began)
		l.serve(line, began)
		clear(line)
	}
}

// serve makes one pass along the line, with breaks for the urgent alarms and for other goroutines. In a long pass, the line gets
// as much time as the breaks do. Each deadline and each new request is a whole turn, so on a full core the nodes
// that have clients would otherwise take nearly all of it, and the others be given up for dead.
func (l *loop) serve(line []visit, began base.Time) {
	// If each pass began with whole turns, the same first seats would take half a second from all the others.
	shared := len(line) > 1
	wasLong, progress := shared && l.behind.Load(), pass{length: len(line), began: began, lookedAt: began}
	l.behind.Store(wasLong)
	l.ringUrgent()
	now := clock.Now()
	breakAt := now + ringEvery
	for i, v := range line {
		v.occupant.Visit(v.readable || now-began > staleAfter)
		if brokeAt := clock.Now(); brokeAt >= breakAt {
			foreseen := progress.foresee(brokeAt, i+1)
			l.foreseen.Store(int64(foreseen))
			l.behind.Store(wasLong || foreseen > 0 || brokeAt-began >= base.LongPause)
			l.ringUrgent()
			now = clock.Now()
			breakAt = now + max(ringEvery, min(now-brokeAt, (now-began)/fewestBreaks))
		}
	}
	l.foreseen.Store(0)
	l.behind.Store(shared && now-began >= base.LongPause)
}

// visit is a place in the line.
type visit struct {
	seat     int
	occupant seat.Occupant
	readable bool
}

// lineUp lists each node that has work once, and always in the same order, so that none waits for more than two passes.
func (l *loop) lineUp(line []visit, readable []int, now base.Time) []visit {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.awake = true
	for _, index := range readable {
		line = append(line, visit{index, l.occupants[index], true})
	}
	for _, index := range l.alarms[seat.CoreAlarm].takeDue(now) {
		line = append(line, visit{index, l.occupants[index], false})
	}
	slices.SortStableFunc(line, func(a, b visit) int { return a.seat - b.seat })
	line = slices.CompactFunc(line, func(a, b visit) bool { return a.seat == b.seat })
	return slices.DeleteFunc(line, func(v visit) bool { return v.occupant == nil })
}

// ringUrgent rings the alarms that do not wait in line.
func (l *loop) ringUrgent() {
	now := clock.Now()
	for _, a := range [...]seat.Alarm{seat.LinkAlarm, seat.DeadlineAlarm} {
		l.mu.Lock()
		l.urgent = l.appendOccupants(l.urgent[:0], l.alarms[a].takeDue(now))
		l.mu.Unlock()
		for _, o := range l.urgent {
			o.Ring(a)
		}
		clear(l.urgent)
	}
	if now-l.yieldedAt > yieldEvery {
		if l.yieldedAt = now; threadsToSpare() <= 0 {
			runtime.Gosched()
		}
	}
}

// poll returns the seats whose sockets have datagrams. It waits for one only while no alarm is due.
func (l *loop) poll() (tokens []int, over bool) {
	l.mu.Lock()
	now := clock.Now()
	next := now + longestSleep
	for kind := range l.alarms {
		next = min(next, l.alarms[kind].earliest())
	}
	waits, over := next > now, l.over
	naps := waits && next-now < napWithin && threadsToSpare() > 0
	if l.awake = !waits || naps; !l.awake && !over && next != l.sleepsUntil {
		l.sleepUntil(next)
	}
	l.mu.Unlock()
	switch {
	case over || !waits:
		return l.poller.Ready(), over
	case naps:
		return l.poller.Nap(next.Truncate(napGrain) + napGrain - now), false
	}
	return l.poller.Wait(), false
}

func (l *loop) appendOccupants(list []seat.Occupant, seats []int) []seat.Occupant {
	for _, index := range seats {
		if o := l.occupants[index]; o != nil {
			list = append(list, o)
		}
	}
	return list
}
