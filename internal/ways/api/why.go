package api

import (
	"cmp"
	"context"
	"errors"
	"net/http"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/directory"
	"fernmoor.example/fernmoor/internal/ways/door"
)

// why answers 200 whatever has become of the gateway, since a report is found in any case.
func (h *handler) why(w http.ResponseWriter, r *http.Request) {
	caller, _ := h.callerOf(r)
	q, queryErr := parseQuery(r, "timeout", "feeder")
	id, idErr := fernmoor.ParseID(r.PathValue("id"))
	feeder, feederErr := q.bits("feeder")
	timeout, timeoutErr := q.timeout()
	if err := cmp.Or(idErr, queryErr, feederErr, timeoutErr); err != nil {
		fail(w, err)
		return
	}
	if !q.Has("timeout") {
		timeout = directory.DefaultWhyTimeout
	}
	ctx, cancel := context.WithTimeout(r.Context(), timeout-door.Waited(r.Context()))
	defer cancel()
	why, err := h.Directory.Why(ctx, fernmoor.WhyRequest{ID: id, FeederBits: feeder, Within: caller.Within})
	switch {
	case errors.Is(err, context.Canceled):
		fail(w, errCanceled)
	case err != nil:
		fail(w, err)
	default:
		reply(w, http.StatusOK, why)
	}
}
