package api

import (
	"cmp"
	"context"
	"encoding/json"
	"net/http"
	"time"

	"fernmoor.example/fernmoor/internal/ways/answer"
	"fernmoor.example/fernmoor/internal/ways/door"
)

// healthBytes is about what the report on 60,000 gateways comes to halfway through a rollout, as ids and as text.
const healthBytes = 5 << 20

// health streams a line of progress each second, which also tells proxies and clients that the agent lives, and then the report.
func (h *handler) health(w http.ResponseWriter, r *http.Request) {
	q, queryErr := parseQuery(r, "prefix", "from", "to")
	ids, rangeErr := q.idRange()
	if err := cmp.Or(queryErr, rangeErr); err != nil {
		fail(w, err)
		return
	}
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
	if report, err := h.Directory.Health(ctx, ids, progress); h.admits(r) {
		_ = lines.Encode(answer.Health(report, err)) // It fails only when the caller has gone.
	}
}
