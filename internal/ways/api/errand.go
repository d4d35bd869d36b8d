package api

import (
	"net/http"
	"sync/atomic"
	"time"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/directory"
	"fernmoor.example/fernmoor/internal/ways/access"
	"fernmoor.example/fernmoor/internal/ways/answer"
	"fernmoor.example/fernmoor/internal/ways/door"
)

// starter is a Directory whose lookups need no goroutine to wait for them. A *fernmoor.Gateway is one.
type starter interface {
	StartLookup(id fernmoor.ID, timeout time.Duration, done func(fernmoor.Found, error)) (cancel func())
}

// ErrandFor takes the lookups that are sound and allowed, and need nothing but an id and some time. All else has its answer from ServeHTTP.
func (h *handler) ErrandFor(r *http.Request, waited time.Duration) door.Errand {
	starts, can := h.Directory.(starter)
	if !can || !isPlainLookup(r) {
		return nil
	}
	l, err := parseLookup(r)
	if err != nil || l.trace || directory.MaxAgeOf(l.context) != 0 || waited >= l.timeout || h.objectionTo(r) != (objection{}) {
		return nil
	}
	e := &lookupErrand{handler: h, starter: starts, typed: l.typed, id: l.id, timeout: l.timeout - waited}
	e.caller, e.named = h.callerOf(r)
	return e
}

// lookupErrand is [handler.lookup] in steps.
type lookupErrand struct {
	handler *handler
	starter starter
	caller  access.Caller
	named   bool
	typed   string
	id      fernmoor.ID
	timeout time.Duration

	began        time.Time
	cancel, done func()
	// Whoever sets ended also sets the rest.
	ended atomic.Bool
	took  time.Duration
	found fernmoor.Found
	err   error
}

func (e *lookupErrand) Start(done func()) {
	e.began, e.done = time.Now(), done
	e.cancel = e.starter.StartLookup(e.id, e.timeout, e.end)
}

func (e *lookupErrand) Cancel() {
	e.cancel()
	e.end(fernmoor.Found{}, errCanceled)
}

func (e *lookupErrand) end(found fernmoor.Found, err error) {
	if !e.ended.Swap(true) {
		e.took, e.found, e.err = time.Since(e.began), found, err
		e.done()
	}
}

func (e *lookupErrand) Answer(w http.ResponseWriter) {
	kind := e.handler.metrics.lookups
	kind.waits.Update(e.took.Seconds())
	e.handler.count(kind, e.err)
	tellPrefix(w, e.caller, e.named)
	conclude(w, e.err, answer.Lookup(e.typed, e.found, e.err))
}
