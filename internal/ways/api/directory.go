package api

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"time"

	"github.com/VictoriaMetrics/metrics"

	"fernmoor.example/fernmoor"
)

var errTooMany = &fernmoor.RetryError{
	Reason: fmt.Sprintf("this gateway already has its limit of %d requests under way", MaxRequests),
	After:  time.Second,
}

func (h *handler) lookup(w http.ResponseWriter, r *http.Request) {
	q, queryErr := parseQuery(r, "timeout", "trace")
	id, idErr := fernmoor.ParseID(r.PathValue("id"))
	timeout, timeoutErr := q.timeout()
	trace, traceErr := q.trace()
	if err := cmp.Or(idErr, queryErr, timeoutErr, traceErr); err != nil {
		fail(w, err, nil)
		return
	}
	find := h.Directory.Lookup
	if trace {
		find = h.Directory.Trace
	}
	var found fernmoor.Found
	err := h.ask(r.Context(), timeout, h.metrics.lookups, func(ctx context.Context) (err error) {
		found, err = find(ctx, id)
		return err
	})
	if err != nil {
		fail(w, err, nil)
		return
	}
	reply(w, http.StatusOK, struct {
		outcome
		fernmoor.Found
	}{outcome{Status: "found"}, found})
}

func (h *handler) list(w http.ResponseWriter, r *http.Request) {
	q, queryErr := parseQuery(r, "prefix", "from", "to", "limit", "timeout")
	ids, rangeErr := q.idRange()
	limit, limitErr := q.limit()
	timeout, timeoutErr := q.timeout()
	if err := cmp.Or(queryErr, rangeErr, limitErr, timeoutErr); err != nil {
		fail(w, err, nil)
		return
	}
	var page fernmoor.Page
	err := h.ask(r.Context(), timeout, h.metrics.ranges, func(ctx context.Context) (err error) {
		page, err = h.Directory.Range(ctx, ids, limit)
		return err
	})
	if page.Gateways == nil {
		page.Gateways = []fernmoor.Peer{}
	}
	if err != nil {
		fail(w, err, page.Gateways)
		return
	}
	reply(w, http.StatusOK, struct {
		outcome
		fernmoor.Page
	}{outcome{Status: "complete"}, page})
}

// ask runs one request of the directory, within the limits on their number and time.
func (h *handler) ask(ctx context.Context, timeout time.Duration, waits *metrics.PrometheusHistogram, request func(context.Context) error) error {
	select {
	case h.slots <- struct{}{}:
		defer func() { <-h.slots }()
	default:
		h.metrics.refused.Add(1)
		return errTooMany
	}
	defer waits.UpdateDuration(time.Now())
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return request(ctx)
}

func (h *handler) status(w http.ResponseWriter, _ *http.Request) {
	reply(w, http.StatusOK, h.Directory.Status())
}

func (h *handler) ready(w http.ResponseWriter, _ *http.Request) {
	if !h.Directory.Status().Joined {
		fail(w, &fernmoor.RetryError{Reason: "this gateway's join is not acknowledged"}, nil)
		return
	}
	reply(w, http.StatusOK, outcome{Status: "ready"})
}
