package fernmoor

import (
	"context"
	"errors"
	"iter"
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/base/alike"
	"fernmoor.example/fernmoor/internal/base/invalid"
	"fernmoor.example/fernmoor/internal/protocol/watch"
	"fernmoor.example/fernmoor/internal/runtime/ledger"
	"fernmoor.example/fernmoor/internal/runtime/node"
	"fernmoor.example/fernmoor/internal/runtime/store"
)

// historyPage is how many events a reader holds at a time.
const historyPage = 256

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

func touches(r HistoryRequest, ids Range) bool {
	return len(r.Ranges) == 0 || slices.ContainsFunc(r.Ranges, func(asked Range) bool { return asked.From <= ids.To && ids.From <= asked.To })
}

func checkHistory(r HistoryRequest, recorded []Range) (store.Cursor, error) {
	if len(r.Ranges) > 0 {
		if err := CheckWatch(r.Ranges); err != nil {
			return store.Cursor{}, err
		}
	}
	if !slices.ContainsFunc(recorded, func(ids Range) bool { return touches(r, ids) }) {
		return store.Cursor{}, invalid.Errorf("this agent keeps no history of those ids: that needs a data folder and a standing picture, such as --picture 0/0")
	}
	return store.ParseCursor(r.After)
}

// pageAfter refuses the cursor before all events if that was given, and some have been trimmed away. They would have changed the reader's list.
func (g *Gateway) pageAfter(after store.Cursor, given bool) (node.HistoryPage, error) {
	page, err := g.node().History(after, historyPage)
	if given && after == (store.Cursor{}) && len(page.Events) > 0 && page.Events[0].Cursor.Number > 1 {
		err = store.ErrCursorTooOld
	}
	return page, err
}

func (g *Gateway) replay(ctx context.Context, request HistoryRequest, yield func(StoredEvent) bool) error {
	recorded := g.node().Recorded()
	after, err := checkHistory(request, recorded)
	if err != nil {
		return err
	}
	// atEnd follows the newest event.
	atEnd := StoredEvent{Kind: EventSynced, Ranges: spansOf(recorded...)}
	atEnd.StoredUntil, atEnd.Complete = g.node().CatchUpHistory()
	for toldAt := time.Now(); ctx.Err() == nil; {
		page, err := g.pageAfter(after, request.After != "")
		if errors.Is(err, ErrCursorGone) {
			return err
		} else if err != nil {
			return &RetryError{Reason: err.Error(), After: retryAfter}
		}
		for i := range page.Events {
			if after = page.Events[i].Cursor; touches(request, page.Events[i].IDs) && !yield(storedEvent(&page.Events[i])) {
				return nil
			}
		}
		sign, ended := StoredEvent{Kind: EventHeartbeat}, after == page.Last || len(page.Events) == 0
		if ended {
			if sign, atEnd = atEnd, sign; sign.Kind == EventSynced && !sign.Complete {
				sign.After = page.WholeUntil
			}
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
		Reason: e.Reason, Date: e.Date, Partitioned: e.Partitioned, Restated: e.Restated, RetiredAt: e.RetiredAt,
	}
	if e.Kind == ledger.KindGap {
		event.Ranges = spansOf(e.IDs)
	} else {
		event.Gateway = memberOf(watch.Event{Gateway: e.Gateway(), Run: e.Run, Profile: alike.Of(e.Profile)})
		event.Outage = e.Outage.Of(e.IDs.From)
	}
	return event
}
