package api

import (
	"cmp"
	"net/http"
	"strconv"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/internal/base/invalid"
	"fernmoor.example/fernmoor/internal/ways/answer"
	"fernmoor.example/fernmoor/internal/ways/door"
)

const (
	// rowBytes is what a dark gateway or a feeder takes in an answer.
	rowBytes = 256
	// These are the most dark gateways in a page, and in an answer without pages. Those of a blackout do not fit in memory at once.
	outagePage, outageUnpaged = 4096, 32768
)

// outage lists the dark gateways of some ranges, or all.
func (h *handler) outage(w http.ResponseWriter, r *http.Request) {
	var ranges []fernmoor.Range
	var page fernmoor.ID
	q, err := parseRepeatable(r, "prefix", "from", "to", "page")
	if q.Has("prefix") || q.Has("from") || q.Has("to") {
		ranges, _, err = q.watchedRanges()
	}
	if err == nil && q.Has("page") {
		page, err = fernmoor.ParseID(q.Get("page"))
	}
	if err != nil {
		fail(w, err)
		return
	}
	limit := outageUnpaged
	if q.Has("page") {
		limit = outagePage
	}
	outage := h.Directory.OutagePage(page, limit, ranges...)
	if outage.Next != nil && !q.Has("page") {
		fail(w, invalid.Errorf("over %d gateways are dark: ask with page=0, and then with page set to next", limit))
		return
	}
	replyWithRows(w, r, len(outage.Dark), outage)
}

func replyWithRows(w http.ResponseWriter, r *http.Request, rows int, body any) {
	if !door.Reserve(r.Context(), rows*rowBytes) {
		fail(w, errTooMany)
		return
	}
	reply(w, http.StatusOK, body)
}

func (h *handler) picture(w http.ResponseWriter, r *http.Request) {
	q, queryErr := parseQuery(r, "prefix", "from", "to", "district", "feeder", "cursor")
	ids, rangeErr := q.idRange()
	district, districtErr := q.bits("district")
	feeder, feederErr := q.bits("feeder")
	var picture fernmoor.Picture
	err := cmp.Or(queryErr, rangeErr, districtErr, feederErr)
	if err == nil {
		layout := fernmoor.Layout{District: district, Feeder: feeder}
		picture, err = h.Directory.Picture(fernmoor.PictureRequest{Range: ids, Layout: layout, Cursor: q.Get("cursor")})
	}
	if err != nil {
		fail(w, err)
		return
	}
	replyWithRows(w, r, len(picture.Feeders)+len(picture.Gateways), answer.Picture(q.typedRange(), picture))
}

func (q query) bits(name string) (int, error) {
	bits, err := strconv.Atoi(q.Get(name))
	if q.Has(name) && err != nil {
		return 0, invalid.Errorf("%s %.40q must be the number of bits in its prefix, such as 16", name, q.Get(name))
	}
	return bits, nil
}

func (h *handler) retire(w http.ResponseWriter, r *http.Request) {
	q, queryErr := parseQuery(r, "prefix", "from", "to")
	ids, rangeErr := q.idRange()
	var retired answer.Retired
	err := cmp.Or(queryErr, rangeErr)
	if err == nil {
		retired.Count, err = h.Directory.Retire(ids)
	}
	if err != nil {
		fail(w, err)
		return
	}
	reply(w, http.StatusOK, retired)
}

// parse reads what a person has typed, so that pages need no parser of their own.
func (h *handler) parse(w http.ResponseWriter, r *http.Request) {
	q, queryErr := parseQuery(r, "text")
	question, textErr := answer.ParseQuestion(q.Get("text"))
	if err := cmp.Or(queryErr, textErr); err != nil {
		fail(w, err)
		return
	}
	reply(w, http.StatusOK, question)
}
