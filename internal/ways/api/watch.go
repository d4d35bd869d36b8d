package api

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/internal/base/invalid"
	"fernmoor.example/fernmoor/internal/ways/answer"
	"fernmoor.example/fernmoor/internal/ways/door"
)

const eventStream = "text/event-stream"

// watch streams events. The status waits for the first, so that a refusal has its code. Later, an error is the last event.
func (h *handler) watch(w http.ResponseWriter, r *http.Request) {
	ranges, err := watchedRanges(r)
	if err != nil {
		fail(w, err)
		return
	}
	contentType, write := "application/x-ndjson", writeLine
	if slices.ContainsFunc(r.Header.Values("Accept"), func(types string) bool { return strings.Contains(types, eventStream) }) {
		contentType, write = eventStream, writeServerSent
	}
	control, begun := http.NewResponseController(w), false
	for event, err := range h.Directory.Watch(r.Context(), ranges...) {
		if errors.Is(err, context.Canceled) {
			err = errCanceled
		}
		if err != nil && !begun {
			fail(w, err)
			return
		}
		if !begun {
			setHeaders(w, contentType)
		}
		if begun = true; err != nil {
			event = answer.LastEvent(err)
		}
		if write(w, event) != nil || control.Flush() != nil {
			return
		}
	}
}

// outage lists the dark gateways of some ranges, or of all that are watched.
func (h *handler) outage(w http.ResponseWriter, r *http.Request) {
	const darkBytes = 256
	ranges, err := []fernmoor.Range{fernmoor.Prefix(0, 0)}, error(nil)
	if r.URL.RawQuery != "" {
		ranges, err = watchedRanges(r)
	}
	if err != nil {
		fail(w, err)
		return
	}
	outage := h.Directory.Outage()
	outage.Dark = slices.DeleteFunc(outage.Dark, func(dark fernmoor.Dark) bool {
		return !slices.ContainsFunc(ranges, func(ids fernmoor.Range) bool { return ids.Contains(dark.Gateway.ID) })
	})
	if !door.Reserve(r.Context(), len(outage.Dark)*darkBytes) {
		fail(w, errTooMany)
		return
	}
	reply(w, http.StatusOK, outage)
}

func writeLine(w io.Writer, event fernmoor.Event) error { return json.NewEncoder(w).Encode(event) }

// writeServerSent names no event type, so that a browser's onmessage gets them all.
func writeServerSent(w io.Writer, event fernmoor.Event) error {
	text, err := json.Marshal(event)
	if err == nil {
		_, err = fmt.Fprintf(w, "data: %s\n\n", text)
	}
	return err
}

func watchedRanges(r *http.Request) (ranges []fernmoor.Range, err error) {
	q, err := parseRepeatable(r, "prefix", "from", "to")
	if err != nil {
		return nil, err
	}
	starts, ends := q.Values["from"], q.Values["to"]
	if len(starts) != len(ends) || len(starts) == 0 && !q.Has("prefix") {
		return nil, invalid.Errorf("the range is missing: give prefix=ID/BITS, or both from=ID and to=ID")
	}
	for _, prefix := range q.Values["prefix"] {
		ids, prefixErr := fernmoor.ParsePrefix(prefix)
		if ranges = append(ranges, ids); prefixErr != nil {
			return nil, prefixErr
		}
	}
	for i := range starts {
		ids, rangeErr := fernmoor.ParseRange(starts[i], ends[i])
		if ranges = append(ranges, ids); rangeErr != nil {
			return nil, rangeErr
		}
	}
	return ranges, fernmoor.CheckWatch(ranges)
}
