package node

import (
	"runtime"
	"slices"
	"sync"
	"time"

	"fernmoor.example/fernmoor/internal/agenda"
	"fernmoor.example/fernmoor/internal/gateway"
	"fernmoor.example/fernmoor/internal/transport"
)

const (
	// seatsPerLoop is how many nodes a loop takes before another is started. Loops
	// that have little to do spend more on waking one another than on their work.
	seatsPerLoop = 1024
	// wakesPerTurn is how many cores run before the network is looked after again.
	wakesPerTurn = 32
	// yieldEvery lets the process's other goroutines run while every thread is in a busy loop.
	yieldEvery = time.Millisecond
	// alarmGrain lets alarms that lie close together share a wake-up.
	alarmGrain   = time.Millisecond / 2
	longestSleep = time.Hour
)

// occupant is a node as its loop sees it. Any of these may be called with nothing to do.
type occupant interface {
	// receive is called while datagrams wait in the socket.
	receive()
	// ring is called when an alarm is due, and the alarm is then no longer set.
	ring(alarm)
}

// loop is the goroutine that serves the sockets and alarms of up to thousands of nodes. It lasts while it has any.
//
// A loop that falls behind keeps the datagrams moving and the deadlines of requests, and lets the cores wait.
// Each core then does more at a turn, so the loop gets cheaper as it gets later.
type loop struct {
	poller *transport.Poller
	// seated is under the mutex of loops.
	seated int

	mu        sync.Mutex
	occupants []occupant
	alarms    [alarmKinds]alarmList
	// sleepsUntil is the poller's deadline. While the loop is awake, it looks at the alarms again by itself.
	sleepsUntil gateway.Time
	awake, over bool
}

var loops struct {
	sync.Mutex
	running []*loop
}

// seat is a node's place in a loop.
type seat struct {
	loop  *loop
	index int
}

// takeSeat chooses the emptiest loop, of at most one for each thread.
func takeSeat(o occupant) (seat, error) {
	loops.Lock()
	defer loops.Unlock()
	var l *loop
	if len(loops.running) > 0 {
		l = slices.MinFunc(loops.running, func(a, b *loop) int { return a.seated - b.seated })
	}
	if l == nil || l.seated >= seatsPerLoop && len(loops.running) < runtime.GOMAXPROCS(0) {
		poller, err := transport.NewPoller()
		if err != nil {
			return seat{}, err
		}
		l = &loop{poller: poller, awake: true}
		loops.running = append(loops.running, l)
		go l.run()
	}
	l.seated++
	l.mu.Lock()
	defer l.mu.Unlock()
	index := len(l.occupants)
	if l.seated <= index {
		index = slices.Index(l.occupants, nil)
	} else {
		l.occupants = append(l.occupants, nil)
	}
	l.occupants[index] = o
	return seat{l, index}, nil
}

// leave gives the seat up. Its occupant may still be called once for each reason.
func (s seat) leave() {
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
		l.over = true
		l.sleepUntil(0)
	}
}

func (s seat) watch(socket *transport.Socket) error { return s.loop.poller.Watch(socket, s.index) }

func (s seat) forget(socket *transport.Socket) { s.loop.poller.Forget(socket) }

// set replaces the time at which an alarm rings.
func (s seat) set(a alarm, at gateway.Time) {
	l := s.loop
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.alarms[a].set(s.index, at); !l.awake && at < l.sleepsUntil {
		l.sleepUntil(at)
	}
}

func (l *loop) sleepUntil(at gateway.Time) {
	l.sleepsUntil = at
	l.poller.SetDeadline(time.Now().Add(at.Truncate(alarmGrain) + alarmGrain - clock()))
}

func (l *loop) run() {
	var readable, sending, expiring, waking []occupant
	for yieldedAt, woken := clock(), 0; ; {
		tokens, over := l.poll(woken < len(waking))
		if over {
			_ = l.poller.Close() // Nobody is left to tell.
			return
		}
		now := clock()
		l.mu.Lock()
		l.awake = true
		readable = l.occupantsOf(tokens, readable)
		sending = l.occupantsOf(l.alarms[linkAlarm].takeDue(now), sending)
		expiring = l.occupantsOf(l.alarms[deadlineAlarm].takeDue(now), expiring)
		if woken == len(waking) {
			waking, woken = l.occupantsOf(l.alarms[coreAlarm].takeDue(now), waking), 0
		}
		l.mu.Unlock()

		for _, o := range readable {
			o.receive()
		}
		for _, o := range sending {
			o.ring(linkAlarm)
		}
		for _, o := range expiring {
			o.ring(deadlineAlarm)
		}
		for last := min(woken+wakesPerTurn, len(waking)); woken < last; woken++ {
			waking[woken].ring(coreAlarm)
		}
		if now-yieldedAt > yieldEvery {
			yieldedAt = now
			runtime.Gosched()
		}
	}
}

// poll returns the seats whose sockets have datagrams. It waits for one only while no alarm is due.
func (l *loop) poll(behind bool) (tokens []int, over bool) {
	l.mu.Lock()
	now := clock()
	next := now + longestSleep
	for kind := range l.alarms {
		next = min(next, l.alarms[kind].earliest())
	}
	waits, over := !behind && next > now, l.over
	if l.awake = !waits; waits && !over && next != l.sleepsUntil {
		l.sleepUntil(next)
	}
	l.mu.Unlock()
	if waits && !over {
		return l.poller.Wait(), false
	}
	return l.poller.Ready(), over
}

// occupantsOf reuses list.
func (l *loop) occupantsOf(seats []int, list []occupant) []occupant {
	clear(list)
	list = list[:0]
	for _, index := range seats {
		if o := l.occupants[index]; o != nil {
			list = append(list, o)
		}
	}
	return list
}
