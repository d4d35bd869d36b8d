package api_test

import (
	"net/http"
	"net/http/httptest"
	"regexp"
	"strings"
	"testing"

	"fernmoor.example/fernmoor/internal/ways/api"
	"fernmoor.example/fernmoor/internal/ways/directorytest"
)

func TestAWatchIsLinesOrServerSentEventsAndEndsWithItsError(t *testing.T) {
	handler := api.Handler(api.Config{Directory: directorytest.NewFake(2, 1)})
	events := []string{
		`{"event":"up","gateway":{"id":"0102000000000001","address":"10.0.0.2:7470","boot":1}}`,
		`{"event":"synced"}`,
		`{"event":"error","time":"T","reason":"this gateway is stopping"}`,
	}
	for _, test := range []struct {
		query, accept, want string
		code                int
	}{
		{"prefix=0102000000000000/16&from=0&to=1", "*/*", strings.Join(events, "\n") + "\n", 200},
		{"prefix=0102000000000000/16", "text/event-stream", `data: {"event":"reset"}` + "\n\ndata: " + strings.Join(events, "\n\ndata: ") + "\n\n", 200},
		{"prefix=0/0", "text/event-stream;q=0, */*", "}\n{", 200},
		{"prefix=0/0", "text/event-stream;q=0.5, application/x-ndjson", "}\n{", 200},
		{"prefix=0/0", "application/json", "}\n{", 200},
		{"prefix=0/0", "application/x-ndjson;q=0.2, Text/Event-Stream", "\n\ndata: ", 200},
		{"prefix=0/0", "text/*", "\n\ndata: ", 200},
		{"prefix=0/0", "application/x-ndjson;q=0, */*", "\n\ndata: ", 200},
		{"prefix=0/0", "text/event-stream; charset=utf-8", "\n\ndata: ", 200},
		{"from=0102&to=0103", "", `"suggestion":"0102000000000000 0103ffffffffffff"`, 200},
		{"prefix=0102000000000000/16&down_after=15s", "", events[1], 200},
		{"prefix=0/0&down_after=15", "", "with its unit", 400},
		{"prefix=0/0&down_after=-1s", "", "from 0s to 24h", 400},
		{"", "", "the range is missing", 400},
		{"from=1&from=2&to=3", "", "both from=ID and to=ID", 400},
		{"from=2&to=1", "", "swap", 400},
		{"prefix=0/0&limit=1", "", "unknown parameter", 400},
		{strings.Repeat("prefix=0/0&", 257), "", "from 1 to 256 ranges", 400},
	} {
		request, response := httptest.NewRequest(http.MethodGet, "http://localhost/v1/watch?"+test.query, nil), httptest.NewRecorder()
		request.Header.Set("Accept", test.accept)
		handler.ServeHTTP(response, request)
		body := regexp.MustCompile(`\d{4}-\d\d-\d\dT[\d:.]+Z`).ReplaceAllString(response.Body.String(), "T")
		if response.Code != test.code || !strings.Contains(body, test.want) {
			t.Errorf("%.40s: got %d %s", test.query, response.Code, response.Body)
		}
	}
}
