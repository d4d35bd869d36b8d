package api

import (
	"context"
	"net/http"
	"time"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/internal/ways/answer"
	"fernmoor.example/fernmoor/internal/ways/door"
)

// lineBytes is what a stream holds for one gateway, without its profile.
const lineBytes = 800

// stream sends a range line by line. The status waits for the first, so that a refusal has its code.
func (h *handler) stream(w http.ResponseWriter, r *http.Request, request fernmoor.StreamRequest, typed []string, timeout time.Duration) {
	lines := newLineWriter(w)
	defer lines.drain()
	last, begun := fernmoor.Line{Next: request.Range.From}, false
	err := h.ask(r.Context(), timeout, h.metrics.ranges, func(ctx context.Context) (err error) {
		if !door.Reserve(ctx, h.streamBytes(request)) {
			return errTooMany
		}
		for line, err := range h.Directory.Stream(ctx, request) {
			if err != nil || line.State == fernmoor.StateComplete {
				last = line
				return err
			}
			if !h.admits(r) {
				return &fernmoor.RetryError{Reason: errTokenReplaced.Error()}
			}
			if !begun {
				beginStream(w, jsonLines)
			}
			if begun = true; lines.write(answer.StreamLine(line)) != nil {
				break
			}
		}
		return context.Canceled
	})
	verdict := answer.Verdict(typed, last, !begun, err)
	if !begun && err != nil {
		conclude(w, err, verdict)
		return
	}
	if !begun {
		beginStream(w, jsonLines)
	}
	_ = lines.write(verdict) // It fails only when the caller has gone.
}

// streamBytes is the most that a stream holds, which is one page however slow its reader is.
func (h *handler) streamBytes(request fernmoor.StreamRequest) int {
	switch {
	case request.Profiles:
		return fernmoor.DefaultLimit * recordBytes
	case h.Node == nil:
		return fernmoor.DefaultLimit * lineBytes
	}
	return h.Node.PageSize(request.Range, false) * lineBytes
}
