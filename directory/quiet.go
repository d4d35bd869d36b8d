package directory

import (
	"cmp"
	"container/list"
	"context"
	"iter"
	"strconv"
	"strings"
	"time"
)

const (
	// heldFromMark joins the two halves of a cursor that was given while downs were held.
	heldFromMark = "~"
	// beforeAll is the cursor that comes before a history's first event.
	beforeAll = "0-00000000"
	// clockStep is the least step of an agent's clock that its history shows.
	clockStep = 5 * time.Second
)

// QuietHistory is a history without its short outages, which is to a history what [DownAfter] is to a watch.
//
// A down comes once the agent has recorded its gateway as dark for longer than DownAfter. Other events are not held up by it.
// If the gateway returns sooner, the down is dropped, and so is an up that tells nothing new.
//
// Which events come, and in what order, depends only on what the agent has stored. A cursor also says which downs are
// still held. So a reader that goes on from one misses and repeats nothing, and needs to keep nothing else.
type QuietHistory struct {
	// Read is the History method of a gateway or a client.
	Read func(context.Context, HistoryRequest) iter.Seq2[StoredEvent, error]
	// DownAfter lies from 0 to [MaxDownAfter]. With 0, only the downs that a cursor still held are added.
	DownAfter time.Duration
	// Room, if set, is asked whenever a down is held, with how many are. Its error ends the history.
	Room func(held int) error
}

// PlainCursor returns the cursor of the last event that a [QuietHistory] had read when it gave a cursor.
func PlainCursor(cursor string) string {
	plain, _, _ := strings.Cut(cursor, heldFromMark)
	return plain
}

// History is as Read, whose errors it passes on.
func (q QuietHistory) History(ctx context.Context, request HistoryRequest) iter.Seq2[StoredEvent, error] {
	at, heldFrom, holds := strings.Cut(request.After, heldFromMark)
	if q.DownAfter == 0 && !holds {
		return q.Read(ctx, request)
	}
	return func(yield func(StoredEvent, error) bool) {
		r := &quietRead{QuietHistory: q, request: request, yield: yield, at: at, byID: map[ID][]*list.Element{}}
		err := CheckDownAfter(q.DownAfter)
		if err == nil && holds {
			err = r.holdAgain(ctx, cmp.Or(heldFrom, beforeAll))
		}
		for err == nil && !r.ended {
			err = r.readOn(ctx)
		}
		if err != nil && !r.ended {
			yield(StoredEvent{}, err)
		}
	}
}

// quietRead is one call of [QuietHistory.History].
type quietRead struct {
	QuietHistory
	request HistoryRequest
	yield   func(StoredEvent, error) bool
	// at is the cursor up to which the history has been read.
	at string
	// held has a *heldEvent for each down, in the history's order. They are released in that order too.
	held list.List
	byID map[ID][]*list.Element
	// synced: the reader has been told so. ended: it wants no more, or has had all.
	synced, ended bool
}

type heldEvent struct {
	StoredEvent
	// from is the cursor that comes before it.
	from string
}

func (r *quietRead) read(ctx context.Context, after string, follow bool) iter.Seq2[StoredEvent, error] {
	return r.Read(ctx, HistoryRequest{Ranges: r.request.Ranges, After: after, Follow: follow, Heartbeats: true})
}

// holdAgain reads the events among which some downs were still held. Any before those had been released or dropped.
func (r *quietRead) holdAgain(ctx context.Context, from string) error {
	until := r.at
	defer func() { r.at = until }()
	r.at = from
	for event, err := range r.read(ctx, from, false) {
		if err != nil || numberOf(event.Cursor) > numberOf(until) {
			return err
		}
		if event.Stored() {
			if _, _, err = r.sift(event); err != nil {
				return err
			}
		}
	}
	return nil
}

// numberOf is zero for what is no cursor. The agent refuses that when it is asked to go on from there.
func numberOf(cursor string) uint64 {
	digits, _, _ := strings.Cut(cursor, "-")
	number, _ := strconv.ParseUint(digits, 10, 64)
	return number
}

