package api

import (
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"net/http"
	"strconv"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/internal/ways/answer"
)

// All answers share these. One is true only for the request that got it.
var noStore, noSniff = []string{"no-store"}, []string{"nosniff"}

func setHeaders(w http.ResponseWriter, contentType string) {
	header := w.Header()
	header["Content-Type"], header["Cache-Control"], header["X-Content-Type-Options"] = []string{contentType}, noStore, noSniff
}

// beginStream is setHeaders for an answer that comes piece by piece.
func beginStream(w http.ResponseWriter, contentType string) {
	setHeaders(w, contentType)
	// Or nginx would hold it back until a buffer is full.
	w.Header().Set("X-Accel-Buffering", "no")
}

func reply(w http.ResponseWriter, code int, body any) {
	setHeaders(w, "application/json")
	w.WriteHeader(code)
	_ = json.NewEncoder(w).Encode(body) // It fails only when the caller has gone.
}

func refuse(w http.ResponseWriter, code int, format string, args ...any) {
	reply(w, code, answer.Outcome{Status: "error", Reason: fmt.Sprintf(format, args...)})
}

func fail(w http.ResponseWriter, err error) { conclude(w, err, answer.OutcomeOf(err, "")) }

// conclude sends a body with the code that goes with the request's error.
func conclude(w http.ResponseWriter, err error, body any) {
	code := http.StatusInternalServerError
	var retry *fernmoor.RetryError
	switch {
	case err == nil:
		code = http.StatusOK
	case errors.Is(err, fernmoor.ErrNotFound):
		code = http.StatusNotFound
	case errors.As(err, &retry):
		code = http.StatusServiceUnavailable
		w.Header().Set("Retry-After", strconv.Itoa(max(1, int(math.Ceil(retry.After.Seconds())))))
	case errors.Is(err, fernmoor.ErrCursorGone):
		code = http.StatusGone
	case errors.Is(err, fernmoor.ErrInvalid):
		code = http.StatusBadRequest
	}
	reply(w, code, body)
}
