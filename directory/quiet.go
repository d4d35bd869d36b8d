package directory

import (
	"cmp"
	"context"
	"iter"
	"strconv"
	"strings"
	"time"
)

const (
	// cursorMark joins the parts of a cursor that was given while downs were held: how far the history has been read,
	// where the oldest of them lies, and the rank up to which downs have been released, if any have.
	cursorMark = "~"
	// beforeAll is the cursor that comes before a history's first event.
	beforeAll = "0-00000000"
	// unrecorded is a gap's reason.
	unrecorded = "unrecorded"
	// clockStep is the least step of an agent's clock that its history shows.
	clockStep = 5 * time.Second
	// diskPatience is how long a down that is due waits for an agent that cannot save, and so cannot tell of a return.
	diskPatience = 10 * time.Second
)

// QuietHistory is a history without its short outages, which is to a history what [DownAfter] is to a watch.
//
// A down comes once its gateway may have been dark for longer than DownAfter, counted from the earliest that its date allows.
// Other events are not held up by it. If the gateway returns sooner, the down is dropped, and so is an up that tells nothing new.
//
// Which events come, and in what order, depends only on what the agent has stored, unless its disk has failed while a down was due.
// A cursor also says which downs are still held. So a reader that goes on from one misses and repeats nothing, and needs to keep nothing else.
type QuietHistory struct {
	// Read is the History method of a gateway or a client.
	Read func(context.Context, HistoryRequest) iter.Seq2[StoredEvent, error]
	// DownAfter lies from 0 to [MaxDownAfter]. With 0, only the downs that a cursor still held are added.
	DownAfter time.Duration
	// Room, if set, is asked after each stored event, and told after each release, with how many downs are held. Its error ends the history.
	Room func(held int) error
}

// PlainCursor returns the cursor of the last event that a [QuietHistory] had read when it gave a cursor.
func PlainCursor(cursor string) string {
	plain, _, _ := strings.Cut(cursor, cursorMark)
	return plain
}

// SplitCursor returns the start of a cursor that the preview of 0.7.0 can read, and the rest.
func SplitCursor(cursor string) (start, rest string) {
	if strings.Count(cursor, cursorMark) < 2 {
		return cursor, ""
	}
	at := strings.LastIndex(cursor, cursorMark)
	return cursor[:at], cursor[at:]
}

// History is as Read, whose errors it passes on.
func (q QuietHistory) History(ctx context.Context, request HistoryRequest) iter.Seq2[StoredEvent, error] {
	at, held, holds := strings.Cut(request.After, cursorMark)
	if q.DownAfter == 0 && !holds {
		return q.Read(ctx, request)
	}
	return func(yield func(StoredEvent, error) bool) {
		r := &quietRead{QuietHistory: q, request: request, yield: yield, at: at}
		err := CheckDownAfter(q.DownAfter)
		if err == nil && holds {
			err = r.holdAgain(ctx, held)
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
	at   string
	held heldEvents
	// synced: the reader has been told so. ended: it wants no more, or has had all.
	synced, ended bool
}

func (r *quietRead) read(ctx context.Context, after string, follow bool) iter.Seq2[StoredEvent, error] {
	return r.Read(ctx, HistoryRequest{Ranges: r.request.Ranges, After: after, Follow: follow, Heartbeats: true})
}

// holdAgain takes the rest of a cursor, and reads the events among which some downs were still held. Any before those had been released or dropped.
func (r *quietRead) holdAgain(ctx context.Context, held string) error {
	from, rank, _ := strings.Cut(held, cursorMark)
	released, err := parseDownRank(rank)
	if err != nil {
		return err
	}
	until := r.at
	defer func() { r.at, r.held.released = until, released }()
	r.at = cmp.Or(from, beforeAll)
	for event, err := range r.read(ctx, r.at, false) {
		if err != nil || numberOf(event.Cursor) > numberOf(until) {
			return err
		}
		if !event.Stored() {
			continue
		}
		r.sift(event)
		for r.held.count() > 0 && released.covers(r.held.next().rank) {
			r.held.release()
		}
		if err = r.askForRoom(); err != nil {
			return err
		}
	}
	return nil
}

func (r *quietRead) askForRoom() error {
	if r.Room == nil {
		return nil
	}
	return r.Room(r.held.count())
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
	for r.breaksTheClock(event) && !r.ended && r.held.count() > 0 {
		r.tell(r.held.release())
	}
	if r.ended {
		return nil
	}
	if r.sift(event) {
		r.tell(event)
	}
	r.release(event.Noted) // A down may be due as it comes.
	return r.askForRoom()
}

// breaksTheClock reports whether the next event may say that the agent's clock was set back, so that no length across it is known.
// Such a gap differs from that of a restart only in that its cursor has the last one's tag.
func (r *quietRead) breaksTheClock(event StoredEvent) bool {
	_, lastTag, _ := strings.Cut(r.at, "-")
	_, tag, _ := strings.Cut(event.Cursor, "-")
	return event.Kind == EventGap && event.Reason == unrecorded && tag == lastTag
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

// storedUntil returns the time up to which downs may be released.
func storedUntil(synced StoredEvent) time.Time {
	switch {
	case !synced.StoredUntil.IsZero() || synced.Noted.IsZero():
		return synced.StoredUntil
	case synced.Complete: // Release 0.6.1 does not say.
		return synced.Noted.Add(-HeartbeatEvery)
	}
	return synced.Noted.Add(-diskPatience)
}

// sift holds an event, or drops the downs that it ends. It reports whether the reader is to get it now.
// What it holds must not depend on events before the oldest that is held, which holdAgain does not read.
func (r *quietRead) sift(event StoredEvent) (passes bool) {
	from := cmp.Or(r.at, beforeAll)
	r.at = event.Cursor
	switch event.Kind {
	case EventGap:
		return true
	case EventDown, EventUnretired:
		r.held.add(event, from)
		return false
	default:
		first := r.held.drop(event.Gateway.ID)
		return first == nil || !isBlink(first, event)
	}
}

// isBlink reports whether a reader that gets neither of two events misses nothing but a short outage.
// After any but a fresh, witnessed down, it may have the gateway as dark from an earlier one.
func isBlink(down *StoredEvent, end StoredEvent) bool {
	fresh := down.Kind == EventDown && down.Witnessed && !down.Restated
	was, is := down.Gateway, end.Gateway
	same := is.Boot == was.Boot && is.Address == was.Address && SameProfile(is.Profile, was.Profile)
	return fresh && end.Kind == EventUp && same
}

// isDue reports whether the next down may have lasted long enough, at a time of the agent's clock.
// If that has been set back, nobody can tell, and an alarm too many is better than one too few.
func (r *quietRead) isDue(now time.Time) bool {
	if r.held.count() == 0 {
		return false
	}
	next := r.held.next().rank
	if r.DownAfter == 0 || r.held.released.covers(next) {
		return true
	}
	if now.IsZero() {
		return false
	}
	return now.Sub(time.UnixMilli(next.startMs)) > r.DownAfter || now.Sub(r.held.lastNoted) <= -clockStep
}

func (r *quietRead) release(now time.Time) {
	for !r.ended && r.isDue(now) {
		r.tell(r.held.release())
		_ = r.askForRoom() // Fewer always fit.
	}
}

// tell gives an event the cursor from which to go on after it.
func (r *quietRead) tell(event StoredEvent) {
	event.Cursor = r.at + r.held.cursor()
	r.ended = r.ended || !r.yield(event, nil)
}
