package cli

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/internal/ways/api"
	"fernmoor.example/fernmoor/internal/ways/directorytest"
)

func TestAStreamEndsWithItsVerdict(t *testing.T) {
	fleet := directorytest.NewFake(2, 2)
	fleet.Silence(directorytest.FeederID(1, 2), directorytest.FeederID(2, 2))
	fleet.Repairing = []fernmoor.Range{fernmoor.Prefix(directorytest.FeederID(2, 0), 16)}
	server := httptest.NewServer(api.Handler(api.Config{Directory: fleet}))
	defer server.Close()
	for _, test := range []struct {
		command string
		code    int
		want    string
	}{
		{"0101000000000000/16", exitOK, "up 0101000000000001 10.0.0.1:7470 waiting 0101000000000002 10.0.0.2:7470 down 0101000000000002 10.0.0.2:7470 complete"},
		{"0101000000000000/16 --json", exitOK, `{"state":"down","id":"0101000000000002","address":"10.0.0.2:7470"} {"status":"complete"}`},
		{"0102000000000000/16 --json --timeout 500ms", exitRetry, `{"state":"waiting","id":"0102000000000002","address":"10.0.0.4:7470"} {"status":"retry"`},
	} {
		if code, output := askAgent(t, server.URL, "range --stream "+test.command); code != test.code || !strings.Contains(output, test.want) || strings.Count(output, "10.0.0.3") > 1 {
			t.Errorf("%s: got %d, %s", test.command, code, output)
		}
	}
}

func TestAGivenTimeoutCoversAWholeStream(t *testing.T) {
	const steps, stepTakes = 20, 100 * time.Millisecond
	var taken atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		time.Sleep(stepTakes)
		id := taken.Add(1)
		w.Header().Set("Content-Type", "application/x-ndjson")
		fmt.Fprintf(w, `{"state":"up","gateway":{"id":"%016x","address":"10.0.0.1:7470"}}`+"\n", id)
		if id < steps {
			fmt.Fprintf(w, `{"status":"retry","reason":"slow","next":"%016x"}`+"\n", id+1)
		} else {
			fmt.Fprintln(w, `{"status":"complete"}`)
		}
	}))
	defer server.Close()
	if code, output := askAgent(t, server.URL, "range --stream 0/0 --timeout 500ms"); code != exitRetry || taken.Load() >= steps {
		t.Errorf("after %d steps got %d, %s", taken.Load(), code, output)
	}
}
