package directory

import (
	"errors"
	"time"

	"fernmoor.example/fernmoor/internal/base/invalid"
	"fernmoor.example/fernmoor/internal/base/relook"
)

// The limits and pace of watches.
const (
	// MaxWatches may be open at one gateway. Together they may follow MaxWatchedRanges that do not touch.
	MaxWatches       = 1024
	MaxWatchedRanges = 256
	// HeartbeatEvery is the longest that a watch goes without an event.
	HeartbeatEvery = time.Second
)

// ErrSlowReader ends a watch whose events have waited for 30 s, or take too much memory.
var ErrSlowReader = errors.New("the watch was cut off, as its events were not read in time")

// EventKind says what an [Event] is about.
type EventKind string

// The kinds of event. Later versions may add others.
const (
	// EventUp comes for each member at first, then on each join, move or restart, when a suspect answers, and when its conflict or marks change.
	EventUp EventKind = "up"
	// EventSuspect says that a member has gone silent. EventUp or EventDown follows.
	EventSuspect EventKind = "suspect"
	// EventDown is as sure as [ErrNotFound]. Its reason is "left" after a clean stop, "power" after a last gasp, or "silent".
	EventDown EventKind = "down"
	// EventUntagged comes only from [Tagged]. It takes a member that runs off the list, since that no longer has the tags.
	EventUntagged EventKind = "untagged"
	// EventSynced says that the members so far are the complete list.
	EventSynced EventKind = "synced"
	// EventStale says that the list cannot be vouched for. The differences and EventSynced follow.
	EventStale EventKind = "stale"
	// EventHeartbeat says only that the watch goes on.
	EventHeartbeat EventKind = "heartbeat"
)

// Member is one run of a gateway.
type Member struct {
	Record
	// Boot is a random number that differs after each restart. It is zero if a client knows the run only from a lookup.
	Boot uint32 `json:"boot"`
	// NeverSeen, in an outage list or a history, says that the agent has no record of the gateway running. Only some disk or an inventory names it.
	// It has been dark since before it was watched, or has never been in this fleet.
	NeverSeen bool `json:"never_seen,omitempty"`
}

// Event is one step of a watch.
type Event struct {
	Kind EventKind `json:"event"`
	// Time is when the watching gateway learned it, by its own clock.
	Time time.Time `json:"time,omitzero"`
	// Steady is that moment by a clock that nobody sets, however long the event has waited for its reader.
	// Only the differences within one watch have a meaning.
	Steady time.Time `json:"-"`
	// After comes with a down that the watch did not witness: the gateway went between After and Time.
	After time.Time `json:"after,omitzero"`
	// Gateway comes with up, suspect and down.
	Gateway Member `json:"gateway,omitzero"`
	// Outage is the id of the outage that a down begins, or an up ends. It is the same at every gateway that saw it.
	// A client's down has none if no agent has told of it, as when it came while the stream was broken.
	Outage string `json:"outage,omitempty"`
	// Reason comes with down, and in plain words with stale.
	Reason string `json:"reason,omitempty"`
	// Conflict, with a gateway, is as in [Caveats].
	Conflict []Peer `json:"conflict,omitempty"`
	// Partitioned, with down and synced, is as in [Caveats].
	Partitioned bool `json:"partitioned,omitempty"`
	// Unheard, with an agent's marked synced, are leaves that it lacks only since they have not spoken since the watch began.
	// Each comes up at its next keep-alive, or else is missing from a later synced.
	Unheard []ID `json:"unheard,omitempty"`
	// AddressMarks come with up, and name only its gateway.
	AddressMarks

	// source comes with a down, and with a heartbeat that only [DownAfter] has asked for.
	source *relook.Source
}

// From returns the event as one of a watch that [DownAfter] can wake, and ask about a gateway. It is for the packages that make watches.
func (e Event) From(source *relook.Source) Event {
	e.source = source
	return e
}

// CheckWatch reports whether one watch may follow these ranges.
func CheckWatch(ranges []Range) error {
	if len(ranges) == 0 || len(ranges) > MaxWatchedRanges {
		return invalid.Errorf("a watch takes from 1 to %d ranges, not %d: one wide range may stand for many", MaxWatchedRanges, len(ranges))
	}
	for _, r := range ranges {
		if err := CheckRange(r); err != nil {
			return err
		}
	}
	return nil
}
