package cli

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/internal/ways/api"
	"fernmoor.example/fernmoor/internal/ways/directorytest"
)

func TestTheHistoryCrossesALinkThatKeepsBreaking(t *testing.T) {
	const linesAtATime = 2
	fleet := directorytest.NewFake(1, 5)
	fleet.Stored = nil
	for i, peer := range fleet.Members {
		event := fernmoor.StoredEvent{Cursor: fmt.Sprintf("%d-00000001", i+1), Kind: fernmoor.EventDown, Reason: "power"}
		event.Gateway.Peer = peer
		fleet.Stored = append(fleet.Stored, event)
	}
	handler := api.Handler(api.Config{Directory: fleet})
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		whole := httptest.NewRecorder()
		handler.ServeHTTP(whole, r)
		lines := strings.SplitAfter(whole.Body.String(), "\n")
		_, _ = io.WriteString(w, strings.Join(lines[:min(len(lines), linesAtATime)], ""))
	}))
	defer server.Close()
	var out strings.Builder
	if code := run(t.Context(), []string{"outage", "--history", "--api", server.URL}, &out, &out); code != 0 || !strings.Contains(out.String(), "Outages: 5.") {
		t.Errorf("exit %d: %s", code, &out)
	}
}
