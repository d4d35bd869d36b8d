package api

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"iter"
	"net/http"
	"strings"
	"time"

	"github.com/elnormous/contenttype"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/internal/base/invalid"
	"fernmoor.example/fernmoor/internal/ways/answer"
	"fernmoor.example/fernmoor/internal/ways/door"
)

const jsonLines, eventStream = "application/x-ndjson", "text/event-stream"

// eventReset tells the reader of server-sent events to start its list again.
const eventReset fernmoor.EventKind = "reset"

// watch streams events. The status waits for the first, so that a refusal has its code. Later, an error is the last event.
func (h *handler) watch(w http.ResponseWriter, r *http.Request) {
	q, queryErr := parseRepeatable(r, "prefix", "from", "to", "down_after", "tag")
	tags, tagErr := q.tags()
	ranges, typed, rangeErr := q.watchedRanges()
	delay, delayErr := q.downAfter()
	if err := cmp.Or(queryErr, rangeErr, delayErr, tagErr); err != nil {
		fail(w, err)
		return
	}
	contentType, write := jsonLines, writeLine
	if prefersServerSent(r) {
		contentType, write = eventStream, writeServerSent
	}
	control, advised, begun := http.NewResponseController(w), answer.Advised(typed...), false
	for event, err := range h.watched(r.Context(), ranges, tags, delay) {
		if err = h.streamError(r, begun, err); !begun && refusesStream(r, err) {
			fail(w, err)
			return
		}
		if !begun {
			beginStream(w, contentType)
			w.Header().Set("Vary", "Accept")
		}
		if !begun && err == nil && contentType == eventStream {
			// An EventSource reconnects unseen, and would keep those that have left meanwhile.
			_ = write(w, answer.Event{Event: fernmoor.Event{Kind: eventReset, Time: event.Time}}) // The next write fails too.
		}
		if begun = true; err != nil {
			event = answer.LastEvent(err)
		}
		if write(w, advised(event)) != nil || control.Flush() != nil || err != nil {
			return
		}
	}
}

// streamError returns what ends a stream before its next event, given its source's error.
func (h *handler) streamError(r *http.Request, begun bool, err error) error {
	if errors.Is(err, context.Canceled) {
		return errCanceled
	} else if begun && !h.admits(r) {
		return errTokenReplaced
	}
	return err
}

// refusesStream reports whether an error in place of the first event is sent with its status.
func refusesStream(r *http.Request, err error) bool {
	return err != nil && (!fromEventSource(r) || !errors.As(err, new(*fernmoor.RetryError)))
}

// listedBytes is what a watch with tags holds for each gateway.
const listedBytes = 24

func (h *handler) watched(ctx context.Context, ranges []fernmoor.Range, tags []string, delay time.Duration) iter.Seq2[fernmoor.Event, error] {
	for _, ids := range ranges {
		if len(tags) > 0 && !door.Reserve(ctx, listedBytes*h.expected(ids)) {
			return func(yield func(fernmoor.Event, error) bool) { yield(fernmoor.Event{}, errTooMany) }
		}
	}
	return fernmoor.Tagged(tags, fernmoor.DownAfter(delay, h.Directory.Watch(ctx, ranges...)))
}

// prefersServerSent weighs the Accept header. One that allows neither form is disregarded, as RFC 9110 permits.
func prefersServerSent(r *http.Request) bool {
	offers := []contenttype.MediaType{contenttype.NewMediaType(jsonLines), contenttype.NewMediaType(eventStream + ";charset=utf-8")}
	chosen, _, err := contenttype.GetAcceptableMediaTypeFromHeader(strings.Join(r.Header.Values("Accept"), ","), offers)
	return err == nil && chosen.Equal(offers[1])
}

func writeLine(w io.Writer, event any) error { return json.NewEncoder(w).Encode(event) }

// writeServerSent names no event type, so that a browser's onmessage gets them all.
func writeServerSent(w io.Writer, event any) error {
	text, err := json.Marshal(event)
	if err == nil {
		_, err = fmt.Fprintf(w, "data: %s\n\n", text)
	}
	return err
}

func (q query) downAfter() (time.Duration, error) {
	if !q.Has("down_after") {
		return 0, nil
	}
	delay, err := time.ParseDuration(q.Get("down_after"))
	if err != nil || len(q.Values["down_after"]) > 1 {
		return 0, invalid.Errorf("down_after %.40q must be one time with its unit, such as 15s", strings.Join(q.Values["down_after"], " "))
	}
	return delay, nil
}

// watchedRanges returns the ranges of a request, and each as it was typed.
func (q query) watchedRanges() (ranges []fernmoor.Range, typed [][]string, err error) {
	starts, ends := q.Values["from"], q.Values["to"]
	if len(starts) != len(ends) || len(starts) == 0 && !q.Has("prefix") {
		return nil, nil, invalid.Errorf("the range is missing: give prefix=ID/BITS, or both from=ID and to=ID")
	}
	for _, prefix := range q.Values["prefix"] {
		ids, prefixErr := fernmoor.ParsePrefix(prefix)
		ranges, typed, err = append(ranges, ids), append(typed, []string{prefix}), cmp.Or(err, prefixErr)
	}
	for i := range starts {
		ids, rangeErr := fernmoor.ParseRange(starts[i], ends[i])
		ranges, typed, err = append(ranges, ids), append(typed, []string{starts[i], ends[i]}), cmp.Or(err, rangeErr)
	}
	return ranges, typed, cmp.Or(err, fernmoor.CheckWatch(ranges))
}
