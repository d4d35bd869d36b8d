// Package seat waits for a gateway's socket and timers, and calls the gateway when it has work.
package seat

import (
	"slices"
	"sync"
	"time"

	"fernmoor.example/fernmoor/internal/base/agenda"
	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/runtime/clock"
	"fernmoor.example/fernmoor/internal/runtime/transport"
)

// Alarm names one of a node's timers.
type Alarm uint8

// The alarms.
const (
	// CoreAlarm is for the core's next turn, or a datagram that the shaper holds for it.
	CoreAlarm Alarm = iota
	// LinkAlarm is for a datagram that the shaper holds on its way out.
	LinkAlarm
	// DeadlineAlarm is for a request that must end, which cannot wait for other nodes.
	DeadlineAlarm
	AlarmKinds
)

// Occupant is a node as its Seat sees it. Either method may be called with nothing to do. An alarm that is due is no longer set.
type Occupant interface {
	// Visit is called when the core's alarm is due, and with read while datagrams wait in the socket.
	Visit(read bool)
	// Ring is called when another alarm is due.
	Ring(Alarm)
}

// Seat waits for a node's socket and alarms. The node calls it with its mutex held.
// The lab has one that serves thousands of nodes from one goroutine.
type Seat interface {
	Watch(*transport.Socket) error
	// Forget undoes Watch, and comes before the socket's Close.
	Forget(*transport.Socket)
	// Set replaces the time, by [clock.Now], at which an alarm rings. It need not ring while no socket is watched.
	Set(Alarm, base.Time)
	// Behind reports whether other nodes, which this one's turn holds up, have waited for [base.LongPause].
	// Turns are then brief, so that each gets to say that it lags before a verdict falls.
	Behind() bool
	// Foreseen is how long this node will wait for its next turn, if the line has just become slow, or else zero.
	Foreseen() base.Time
	// Leave gives the seat up. Its occupant may still be called once for each reason.
	Leave()
}

const longestSleep = time.Hour

// alone is the Seat of an ordinary gateway: a goroutine that reads the socket, with the next alarm as its deadline.
type alone struct {
	occupant Occupant

	mu sync.Mutex
	// waiter is nil while no socket is watched. Each has a goroutine, which ends with it.
	waiter *transport.Waiter
	socket *transport.Socket
	alarms [AlarmKinds]base.Time
	// armedFor is the waiter's deadline. During a visit it is left alone, and set once at the end.
	armedFor base.Time
	visiting bool
	rest     rest
	// While it is resting, until a time, only a request's deadline wakes it.
	resting   bool
	restUntil base.Time
}

// Alone returns a seat with a goroutine of its own.
func Alone(o Occupant) (Seat, error) {
	return newAlone(o, longestRest), nil
}

// Alert is Alone with no rests. A gateway with a large budget may fill the processor itself, and its socket would overflow in one.
func Alert(o Occupant) (Seat, error) { return newAlone(o, 0), nil }

func newAlone(o Occupant, longestRest base.Time) *alone {
	return &alone{occupant: o, alarms: [...]base.Time{agenda.Never, agenda.Never, agenda.Never}, rest: rest{longest: longestRest}}
}

func (s *alone) Watch(socket *transport.Socket) error {
	waiter, err := transport.NewWaiter(socket)
	if err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.stopWaiting()
	s.waiter, s.socket, s.armedFor, s.visiting, s.resting = waiter, socket, Unknown, false, false
	s.arm()
	go s.serve(waiter)
	return nil
}

func (s *alone) Forget(socket *transport.Socket) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.socket == socket {
		s.stopWaiting()
	}
}

func (s *alone) stopWaiting() {
	if s.waiter != nil {
		_ = s.waiter.Close() // It holds no data.
		s.waiter, s.socket = nil, nil
	}
}

func (s *alone) Set(a Alarm, at base.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.alarms[a] = at
	s.arm()
}

func (*alone) Behind() bool { return false }

func (*alone) Foreseen() base.Time { return 0 }

// Leave has nothing to do: the goroutine ends with the watch.
func (s *alone) Leave() {}

func (s *alone) arm() {
	next := slices.Min(s.alarms[:])
	if s.resting {
		next = min(s.restUntil, s.alarms[DeadlineAlarm])
	}
	if s.waiter != nil && !s.visiting && next != s.armedFor {
		s.armedFor = next
		s.waiter.WakeIn(min(next-clock.Now(), longestSleep))
	}
}

func (s *alone) serve(waiter *transport.Waiter) {
	for {
		readable := waiter.Wait()
		due, rested, watching := s.beginVisit(waiter, readable)
		if !watching {
			return
		}
		for _, a := range [...]Alarm{LinkAlarm, DeadlineAlarm} {
			if due[a] {
				s.occupant.Ring(a)
			}
		}
		if readable || rested || due[CoreAlarm] {
			s.occupant.Visit(readable || rested)
		}
		s.endVisit(waiter, readable)
	}
}

func (s *alone) beginVisit(waiter *transport.Waiter, readable bool) (due [AlarmKinds]bool, rested, watching bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.waiter != waiter {
		return due, false, false
	}
	now := clock.Now()
	if s.armedFor != Unknown && s.armedFor <= now {
		s.rest.noteTimer(now - s.armedFor)
	}
	for a, at := range s.alarms {
		if due[a] = at <= now; due[a] {
			s.alarms[a] = agenda.Never
		}
	}
	// A deadline that has passed must be set again, even to the same time.
	if s.visiting = true; !readable || s.armedFor <= now {
		s.armedFor = Unknown
	}
	return due, s.resting, true
}

func (s *alone) endVisit(waiter *transport.Waiter, read bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.waiter == waiter {
		now := clock.Now()
		lasts := s.rest.after(now, slices.Min(s.alarms[:]), read)
		s.restTill(now+lasts, lasts > 0)
	}
	s.visiting = false
	s.arm()
}

func (s *alone) restTill(until base.Time, rests bool) {
	if rests != s.resting {
		s.waiter.Heed(!rests)
	}
	s.resting, s.restUntil = rests, until
}

// Unknown differs from every time that an alarm is set to.
const Unknown = -agenda.Never
