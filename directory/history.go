package directory

import (
	"errors"
	"time"
)

// ErrCursorGone says that a history cannot go on from a cursor without skipping events: the cursor is too old, was
// lost in a restore, or is another agent's. The reader must forget what it has added up, and start again with no cursor.
var ErrCursorGone = errors.New("the history cannot go on from this cursor")

// The kinds that only a history has. It also has [EventDown] and [EventUp].
// A gateway is dark after EventDown and EventUnretired, and after no other kind.
const (
	EventRetired   EventKind = "retired"
	EventUnretired EventKind = "unretired"
	// EventUnlisted says that a dark gateway has left the inventory or the standing picture.
	EventUnlisted EventKind = "unlisted"
	// EventGap says that events between After and Time may be missing. Its reason is "unwatched" or "unrecorded".
	EventGap EventKind = "gap"
)

// NoOutage is the outage id of a stored up that ends none.
const NoOutage = "none"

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
	// Outage is the id of the outage that the event begins, ends or restates, as in [Event], or [NoOutage]. Release 0.6.1 stored none.
	Outage string `json:"outage,omitempty"`
	// Ranges are those of a gap. With synced, they are all that the history records.
	Ranges []Span `json:"ranges,omitempty"`
	// Reason is why the gateway went dark, or why there is a gap.
	Reason string `json:"reason,omitempty"`
	// Date is when it came up, or else when it went dark. Of a silent gateway only the verdict is witnessed, so that down has After too.
	Date
	// Partitioned is as in [Caveats].
	Partitioned bool `json:"partitioned,omitempty"`
	// Restated says that this is no news, but the gateway's state again, since the events that led to it are missing or trimmed away.
	Restated bool `json:"restated,omitempty"`
	// RetiredAt, with retired, is when that was decided, by the clock of the agent that was asked. It is zero if that is not known.
	RetiredAt time.Time `json:"retired_at,omitzero"`
	// Complete, with synced, says that the events so far add up to a complete outage list of the present.
	// Without it, events since After may be missing, with no gap to say so yet.
	Complete bool `json:"complete,omitempty"`
	// StoredUntil, with synced, says that all events which were noted before then have come. It is zero if the agent cannot save.
	StoredUntil time.Time `json:"stored_until,omitzero"`
}

// Stored is false for what [HistoryRequest.Heartbeats] adds.
func (e StoredEvent) Stored() bool { return e.Kind != EventSynced && e.Kind != EventHeartbeat }
