package api

import (
	"fmt"
	"net/http"
	"sync"
	"time"
)

// The most lines a minute. Refusals have a count of their own, so that a flood of them hides no change.
const refusalsLogged, changesLogged = 30, 600

// quota bounds one kind of line in the log.
type quota struct {
	mu            sync.Mutex
	since         time.Time
	used, skipped int
}

// take reports whether there is room for a line, and how many have been left out before it.
func (q *quota) take(most int) (skipped int, ok bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if time.Since(q.since) >= time.Minute {
		q.since, q.used = time.Now(), 0
	}
	if q.used++; q.used > most {
		q.skipped++
		return 0, false
	}
	skipped, q.skipped = q.skipped, 0
	return skipped, true
}

func (h *handler) log(q *quota, most int, r *http.Request, message string, details ...any) {
	skipped, ok := q.take(most)
	if !ok || h.Log == nil {
		return
	}
	details = append([]any{"request", fmt.Sprintf("%.200s", r.URL.Path), "client", r.RemoteAddr}, details...)
	if caller, _ := h.callerOf(r); caller.Name != "" {
		details = append(details, "caller", caller.Name)
	}
	if skipped > 0 {
		details = append(details, "lines_left_out", skipped)
	}
	h.Log.Warn(message, details...)
}

// audit logs a change.
func (h *handler) audit(r *http.Request, message string, details ...any) {
	h.log(&h.Process.changes, changesLogged, r, message, details...)
}

// deny refuses a caller, and logs that. The query is left out, as it may hold a token in the wrong place.
func (h *handler) deny(w http.ResponseWriter, r *http.Request, code int, reason string) {
	if code == http.StatusUnauthorized {
		w.Header().Set("WWW-Authenticate", h.challengeFor(r))
	}
	h.metrics.denied.Add(1)
	h.log(&h.Process.refusals, refusalsLogged, r, "a client is refused", "reason", reason)
	refuse(w, code, "%s", reason)
}
