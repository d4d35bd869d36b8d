package api

import (
	"cmp"
	"net/http"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/internal/ways/door"
)

const findPath = "/v1/find"

// matchBytes is what a gateway takes in a search's answer, with its tags.
const matchBytes = 1024

// find searches the caller's prefix, if it has one and names no range.
func (h *handler) find(w http.ResponseWriter, r *http.Request) {
	caller, _ := h.callerOf(r)
	q, queryErr := parseQuery(r, "text", "prefix", "from", "to", "limit")
	limit, limitErr := q.limit()
	request := fernmoor.FindRequest{Text: q.Get("text"), Range: caller.Within, Limit: limit}
	var rangeErr error
	if namesRange(q.Values) {
		request.Range = new(fernmoor.Range)
		*request.Range, rangeErr = q.idRange()
	}
	if err := cmp.Or(queryErr, limitErr, rangeErr); err != nil {
		fail(w, err)
		return
	}
	matches, err := h.Directory.Find(request)
	if err == nil && !door.Reserve(r.Context(), len(matches.Gateways)*matchBytes) {
		err = errTooMany
	}
	if err != nil {
		fail(w, err)
		return
	}
	reply(w, http.StatusOK, matches)
}
