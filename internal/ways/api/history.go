package api

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"iter"
	"net/http"
	"net/url"
	"time"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/internal/ways/answer"
	"fernmoor.example/fernmoor/internal/ways/door"
)

// A reader holds historyBytes for a page of events, and for a buffer that saves a write for each.
const historyBytes, historyBufferBytes = 160 << 10, 32 << 10

// heldDownBytes is what a down takes while down_after holds it back, with a usual profile.
const heldDownBytes = 700

// maxHistoryReaders leave over half of the memory for streams to watches.
const maxHistoryReaders = 24

var errManyReaders = &fernmoor.RetryError{Reason: fmt.Sprintf("the history has its most of %d readers", maxHistoryReaders)}

var errManyDowns = &fernmoor.RetryError{
	Reason: "this gateway is overloaded, with too little memory for the downs that down_after holds back: if that lasts, ask a control center",
}

// history streams stored events. As for a watch, the status waits for the first, and a later error is the last event.
func (h *handler) history(w http.ResponseWriter, r *http.Request) {
	request, downAfter, err := historyRequest(r)
	if err != nil {
		fail(w, err)
		return
	}
	contentType, write := jsonLines, writeStoredLine
	if prefersServerSent(r) {
		contentType, write = eventStream, writeStoredServerSent
	}
	// Even if the client gets none, they say when to flush, and to look at its token again.
	shown := request.Heartbeats
	request.Heartbeats = true
	quiet := fernmoor.QuietHistory{Read: h.Directory.History, DownAfter: downAfter, Room: roomForDowns(r.Context())}
	events := quiet.History(r.Context(), request)
	defer h.Process.historyReaders.Add(-1)
	if h.Process.historyReaders.Add(1) > maxHistoryReaders {
		h.Tally.Refused.Add(1)
		events = refusedWith(errManyReaders)
	} else if !door.Reserve(r.Context(), historyBytes) {
		events = refusedWith(errTooMany)
	}
	var out *bufio.Writer
	caller, _ := h.callerOf(r)
	for event, err := range events {
		event.Ranges = caller.Clip(event.Ranges)
		if err = h.streamError(r, out != nil, err); out == nil && refusesStream(r, err) {
			fail(w, err)
			return
		}
		if out == nil {
			beginStream(w, contentType)
			w.Header().Set("Vary", "Accept")
			out = bufio.NewWriterSize(w, historyBufferBytes)
		}
		if err != nil {
			last := answer.LastEvent(err)
			event = fernmoor.StoredEvent{Cursor: request.After, Kind: last.Kind, Noted: last.Time, Reason: last.Reason}
		}
		if request.After = event.Cursor; write(out, &event, shown || event.Stored()) != nil {
			return
		}
		if (err != nil || !event.Stored()) && cmp.Or(out.Flush(), http.NewResponseController(w).Flush(), err) != nil {
			return
		}
	}
}

// roomForDowns charges a reader for the downs that it holds now.
func roomForDowns(ctx context.Context) func(held int) error {
	memory := charge{ctx: ctx}
	return func(held int) error {
		if memory.set(held*heldDownBytes) != nil {
			return errManyDowns
		}
		return nil
	}
}

func refusedWith(err error) iter.Seq2[fernmoor.StoredEvent, error] {
	return func(yield func(fernmoor.StoredEvent, error) bool) { yield(fernmoor.StoredEvent{}, err) }
}

func historyRequest(r *http.Request) (request fernmoor.HistoryRequest, downAfter time.Duration, err error) {
	q, err := parseRepeatable(r, "prefix", "from", "to", "after", "follow", "heartbeats", "down_after")
	if namesRange(q.Values) {
		request.Ranges, _, err = q.watchedRanges()
	}
	follow, followErr := q.flag("follow")
	heartbeats, heartbeatsErr := q.flag("heartbeats")
	downAfter, delayErr := q.downAfter()
	// A browser reconnects to the URL that it began with, so its header is the later word.
	request.After, request.Follow, request.Heartbeats = cmp.Or(r.Header.Get("Last-Event-ID"), q.Get("after")), follow, heartbeats
	err = cmp.Or(err, q.single("after", "follow", "heartbeats"), followErr, heartbeatsErr, delayErr)
	return request, downAfter, err
}

func writeStoredLine(w io.Writer, event *fernmoor.StoredEvent, shown bool) error {
	if !shown {
		return nil
	}
	return json.NewEncoder(w).Encode(event)
}

// writeStoredServerSent gives one that is not shown only its id. That moves a browser's place on, and calls no handler.
// An error's cursor may be the client's own text, which must not end the line.
func writeStoredServerSent(w io.Writer, event *fernmoor.StoredEvent, shown bool) error {
	if _, err := fmt.Fprintf(w, "id: %s\n", url.PathEscape(event.Cursor)); err != nil {
		return err
	}
	if shown {
		return writeServerSent(w, event)
	}
	_, err := fmt.Fprintln(w)
	return err
}
