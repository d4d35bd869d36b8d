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
	_ = json.NewEncoder(wholeBody{w, code}).Encode(body) // It fails only when the caller has gone.
}

// wholeBody takes a body in one write, and says its length. A client can then tell how much of a stalled answer may still be on its way.
type wholeBody struct {
	w    http.ResponseWriter
	code int
}

func (b wholeBody) Write(body []byte) (int, error) {
	const saidAnyway = 2 << 10 // by net/http
	if len(body) > saidAnyway {
		b.w.Header().Set("Content-Length", strconv.Itoa(len(body)))
	}
	b.w.WriteHeader(b.code)
	return b.w.Write(body)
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