// readOn returns with no error when a down is due by the clock. Only a new request has the agent store all that it has
// noted, and say so. Until then an earlier return might be on its way to the disk.
func (r *quietRead) readOn(ctx context.Context) error {
	for event, err := range r.read(ctx, r.at, r.request.Follow) {
		switch {
		case err != nil:
			return err
		case event.Stored():
			err = r.take(event)
		default:
			r.takeSign(event)
		}
		due := event.Kind == EventHeartbeat && r.synced && r.isDue(event.Noted)
		if err != nil || r.ended || due {
			return err
		}
	}
	r.ended = true
	return nil
}

func (r *quietRead) take(event StoredEvent) error {
	r.release(event.Noted)
	event, passes, err := r.sift(event)
	if passes {
		r.tell(event)
	}
	return err
}

// takeSign takes a synced event or a heartbeat.
func (r *quietRead) takeSign(sign StoredEvent) {
	r.at = sign.Cursor
	if sign.Kind == EventSynced {
		r.release(storedUntil(sign))
		if r.synced {
			sign = StoredEvent{Kind: EventHeartbeat, Noted: sign.Noted}
		}
		r.synced = true
	}
	if r.request.Heartbeats {
		r.tell(sign)
	}
}

// storedUntil allows for an agent of release 0.6.1, which does not say.
func storedUntil(synced StoredEvent) time.Time {
	if synced.StoredUntil.IsZero() && synced.Complete {
		return synced.Noted.Add(-HeartbeatEvery)
	}
	return synced.StoredUntil
}

// sift holds an event, or drops the downs that it ends. It returns what the reader is to get, if anything.
// What it holds must not depend on events before the oldest that is held, which holdAgain does not read.
func (r *quietRead) sift(event StoredEvent) (_ StoredEvent, passes bool, err error) {
	from, id := cmp.Or(r.at, beforeAll), event.Gateway.ID
	r.at = event.Cursor
	darkens := event.Kind == EventDown || event.Kind == EventUnretired
	switch {
	case event.Kind == EventGap:
		return event, true, nil
	case darkens && !event.Restated:
		r.byID[id] = append(r.byID[id], r.held.PushBack(&heldEvent{event, from}))
		if r.Room != nil {
			err = r.Room(r.held.Len())
		}
		return event, false, err
	}
	passes = true
	for i, element := range r.byID[id] {
		down := r.held.Remove(element).(*heldEvent)
		// After any other down, the reader may have the gateway as dark from an earlier one.
		if i == 0 && down.Kind == EventDown && down.Witnessed && event.Kind == EventUp {
			passes = event.Gateway.Boot != down.Gateway.Boot || event.Gateway.Address != down.Gateway.Address ||
				!SameProfile(event.Gateway.Profile, down.Gateway.Profile)
			event.Outage = ""
		}
	}
	delete(r.byID, id)
	return event, passes, nil
}

// isDue reports whether the oldest down that is held has lasted long enough, at a time of the agent's clock.
// If that has been set back, nobody can tell, and an alarm too many is better than one too few.
func (r *quietRead) isDue(now time.Time) bool {
	if r.held.Len() == 0 {
		return false
	}
	if r.DownAfter == 0 || now.IsZero() {
		return r.DownAfter == 0
	}
	lasted := now.Sub(r.held.Front().Value.(*heldEvent).Noted)
	return lasted > r.DownAfter || lasted <= -clockStep
}

func (r *quietRead) release(now time.Time) {
	for !r.ended && r.isDue(now) {
		down := r.held.Remove(r.held.Front()).(*heldEvent)
		id := down.Gateway.ID
		r.byID[id] = r.byID[id][1:]
		if len(r.byID[id]) == 0 {
			delete(r.byID, id)
		}
		r.tell(down.StoredEvent)
	}
}

// tell gives an event the cursor from which to go on after it.
func (r *quietRead) tell(event StoredEvent) {
	event.Cursor = r.at
	if oldest := r.held.Front(); oldest != nil {
		event.Cursor += heldFromMark + oldest.Value.(*heldEvent).from
	}
	r.ended = r.ended || !r.yield(event, nil)
}
