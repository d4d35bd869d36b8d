package api

import (
	"encoding/json"
	"fmt"
	"math"
	"net/http"
	"time"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/internal/ways/door"
)

const (
	// outagePage is the most gateways in a page.
	outagePage = 4096
	// They are fetched and written chunkRows at a time, so a blackout takes no more memory than one dark feeder.
	chunkRows, chunkBytes = 128, 128 << 10
)

// darkList is a request for some of the dark or the retired.
type darkList struct {
	ranges []fernmoor.Range
	start  fernmoor.ID
	limit  int
}

// admitDarkList answers a request that it cannot admit.
func admitDarkList(w http.ResponseWriter, r *http.Request) (list darkList, admitted bool) {
	list.limit = math.MaxInt
	q, err := parseRepeatable(r, "prefix", "from", "to", "page")
	if namesRange(q.Values) {
		list.ranges, _, err = q.watchedRanges()
	}
	if err == nil && q.Has("page") {
		list.limit = outagePage
		list.start, err = fernmoor.ParseID(q.Get("page"))
	}
	if err == nil && !door.Reserve(r.Context(), chunkBytes) {
		err = errTooMany
	}
	if err != nil {
		fail(w, err)
	}
	return list, err == nil
}

// write begins an object with the list as its first field, and returns where the following page starts.
// It stops early only if the caller has gone.
func (l darkList) write(w http.ResponseWriter, field string, fetch func(start fernmoor.ID, limit int) ([]fernmoor.Dark, *fernmoor.ID)) (next *fernmoor.ID) {
	setHeaders(w, "application/json")
	fmt.Fprintf(w, "{%q:[", field)
	comma := ""
	for next = &l.start; next != nil && l.limit > 0; {
		var rows []fernmoor.Dark
		rows, next = fetch(*next, min(chunkRows, l.limit))
		l.limit -= len(rows)
		for _, row := range rows {
			text, _ := json.Marshal(row) // It always encodes.
			if _, err := fmt.Fprintf(w, "%s%s", comma, text); err != nil {
				return next
			}
			comma = ","
		}
	}
	fmt.Fprint(w, "]")
	return next
}

// endObject writes the fields of rest after those of an object that has been begun.
func endObject(w http.ResponseWriter, rest any) {
	text, _ := json.Marshal(rest) // It always encodes.
	if string(text) != "{}" {
		fmt.Fprint(w, ",")
	}
	fmt.Fprintf(w, "%s\n", text[1:])
}

// outage lists the dark gateways of some ranges, or all.
func (h *handler) outage(w http.ResponseWriter, r *http.Request) {
	list, admitted := admitDarkList(w, r)
	if !admitted {
		return
	}
	var rest struct {
		fernmoor.Outage
		// Dark hides the list, which has been written.
		Dark any `json:"dark,omitempty"`
	}
	caller, _ := h.callerOf(r)
	next := list.write(w, "dark", func(start fernmoor.ID, limit int) ([]fernmoor.Dark, *fernmoor.ID) {
		chunk := h.Directory.OutagePage(start, limit, list.ranges...)
		if start != list.start {
			chunk.Complete = chunk.Complete && rest.Complete && chunk.Since.Equal(rest.Since)
		}
		rest.Outage = chunk
		return chunk.Dark, chunk.Next
	})
	rest.Next, rest.Watched = next, caller.Clip(rest.Watched)
	endObject(w, rest)
}

// retired lists the retired gateways of some ranges, or all.
func (h *handler) retired(w http.ResponseWriter, r *http.Request) {
	list, admitted := admitDarkList(w, r)
	if !admitted {
		return
	}
	first := h.Directory.RetiredPage(list.start, 1, list.ranges...)
	if first.Unfetched && len(first.Retired) == 0 {
		fail(w, &fernmoor.RetryError{Reason: "this agent has yet to fetch the fleet's retirements", After: time.Second})
		return
	}
	next := list.write(w, "retired", func(start fernmoor.ID, limit int) ([]fernmoor.Dark, *fernmoor.ID) {
		chunk := h.Directory.RetiredPage(start, limit, list.ranges...)
		return chunk.Retired, chunk.Next
	})
	endObject(w, struct {
		Unfetched bool         `json:"unfetched,omitempty"`
		Next      *fernmoor.ID `json:"next,omitempty"`
	}{first.Unfetched, next})
}
