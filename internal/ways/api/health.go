package api

import (
	"cmp"
	"context"
	"encoding/json"
	"net/http"
	"slices"
	"time"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/directory"
	"fernmoor.example/fernmoor/internal/ways/answer"
	"fernmoor.example/fernmoor/internal/ways/door"
)

const (
	// healthBytes is about what the report on 60,000 gateways comes to halfway through a rollout, as ids and as text.
	healthBytes = 10 << 20
	// setupsPerLine keeps each line far below what a client takes.
	setupsPerLine = 1024
	tagsPath      = "/v1/health/tags"
)

func (h *handler) health(w http.ResponseWriter, r *http.Request) {
	q, queryErr := parseQuery(r, "prefix", "from", "to")
	ids, rangeErr := q.idRange()
	if err := cmp.Or(queryErr, rangeErr); err != nil {
		fail(w, err)
		return
	}
	h.survey(w, r, func(ctx context.Context, progress func(int)) (lines []any) {
		report, err := h.Directory.Health(ctx, ids, progress)
		for gateways := range slices.Chunk(report.Gateways, setupsPerLine) {
			lines = append(lines, answer.Progress(report.Answered, gateways...))
		}
		report.Gateways = nil
		return append(lines, answer.Health(report, err))
	})
}

func (h *handler) tags(w http.ResponseWriter, r *http.Request) {
	q, queryErr := parseQuery(r, "prefix", "from", "to", "by")
	ids, rangeErr := q.idRange()
	tag := q.Get("by")
	if err := cmp.Or(queryErr, rangeErr, directory.CheckTagName(tag)); err != nil {
		fail(w, err)
		return
	}
	h.survey(w, r, func(ctx context.Context, progress func(int)) []any {
		return []any{answer.Tags(directory.CountByTag(ctx, patientLister{h.Directory}, ids, tag, progress))}
	})
}

// patientLister gives each page the time that a client would, and calls no leaf.
type patientLister struct{ directory.RecordLister }

func (l patientLister) Records(ctx context.Context, r fernmoor.Range, limit int, tags ...string) (fernmoor.PageOf[fernmoor.Record], error) {
	const pageTakes = 10 * time.Second
	ctx, cancel := context.WithTimeout(directory.WithMaxAge(ctx, directory.LongestMaxAge), pageTakes)
	defer cancel()
	return l.RecordLister.Records(ctx, r, limit, tags...)
}

// survey streams a line of progress each second, which also tells proxies and clients that the agent lives, and then the result.
func (h *handler) survey(w http.ResponseWriter, r *http.Request, gather func(ctx context.Context, progress func(answered int)) []any) {
	if !door.Reserve(r.Context(), healthBytes) {
		fail(w, errTooMany)
		return
	}
	ctx, cancel := context.WithCancel(r.Context())
	defer cancel()
	beginStream(w, jsonLines)
	control, lines := http.NewResponseController(w), json.NewEncoder(w)
	var toldAt time.Time
	progress := func(answered int) {
		if time.Since(toldAt) < time.Second {
			return
		}
		if toldAt = time.Now(); !h.admits(r) || lines.Encode(answer.Progress(answered)) != nil || control.Flush() != nil {
			cancel()
		}
	}
	progress(0)
	for _, line := range gather(ctx, progress) {
		if !h.admits(r) || lines.Encode(line) != nil {
			return
		}
	}
}
