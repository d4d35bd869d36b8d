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
)

const (
	// A report holds reportBytes for the line that is being written, and reportedBytes for each gateway, up to mostReportBytes.
	reportBytes, reportedBytes, mostReportBytes = 128 << 10, 100, maxBodyCostBytes
	// A count by a tag holds one page, and the id of each gateway in a list that grows.
	countBytes, countedBytes = fernmoor.DefaultLimit * recordBytes, 32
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
	bytesFor := func(gateways int) int { return min(reportBytes+gateways*reportedBytes, mostReportBytes) }
	h.survey(w, r, ids, bytesFor, func(ctx context.Context, progress func(int)) (lines []any) {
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
	bytesFor := func(gateways int) int { return countBytes + gateways*countedBytes }
	h.survey(w, r, ids, bytesFor, func(ctx context.Context, progress func(int)) []any {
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

// gatherer asks the fleet, and returns the lines of its result.
type gatherer func(ctx context.Context, progress func(answered int)) []any

// survey streams a line of progress each second, which also tells proxies and clients that the agent lives, and then the result.
// It is charged for the gateways that are expected, and for any more as they answer.
func (h *handler) survey(w http.ResponseWriter, r *http.Request, ids fernmoor.Range, bytesFor func(gateways int) int, gather gatherer) {
	memory := charge{ctx: r.Context()}
	if err := memory.raise(bytesFor(h.expected(ids))); err != nil {
		fail(w, err)
		return
	}
	ctx, cancel := context.WithCancel(r.Context())
	defer cancel()
	beginStream(w, jsonLines)
	control, lines := http.NewResponseController(w), json.NewEncoder(w)
	var toldAt time.Time
	progress := func(answered int) {
		if memory.raise(bytesFor(answered)) != nil {
			cancel()
		}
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
