package fernmoor

import (
	"context"
	"errors"
	"iter"
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/base/invalid"
	"fernmoor.example/fernmoor/internal/protocol/watch"
	"fernmoor.example/fernmoor/internal/runtime/ledger"
	"fernmoor.example/fernmoor/internal/runtime/node"
	"fernmoor.example/fernmoor/internal/runtime/store"
)

// historyPage is how many events a reader holds at a time.
const historyPage = 256

// ErrCursorGone says that a history cannot go on from a cursor without skipping events: the cursor is too old, from
// before a restore, or of another agent. The reader must forget what it has added up, and start again with no cursor.
var ErrCursorGone = store.ErrCursorGone

// The kinds that only a history has. It also has [EventDown] and [EventUp].
// A gateway is dark after EventDown and EventUnretired, and after no other kind.
const (
	EventRetired   = EventKind(ledger.KindRetired)
	EventUnretired = EventKind(ledger.KindUnretired)
	// EventUnlisted says that a dark gateway has left the inventory or the standing picture.
	EventUnlisted = EventKind(ledger.KindUnlisted)
	// EventGap says that events between After and Time may be missing. Its reason is "unwatched" or "unrecorded".
	EventGap = EventKind(ledger.KindGap)
)

// HistoryRequest asks for a part of the history.
type HistoryRequest struct {
	// Ranges, if there are any, narrow it.
	Ranges []Range
	// After is the cursor of the last event that the reader has. If it is empty, the oldest comes first.
	After string
	// Follow goes on with each event as it is stored.
	Follow bool
	// Heartbeats adds an [EventSynced] after those that were stored before the request, and an [EventHeartbeat] each second and after each later batch.
	// Their cursors move on past events of other ranges, and so never grow too old.
	Heartbeats bool
}

// StoredEvent is one step of the history.
type StoredEvent struct {
	Cursor string    `json:"cursor"`
	Kind   EventKind `json:"event"`
	// Noted is when the agent learned of it, by its own clock.
	Noted time.Time `json:"noted"`
	// Gateway has what was last known of it.
	Gateway Member `json:"gateway,omitzero"`
	// Ranges are those of a gap. With synced, they are all that the history records.
	Ranges []Span `json:"ranges,omitempty"`
	// Reason is why the gateway went dark, or why there is a gap.
	Reason string `json:"reason,omitempty"`
	// Date is when it came up, or else when it went dark.
	Date
	// Partitioned is as in [Caveats].
	Partitioned bool `json:"partitioned,omitempty"`
	// Restated says that this is no news, but the gateway's state again, since the events that led to it are missing or trimmed away.
	Restated bool `json:"restated,omitempty"`
	// Complete, with synced, says that the events so far add up to a complete outage list of the present.
	Complete bool `json:"complete,omitempty"`
}

// Stored is false for what [HistoryRequest.Heartbeats] adds.
func (e StoredEvent) Stored() bool { return e.Kind != EventSynced && e.Kind != EventHeartbeat }

// History yields the stored events of the standing picture, oldest first. It may end with one error: the context's,
// [ErrCursorGone], [ErrInvalid] if the request is bad or the gateway records none of its ranges, or a [*RetryError].
func (g *Gateway) History(ctx context.Context, request HistoryRequest) iter.Seq2[StoredEvent, error] {
	return func(yield func(StoredEvent, error) bool) {
		err := g.replay(ctx, request, func(e StoredEvent) bool { return !e.Stored() && !request.Heartbeats || yield(e, nil) })
		if err != nil {
			yield(StoredEvent{}, err)
		}
	}
}

func (r HistoryRequest) touches(ids Range) bool {
	return len(r.Ranges) == 0 || slices.ContainsFunc(r.Ranges, func(asked Range) bool { return asked.From <= ids.To && ids.From <= asked.To })
}

func (r HistoryRequest) check(recorded []Range) (store.Cursor, error) {
	if len(r.Ranges) > 0 {
		if err := CheckWatch(r.Ranges); err != nil {
			return store.Cursor{}, err
		}
	}
	if !slices.ContainsFunc(recorded, r.touches) {
		return store.Cursor{}, invalid.Errorf("this agent keeps no history of those ids: that needs a data folder and a standing picture, such as --picture 0/0")
	}
	return store.ParseCursor(r.After)
}

func (g *Gateway) replay(ctx context.Context, request HistoryRequest, yield func(StoredEvent) bool) error {
	recorded := g.node().Recorded()
	after, err := request.check(recorded)
	if err != nil {
		return err
	}
	// atEnd follows the newest event.
	atEnd := StoredEvent{Kind: EventSynced, Ranges: spansOf(recorded...), Complete: g.node().CatchUpHistory()}
	for toldAt := time.Now(); ctx.Err() == nil; {
		page, err := g.node().History(after, historyPage)
		if errors.Is(err, ErrCursorGone) {
			return err
		} else if err != nil {
			return &RetryError{Reason: err.Error(), After: retryAfter}
		}
		for i := range page.Events {
			if after = page.Events[i].Cursor; request.touches(page.Events[i].IDs) && !yield(storedEvent(&page.Events[i])) {
				return nil
			}
		}
		sign, ended := StoredEvent{Kind: EventHeartbeat}, after == page.Last || len(page.Events) == 0
		if ended {
			sign, atEnd = atEnd, sign
		} else if time.Since(toldAt) < HeartbeatEvery {
			continue
		}
		sign.Cursor, sign.Noted, toldAt = after.String(), time.Now().UTC().Truncate(time.Millisecond), time.Now()
		if !yield(sign) || ended && !request.Follow {
			return nil
		}
		if ended {
			awaitGrowth(ctx, page)
		}
	}
	return ctx.Err()
}

func awaitGrowth(ctx context.Context, page node.HistoryPage) {
	select {
	case <-page.Grown:
	case <-time.After(HeartbeatEvery):
	case <-ctx.Done():
	}
}

func spansOf(ranges ...Range) (spans []Span) {
	for _, r := range ranges {
		spans = append(spans, Span(r))
	}
	return spans
}

func storedEvent(e *store.Event) StoredEvent {
	event := StoredEvent{
		Cursor: e.Cursor.String(), Kind: EventKind(e.Kind), Noted: e.Noted,
		Reason: e.Reason, Date: e.Date, Partitioned: e.Partitioned, Restated: e.Restated,
	}
	if e.Kind == ledger.KindGap {
		event.Ranges = spansOf(e.IDs)
	} else {
		event.Gateway = memberOf(watch.Event{Gateway: e.Gateway(), Run: e.Run, Profile: e.Profile})
	}
	return event
}
