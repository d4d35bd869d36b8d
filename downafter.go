package fernmoor

import (
	"cmp"
	"iter"
	"time"

	"fernmoor.example/fernmoor/internal/base/invalid"
)

// MaxDownAfter is the longest that [DownAfter] holds an event back.
const MaxDownAfter = 24 * time.Hour

// DownAfter holds back each down event of a watch, a gateway's or a client's, so that a fade or a restart raises no alarm.
// The gateway is a suspect meanwhile. If it has not answered after the delay, and the watch is not stale, the event
// follows within a second, with its own Time, and marked partitioned as any synced event since then is.
// The delay goes by the events' Steady, or else their Time, so a slow reader gets no other events than a quick one.
// A delay outside 0 to [MaxDownAfter] ends the watch with [ErrInvalid].
func DownAfter(delay time.Duration, events iter.Seq2[Event, error]) iter.Seq2[Event, error] {
	if delay == 0 {
		return events
	}
	return func(yield func(Event, error) bool) {
		if delay < 0 || delay > MaxDownAfter {
			yield(Event{}, invalid.Errorf("down may be held back from 0s to %gh, not %s", MaxDownAfter.Hours(), delay))
			return
		}
		h := holder{delay: delay, suspects: map[ID]int{}}
		for event, err := range events {
			if err != nil {
				yield(event, err)
				return
			}
			now := h.since(cmp.Or(event.Steady, event.Time, time.Now()))
			if event = h.take(event, now); !h.release(now, yield) || !yield(event, nil) {
				return
			}
		}
	}
}

// holder is the state of one [DownAfter].
type holder struct {
	delay time.Duration
	began time.Time
	// suspects are those that the reader takes for such, each with the number of its down event, or noDown until that has come.
	suspects map[ID]int
	// queue is in the order of arrival, and numbered from first on. An event that suspects no longer has is void.
	queue []heldDown
	first int
	stale bool
}

const noDown = -1

func (h *holder) since(at time.Time) time.Duration {
	h.began = cmp.Or(h.began, at)
	return at.Sub(h.began)
}

// take returns what the reader is to get in place of an event. Heartbeats keep the time going.
func (h *holder) take(event Event, now time.Duration) Event {
	id := event.Gateway.ID
	number, suspected := h.suspects[id]
	switch event.Kind {
	case EventUp:
		delete(h.suspects, id)
	case EventSuspect:
		if !suspected {
			h.suspects[id] = noDown
		}
	case EventDown:
		if !suspected || number == noDown {
			h.hold(heldDown{packDown(event), now + h.delay})
		}
		event.Kind = EventSuspect
		if suspected {
			// A stream that says nothing for long is taken to have hung.
			event = Event{Kind: EventHeartbeat, Time: event.Time, Steady: event.Steady}
		}
	case EventStale:
		h.stale = true
	case EventSynced:
		// The list denies them afresh, from the side that the watcher is on now.
		h.stale = false
		for i := range h.queue {
			h.queue[i].mark(event.Partitioned)
		}
	default:
	}
	return event
}

func (h *holder) hold(down heldDown) {
	h.suspects[down.id()] = h.first + len(h.queue)
	h.queue = append(h.queue, down)
}

// release yields the events that are due one by one, and reports whether the reader wants more.
// A stale watch might have missed a return, so it waits.
func (h *holder) release(now time.Duration, yield func(Event, error) bool) bool {
	if len(h.queue) > 2*len(h.suspects) {
		h.dropVoid()
	}
	for ; !h.stale && len(h.queue) > 0 && now >= h.queue[0].dueAt; h.queue, h.first = h.queue[1:], h.first+1 {
		if down := h.queue[0]; h.holds(down, h.first) {
			delete(h.suspects, down.id())
			if !yield(down.event(), nil) {
				return false
			}
		}
	}
	return true
}

// dropVoid gives the rest new numbers, above all the old.
func (h *holder) dropVoid() {
	queue, first := h.queue, h.first
	h.queue, h.first = nil, first+len(queue)
	for i, down := range queue {
		if h.holds(down, first+i) {
			h.hold(down)
		}
	}
}

func (h *holder) holds(down heldDown, number int) bool {
	current, suspected := h.suspects[down.id()]
	return suspected && current == number
}
