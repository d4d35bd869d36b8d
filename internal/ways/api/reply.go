package api

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"net/http"
	"strconv"

	"fernmoor.example/fernmoor"
)

// outcome begins every answer but the status.
type outcome struct {
	Status string `json:"status"`
	Reason string `json:"reason,omitempty"`
}

func setHeaders(w http.ResponseWriter, contentType string) {
	header := w.Header()
	header.Set("Content-Type", contentType)
	// An answer is true only for the request that got it.
	header.Set("Cache-Control", "no-store")
	header.Set("X-Content-Type-Options", "nosniff")
}

func reply(w http.ResponseWriter, code int, body any) {
	setHeaders(w, "application/json")
	w.WriteHeader(code)
	_ = json.NewEncoder(w).Encode(body) // It fails only when the caller has gone.
}

func refuse(w http.ResponseWriter, code int, format string, args ...any) {
	reply(w, code, outcome{"error", fmt.Sprintf(format, args...)})
}

// fail answers with an error. Confirmed, unless it is nil, goes with a retry.
func fail(w http.ResponseWriter, err error, confirmed []fernmoor.Peer) {
	if errors.Is(err, context.Canceled) {
		err = &fernmoor.RetryError{Reason: "the caller closed its side of the connection, or the agent is stopping"}
	}
	var retry *fernmoor.RetryError
	switch {
	case errors.Is(err, fernmoor.ErrNotFound):
		reply(w, http.StatusNotFound, outcome{Status: "not_found"})
	case errors.As(err, &retry):
		w.Header().Set("Retry-After", strconv.Itoa(max(1, int(math.Ceil(retry.After.Seconds())))))
		reply(w, http.StatusServiceUnavailable, struct {
			outcome
			Gateways []fernmoor.Peer `json:"gateways,omitzero"`
		}{outcome{"retry", retry.Reason}, confirmed})
	case errors.Is(err, fernmoor.ErrInvalid):
		refuse(w, http.StatusBadRequest, "%v", err)
	default:
		refuse(w, http.StatusInternalServerError, "%v", err)
	}
}
