package fernmoor

import (
	"cmp"
	"iter"
	"slices"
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
		h := holder{delay: delay, suspects: map[ID]*heldEvent{}}
		for event, err := range events {
			if err != nil {
				yield(event, err)
				return
			}
			for _, passed := range h.take(event, cmp.Or(event.Steady, event.Time, time.Now())) {
				if !yield(passed, nil) {
					return
				}
			}
		}
	}
}

// holder is the state of one [DownAfter].
type holder struct {
	delay time.Duration
	// suspects are those that the reader takes for such, each with its down event once that has come.
	suspects map[ID]*heldEvent
	// queue is in the order of arrival. An event that suspects no longer has is void.
	queue []*heldEvent
	stale bool
}

type heldEvent struct {
	Event
	dueAt time.Time
}

// take returns what the reader is to get now that an event has come. Heartbeats keep the time going.
func (h *holder) take(event Event, now time.Time) []Event {
	id := event.Gateway.ID
	held, suspected := h.suspects[id]
	switch event.Kind {
	case EventUp:
		delete(h.suspects, id)
	case EventSuspect:
		h.suspects[id] = held
	case EventDown:
		if held == nil {
			h.suspects[id] = &heldEvent{event, now.Add(h.delay)}
			h.queue = append(h.queue, h.suspects[id])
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
		for _, held := range h.queue {
			held.Partitioned = event.Partitioned
		}
	default:
	}
	return append(h.release(now), event)
}

// release returns the events that are due. A stale watch might have missed a return, so it waits.
func (h *holder) release(now time.Time) (due []Event) {
	if len(h.queue) > 2*len(h.suspects) {
		h.queue = slices.DeleteFunc(h.queue, h.isVoid)
	}
	for ; !h.stale && len(h.queue) > 0 && !now.Before(h.queue[0].dueAt); h.queue = h.queue[1:] {
		if held := h.queue[0]; !h.isVoid(held) {
			delete(h.suspects, held.Gateway.ID)
			due = append(due, held.Event)
		}
	}
	return due
}

func (h *holder) isVoid(held *heldEvent) bool { return h.suspects[held.Gateway.ID] != held }
