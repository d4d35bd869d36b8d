package cli

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"fernmoor.example/fernmoor/internal/ways/api"
	"fernmoor.example/fernmoor/internal/ways/directorytest"
)

func TestAnAuditWhoseAgentStopsMidwayIsUndecided(t *testing.T) {
	handler := api.Handler(api.Config{Directory: directorytest.NewFake(1, 300)})
	agent := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		// It is gone after the feeder's first page.
		if !strings.HasSuffix(r.URL.Query().Get("from"), "000") {
			panic(http.ErrAbortHandler)
		}
		handler.ServeHTTP(w, r)
	}))
	defer agent.Close()
	code, output := askAgent(t, agent.URL, "audit "+saved(t, "0101000000000001\n010100000000012c\n"))
	if code != exitRetry || !strings.Contains(output, "1 found, 0 not found, 1 undecided") {
		t.Errorf("exit %d: %s", code, output)
	}
}
