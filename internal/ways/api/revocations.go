package api

import (
	"cmp"
	"net/http"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/internal/base/invalid"
)

// revocationBytes is more than one takes as JSON.
const revocationBytes = 256

func (h *handler) revocations(w http.ResponseWriter, r *http.Request) {
	q, queryErr := parseQuery(r, "page")
	start, startErr := fernmoor.ParseID(cmp.Or(q.Get("page"), "0"))
	page, err := h.Directory.Revocations(start)
	if err = cmp.Or(queryErr, startErr, err); err != nil {
		fail(w, err)
		return
	}
	reply(w, http.StatusOK, page)
}

// revoke needs no more than the right to read, since the authority has signed what it takes.
func (h *handler) revoke(w http.ResponseWriter, r *http.Request) {
	var body fernmoor.Revocations
	if !decode(w, r, fernmoor.MaxRevocations*revocationBytes, &body) {
		return
	}
	err := invalid.Errorf("want 1 to %d revocations", fernmoor.MaxRevocations)
	if count := len(body.Revocations); count > 0 && count <= fernmoor.MaxRevocations {
		err = h.Directory.Revoke(body.Revocations...)
		h.audit(r, "a client revokes certificates", "count", count, "first", body.Revocations[0].Number, "error", err)
	}
	if err != nil {
		fail(w, err)
		return
	}
	reply(w, http.StatusOK, body)
}
