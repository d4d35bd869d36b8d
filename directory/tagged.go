package directory

import (
	"iter"
	"time"
)

// Tagged passes on a watch's events, but none about the gateways that lack any of the tags.
// One that was listed, and no longer has them, gets an [EventUntagged].
func Tagged(tags []string, events iter.Seq2[Event, error]) iter.Seq2[Event, error] {
	if len(tags) == 0 {
		return events
	}
	return func(yield func(Event, error) bool) {
		listed, toldAt := map[ID]struct{}{}, time.Now()
		for event, err := range events {
			id := event.Gateway.ID
			_, wanted := listed[id]
			switch {
			case event.Kind == EventUp && event.Gateway.HasTags(tags...):
				listed[id], wanted = struct{}{}, true
			case event.Kind == EventUp:
				event.Kind = EventUntagged
				fallthrough
			case event.Kind == EventDown:
				delete(listed, id)
			case event.Kind != EventSuspect:
				wanted = true
			}
			if !wanted && time.Since(toldAt) >= HeartbeatEvery/10 {
				// The watch will send none for a while after this event.
				event, wanted = Event{Kind: EventHeartbeat, Time: event.Time, Steady: event.Steady}, true
			}
			if !wanted {
				continue
			}
			if toldAt = time.Now(); !yield(event, err) {
				return
			}
		}
	}
}
