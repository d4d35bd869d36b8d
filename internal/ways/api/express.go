package api

import (
	"bytes"
	"net/http"
	"strings"
	"time"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/internal/ways/answer"
	"fernmoor.example/fernmoor/internal/ways/door"
)

// starter is a Directory whose lookups need no goroutine to wait for them.
type starter interface {
	StartLookup(id fernmoor.ID, timeout time.Duration, done func(fernmoor.Found, error)) (cancel func())
}

// expedite follows a lookup that the guard has let in. When its headers come again, only the token and its rights need another look.
func (h *handler) expedite(r *http.Request) {
	directory, starts := h.Directory.(starter)
	if !starts {
		return
	}
	door.Expedite(r.Context(), func() door.Express {
		return func(target []byte) door.Errand {
			typed, id, timeout, plain := parsePlainLookup(target)
			caller, good := h.callerOf(r)
			if !plain || !good && h.needsToken(r) || good && !caller.Covers(fernmoor.Range{From: id, To: id}) {
				return nil
			}
			return func(waited time.Duration, done func(func(http.ResponseWriter))) func() {
				began := time.Now()
				cancel := directory.StartLookup(id, timeout-waited, func(found fernmoor.Found, err error) {
					done(func(w http.ResponseWriter) { conclude(w, err, answer.Lookup(typed, found, err)) })
					h.metrics.lookups.UpdateDuration(began)
				})
				return func() {
					cancel()
					done(func(w http.ResponseWriter) { fail(w, errCanceled) })
				}
			}
		}
	})
}

// parsePlainLookup takes only a valid id, with no parameter but a valid timeout, and nothing escaped.
func parsePlainLookup(target []byte) (typed string, id fernmoor.ID, timeout time.Duration, plain bool) {
	rest, plain := bytes.CutPrefix(target, []byte("/v1/gateways/"))
	if !plain || bytes.ContainsFunc(rest, func(r rune) bool { return r < '-' || r > 'z' }) {
		return "", 0, 0, false
	}
	typed, text, timed := strings.Cut(string(rest), "?timeout=")
	id, err := fernmoor.ParseID(typed)
	if timeout = fernmoor.DefaultTimeout; timed && err == nil {
		timeout, err = parseTimeout(text)
	}
	return typed, id, timeout, err == nil
}
