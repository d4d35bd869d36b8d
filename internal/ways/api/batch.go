package api

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"net/http"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/internal/base/invalid"
	"fernmoor.example/fernmoor/internal/ways/answer"
)

// maxBatchBytes holds a full batch in any spelling, indented.
const maxBatchBytes = 48 * fernmoor.MaxBatch

// lookups streams a line for each id. The status is sent before any is answered, so a stream that breaks off shows only by its missing lines.
func (h *handler) lookups(w http.ResponseWriter, r *http.Request) {
	q, queryErr := parseQuery(r, "timeout", "include", "max_age")
	timeout, timeoutErr := q.timeout()
	profiles, includeErr := q.profiles()
	r, ageErr := q.withMaxAge(r)
	if err := cmp.Or(queryErr, timeoutErr, includeErr, ageErr); err != nil {
		fail(w, err)
		return
	}
	var body struct {
		IDs idTexts `json:"ids"`
	}
	if !decode(w, r, maxBatchBytes, &body) {
		return
	}
	batch, short, err := parseBatch(body.IDs)
	if err != nil {
		fail(w, err)
		return
	}
	if !h.allowsBatch(w, r, batch.IDs) {
		return
	}
	batch.Profiles, batch.Timeout = profiles, timeout

	beginStream(w, jsonLines)
	if http.NewResponseController(w).Flush() != nil {
		return
	}
	lines := newLineWriter(w)
	defer lines.drain()
	for result, err := range h.Directory.Lookups(r.Context(), batch) {
		if err != nil || !h.admits(r) || !h.mayKnow(r, result.ID) || lines.write(answer.Line(short[result.ID], result)) != nil {
			return
		}
		h.count(h.metrics.lookups, result.Err)
	}
}

// idTexts counts before it decodes, since a body of empty strings would take many times its size.
type idTexts []string

func (t *idTexts) UnmarshalJSON(text []byte) error {
	if count := bytes.Count(text, []byte(",")) + 1; count > fernmoor.MaxBatch {
		return fmt.Errorf("%d ids are more than the limit of %d: split them", count, fernmoor.MaxBatch)
	}
	return json.Unmarshal(text, (*[]string)(t))
}

// parseBatch also returns the spellings of the short ids, for advice if they are not found.
func parseBatch(texts []string) (batch fernmoor.Batch, short map[fernmoor.ID]string, err error) {
	if texts == nil {
		return batch, nil, invalid.Errorf(`ids is missing: send {"ids":["0101000000000007"]}`)
	}
	batch.IDs, short = make([]fernmoor.ID, len(texts)), map[fernmoor.ID]string{}
	for i, text := range texts {
		if batch.IDs[i], err = fernmoor.ParseID(text); err != nil {
			return batch, nil, invalid.Errorf("ids[%d]: %w", i, err)
		}
		if len(text) < len("0x0123456789abcdef") && text != batch.IDs[i].String() {
			short[batch.IDs[i]] = text
		}
	}
	return batch, short, nil
}
