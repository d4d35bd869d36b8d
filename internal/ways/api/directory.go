package api

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"slices"
	"strings"
	"time"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/internal/base/deadline"
	"fernmoor.example/fernmoor/internal/ways/answer"
	"fernmoor.example/fernmoor/internal/ways/door"
)

// What a range holds for one gateway, in the core, in the page and as JSON: without its profile, and with it.
const memberBytes, recordBytes = 400, 2500

var (
	errTooMany  = &fernmoor.RetryError{Reason: reasonTooMany, After: time.Second}
	errCanceled = &fernmoor.RetryError{Reason: "the caller closed its side of the connection, or the agent is stopping"}
)

const lookupPath = "/v1/gateways/"

// isPlainLookup reports whether a request needs no router to tell that it is a lookup.
func isPlainLookup(r *http.Request) bool {
	id, under := strings.CutPrefix(r.URL.Path, lookupPath)
	return under && r.Method == http.MethodGet && r.URL.RawPath == "" && !strings.ContainsAny(id, "/.")
}

// lookupRequest is a lookup's parameters. Only context has its max_age.
type lookupRequest struct {
	context context.Context
	typed   string
	id      fernmoor.ID
	timeout time.Duration
	trace   bool
}

func parseLookup(r *http.Request) (l lookupRequest, err error) {
	var idErr, timeoutErr, traceErr error
	q, queryErr := parseQuery(r, "timeout", "trace", "max_age")
	l.typed = strings.TrimPrefix(r.URL.Path, lookupPath)
	l.id, idErr = fernmoor.ParseID(l.typed)
	l.timeout, timeoutErr = q.timeout()
	l.trace, traceErr = q.flag("trace")
	r, ageErr := q.withMaxAge(r)
	l.context = r.Context()
	return l, cmp.Or(idErr, queryErr, timeoutErr, traceErr, ageErr)
}

func (h *handler) lookup(w http.ResponseWriter, r *http.Request) {
	l, err := parseLookup(r)
	if err != nil {
		fail(w, err)
		return
	}
	find := h.Directory.Lookup
	if l.trace {
		find = h.tracerFor(r)
	}
	var found fernmoor.Found
	err = h.ask(l.context, l.timeout, h.metrics.lookups, func(ctx context.Context) (err error) {
		found, err = find(ctx, l.id)
		return err
	})
	conclude(w, err, answer.Lookup(l.typed, found, err))
}

// tracerFor leaves out of a path what lies beyond the caller's prefix.
func (h *handler) tracerFor(r *http.Request) func(context.Context, fernmoor.ID) (fernmoor.Found, error) {
	caller, _ := h.callerOf(r)
	return func(ctx context.Context, id fernmoor.ID) (fernmoor.Found, error) {
		found, err := h.Directory.Trace(ctx, id)
		found.Path = slices.DeleteFunc(slices.Clone(found.Path), caller.Excludes)
		return found, err
	}
}

func (h *handler) statusOf(w http.ResponseWriter, r *http.Request) {
	q, queryErr := parseQuery(r, "timeout", "max_age")
	id, idErr := fernmoor.ParseID(r.PathValue("id"))
	timeout, timeoutErr := q.timeout()
	r, ageErr := q.withMaxAge(r)
	var condition fernmoor.Condition
	err := cmp.Or(idErr, queryErr, timeoutErr, ageErr)
	if err == nil {
		err = h.ask(r.Context(), timeout, h.metrics.lookups, func(ctx context.Context) (err error) {
			condition, err = h.Directory.StatusOf(ctx, id)
			return err
		})
	}
	conclude(w, err, answer.Condition(r.PathValue("id"), condition, err))
}

func (h *handler) list(w http.ResponseWriter, r *http.Request) {
	q, queryErr := parseQuery(r, "prefix", "from", "to", "limit", "timeout", "include", "tag", "stream", "max_age")
	ids, rangeErr := q.idRange()
	limit, limitErr := q.limit()
	timeout, timeoutErr := q.timeout()
	profiles, includeErr := q.profiles()
	streamed, streamErr := q.streamed()
	r, ageErr := q.withMaxAge(r)
	if err := cmp.Or(queryErr, rangeErr, limitErr, timeoutErr, includeErr, streamErr, ageErr); err != nil {
		fail(w, err)
		return
	}
	if streamed {
		h.stream(w, r, fernmoor.StreamRequest{Range: ids, Profiles: profiles, Tags: q.Values["tag"]}, q.typedRange(), timeout)
		return
	}
	if h.Node != nil && limit > fernmoor.DefaultLimit {
		limit = min(limit, h.Node.PageSize(ids, false)) // so that a feeder is not charged for a long page
	}
	bytesEach := memberBytes
	if profiles {
		bytesEach = recordBytes
	}
	var page fernmoor.Page
	var records fernmoor.PageOf[fernmoor.Record]
	err := h.ask(r.Context(), timeout, h.metrics.ranges, func(ctx context.Context) (err error) {
		if !door.Reserve(ctx, h.mostListed(ids, limit)*bytesEach) {
			return errTooMany
		}
		if profiles {
			records, err = h.Directory.Records(ctx, ids, limit, q.Values["tag"]...)
		} else {
			page, err = h.Directory.Range(ctx, ids, limit)
		}
		return err
	})
	if profiles {
		conclude(w, err, answer.Page(q.typedRange(), records, err))
	} else {
		conclude(w, err, answer.Page(q.typedRange(), page, err))
	}
}

// mostListed is how many gateways a page is charged for. A center has thousands of feeders under way, and memory to spare for one that its roster lacks.
func (h *handler) mostListed(ids fernmoor.Range, limit int) int {
	const unexpected = 16
	if h.Node == nil || !h.Node.IsCenter() {
		return limit
	}
	return min(h.Node.Expected(ids, limit)+unexpected, limit)
}

// ask runs one request of the directory, within its time.
func (h *handler) ask(ctx context.Context, timeout time.Duration, kind requestKind, request func(context.Context) error) error {
	defer kind.waits.UpdateDuration(time.Now())
	ctx, release := deadline.In(ctx, timeout-door.Waited(ctx))
	defer release()
	if err := request(ctx); !errors.Is(err, context.Canceled) {
		h.count(kind, err)
		return err
	}
	return errCanceled
}

func (h *handler) status(w http.ResponseWriter, _ *http.Request) {
	status := h.Directory.Status()
	if h.Reload != nil {
		status.Reload = h.Reload()
	}
	reply(w, http.StatusOK, status)
}

func (h *handler) ready(w http.ResponseWriter, _ *http.Request) {
	if !h.Directory.Status().Joined {
		fail(w, &fernmoor.RetryError{Reason: "this gateway's join is not acknowledged"})
		return
	}
	reply(w, http.StatusOK, answer.Outcome{Status: "ready"})
}
