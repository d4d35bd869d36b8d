package api

import (
	"fmt"
	"net/http"
	"regexp"
	"strings"
	"testing"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/internal/ways/directorytest"
)

func TestHistoryStreams(t *testing.T) {
	fleet := directorytest.NewFake(1, 3)
	fleet.Stored = []fernmoor.StoredEvent{{Cursor: "1", Kind: "gap"}, {Cursor: "2", Kind: "down"}, {Cursor: "3", Kind: "up"}}
	h := Handler(Config{Directory: fleet})
	brief := regexp.MustCompile(`\{"cursor":"(\d)","event":"(\w+)".*`)
	for _, c := range []struct{ query, accept, lastID, want string }{
		{"", "", "", "1gap|2down|3up|"},
		{"?prefix=0/0&after=1", "", "", "2down|3up|"},
		{"?after=3", "", "", ""},
		{"?after=2&heartbeats=true", "", "", "3up|3synced|"},
		{"?after=2&follow=true", "", "", "3up|3error|"},
		{"?after=1", eventStream, "2", "id: 3|data: 3up||id: 3||"},
	} {
		w := call(h, "GET /v1/events"+c.query, "", "Accept", c.accept, "Last-Event-ID", c.lastID)
		if got := strings.ReplaceAll(brief.ReplaceAllString(w.Body.String(), "$1$2"), "\n", "|"); w.Code != http.StatusOK || got != c.want {
			t.Errorf("%+v: got %d %q", c, w.Code, got)
		}
	}
	wantRefusal(t, call(h, "GET /v1/events?after=9", ""), http.StatusGone, "cursor")
	wantRefusal(t, call(h, "GET /v1/events", "", "Accept", eventStream, "Cache-Control", "no-cache", "Last-Event-ID", "9"), http.StatusGone, "cursor")
	for query, reason := range map[string]string{"after=1&after=2": "more than once", "follow=yes": "true or false", "since=1": "unknown", "from=1": "range"} {
		wantRefusal(t, call(h, "GET /v1/events?"+query, ""), http.StatusBadRequest, reason)
	}
}

func TestTheFleetsValuesAreBoundedAndAddUp(t *testing.T) {
	counts, want := map[string]int{otherValue: 5000}, uint64(5000)
	for i := range 1000 {
		counts[fmt.Sprint(i)], want = i, want+uint64(i)
	}
	written, sum := map[string]bool{}, uint64(0)
	writeCommonest(counts, func(value string, count uint64) {
		if written[value] {
			t.Errorf("%s is written twice", value)
		}
		written[value], sum = true, sum+count
	})
	if len(written) > maxValues+1 || sum != want || !written["999"] {
		t.Errorf("%v add up to %d, want %d", written, sum, want)
	}
}
