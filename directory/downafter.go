package directory

import (
	"cmp"
	"iter"
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/base/invalid"
	"fernmoor.example/fernmoor/internal/base/relook"
)

// MaxDownAfter is the longest that [DownAfter] holds an event back.
const MaxDownAfter = 24 * time.Hour

// CheckDownAfter reports whether a down may be held back for so long.
func CheckDownAfter(delay time.Duration) error {
	if delay < 0 || delay > MaxDownAfter {
		return invalid.Errorf("down may be held back from 0s to %gh, not %s", MaxDownAfter.Hours(), delay)
	}
	return nil
}

// DownAfter holds back each down event of a watch, a gateway's or a client's, so that a fade or a restart raises no alarm.
// The gateway is a suspect meanwhile. If it has not answered after the delay, and the watch is not stale, the event
// follows within a second, with its own Time, and marked partitioned as any synced event since then is.
// But one that fell silent in a cut may have run beyond it, so the synced event of the heal becomes its Time, and begins the delay anew.
// It is looked up once more first, so a slow or fading link may add up to 4 s, and up to 30 s while that lookup is refused.
// The delay goes by the events' Steady, or else their Time, so a slow reader gets no other events than a quick one.
// A delay outside 0 to [MaxDownAfter] ends the watch with [ErrInvalid].
func DownAfter(delay time.Duration, events iter.Seq2[Event, error]) iter.Seq2[Event, error] {
	if delay == 0 {
		return events
	}
	return func(yield func(Event, error) bool) {
		if err := CheckDownAfter(delay); err != nil {
			yield(Event{}, err)
			return
		}
		h := &holder{delay: delay}
		defer func() { h.held.clear() }()
		for event, err := range events {
			if err != nil {
				yield(event, err)
				return
			}
			now, extra := cmp.Or(event.Steady, event.Time, time.Now()), event.Kind == EventHeartbeat && event.source != nil
			h.source, event.source = cmp.Or(event.source, h.source), nil
			if event = h.take(event, now); !h.release(now, yield) || !extra && !yield(event, nil) {
				return
			}
			h.setAlarm()
		}
	}
}

// reviewEvery is the least time between two passes over the downs of a watch that can be woken.
const reviewEvery = 100 * time.Millisecond

var processBegan = time.Now()

// holder is the state of one [DownAfter].
type holder struct {
	delay time.Duration
	// held has those that the reader takes for suspects.
	held heldSet
	// cameAfter has the process's age when each down with no time came, by its number. So watches can share their copy of those too.
	cameAfter []time.Duration
	// reviewAt is when a down may be due. It is zero if none is held.
	reviewAt time.Time
	stale    bool
	// A list has denied these afresh, from the side that the watcher is on now, so they take its mark.
	relisted    heldSet
	partitioned bool
	// source is nil unless the events come from a gateway or a client.
	source *relook.Source
}

// take returns what the reader is to get in place of an event. Heartbeats keep the time going.
func (h *holder) take(event Event, now time.Time) Event {
	switch held := h.held.find(event.Gateway.ID); event.Kind {
	case EventUp:
		if held != nil {
			event.Outage = ""
			h.drop(held)
		}
	case EventSuspect:
		if held == nil {
			h.held.add(heldDown{gateway: Peer{ID: event.Gateway.ID}})
		}
	case EventDown:
		if held != nil && !held.down {
			h.drop(held)
		}
		if held == nil || !held.down {
			h.hold(event, now)
		}
		event.Kind, event.Outage = EventSuspect, ""
		if held != nil {
			// A stream that says nothing for long is taken to have hung.
			event = Event{Kind: EventHeartbeat, Time: event.Time, Steady: event.Steady}
		}
	case EventStale:
		h.stale = true
	case EventSynced:
		if !event.Partitioned {
			h.holdAnew(event, now)
		}
		h.stale, h.relisted, h.partitioned = false, slices.Clone(h.held), event.Partitioned
	default:
	}
	return event
}

func (h *holder) hold(down Event, now time.Time) {
	number := h.held.add(packDown(down))
	if cmp.Or(down.Steady, down.Time).IsZero() {
		h.cameAfter = append(h.cameAfter, make([]time.Duration, max(number+1-len(h.cameAfter), 0))...)
		h.cameAfter[number] = now.Sub(processBegan)
	}
	h.reviewBy(now.Add(h.delay))
}

// holdAnew begins the delay again for those that were denied during a cut. They may have run beyond it until this list.
func (h *holder) holdAnew(synced Event, now time.Time) {
	for _, held := range slices.DeleteFunc(slices.Collect(h.held.all()), func(held *shelved) bool { return !held.partitioned || held.reason != "silent" }) {
		down := held.event()
		if down.After.IsZero() && !down.Time.IsZero() {
			down.After = down.Time.Add(-NoticeWithin)
		}
		down.Time, down.Steady, down.Partitioned = synced.Time, synced.Steady, false
		h.drop(held)
		h.hold(down, now)
	}
}

func (h *holder) dueAt(down *shelved) time.Time {
	if own := cmp.Or(down.steady, down.time); !own.IsZero() {
		return own.Add(h.delay)
	}
	return processBegan.Add(h.cameAfter[down.number] + h.delay)
}

func (h *holder) drop(held *shelved) {
	h.relisted.unset(held.number)
	h.held.remove(held)
}

func (h *holder) reviewBy(at time.Time) {
	if h.reviewAt.IsZero() || at.Before(h.reviewAt) {
		h.reviewAt = at
	}
}

// release yields the events that are due one by one, and reports whether the reader wants more.
// A stale watch might have missed a return, so it waits.
func (h *holder) release(now time.Time, yield func(Event, error) bool) bool {
	if h.stale || h.reviewAt.IsZero() || now.Before(h.reviewAt) {
		return true
	}
	for _, down := range h.due(now) {
		if h.source != nil && !h.source.Gone(uint64(down.gateway.ID), h.dueAt(down)) {
			h.reviewBy(now)
			continue
		}
		event := down.event()
		if h.relisted.has(down.number) {
			event.Partitioned = h.partitioned
		}
		if h.drop(down); !yield(event, nil) {
			return false
		}
	}
	if soonest := now.Add(reviewEvery); h.source != nil && !h.reviewAt.IsZero() && h.reviewAt.Before(soonest) {
		h.reviewAt = soonest
	}
	return true
}

// due returns the oldest first, and notes when the rest will be.
func (h *holder) due(now time.Time) (due []*shelved) {
	h.reviewAt = time.Time{}
	for held := range h.held.all() {
		switch {
		case !held.down: // A mere suspect has no time.
		case now.Before(h.dueAt(held)):
			h.reviewBy(h.dueAt(held))
		default:
			due = append(due, held)
		}
	}
	slices.SortFunc(due, func(a, b *shelved) int {
		return cmp.Or(h.dueAt(a).Compare(h.dueAt(b)), cmp.Compare(a.arrival, b.arrival))
	})
	return due
}

// setAlarm leaves time for a lookup within the second, which the next heartbeat might not.
func (h *holder) setAlarm() {
	if h.source == nil || h.stale || h.reviewAt.IsZero() {
		return
	}
	wait := h.reviewAt.Sub(h.source.Now())
	if wait <= 0 {
		wait = reviewEvery // The events are behind.
	}
	h.source.WakeIn(wait)
}
