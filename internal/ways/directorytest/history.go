package directorytest

import (
	"context"
	"iter"
	"slices"

	"fernmoor.example/fernmoor"
)

// History yields those of Stored that follow the cursor, whatever the ranges. Following it fails.
func (f *Fake) History(_ context.Context, request fernmoor.HistoryRequest) iter.Seq2[fernmoor.StoredEvent, error] {
	return func(yield func(fernmoor.StoredEvent, error) bool) {
		at := slices.IndexFunc(f.Stored, func(e fernmoor.StoredEvent) bool { return e.Cursor == request.After })
		if at < 0 && request.After != "" {
			yield(fernmoor.StoredEvent{}, fernmoor.ErrCursorGone)
			return
		}
		for _, event := range f.Stored[at+1:] {
			if request.After = event.Cursor; !yield(event, nil) {
				return
			}
		}
		synced := fernmoor.StoredEvent{Cursor: request.After, Kind: fernmoor.EventSynced, Ranges: []fernmoor.Span{fernmoor.Span(fernmoor.Prefix(0, 1))}, Complete: !f.Partitioned}
		if (!request.Heartbeats || yield(synced, nil)) && request.Follow {
			yield(fernmoor.StoredEvent{}, &fernmoor.RetryError{Reason: "the gateway is stopping"})
		}
	}
}
