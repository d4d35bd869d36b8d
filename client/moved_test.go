package client_test

import (
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"

	"fernmoor.example/fernmoor/client"
	"fernmoor.example/fernmoor/directory"
)

// Only a new connection looks the agent's name up again.
func TestAHistoryThatIsRefusedIsAskedForOnANewConnection(t *testing.T) {
	var connections sync.Map
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if _, used := connections.LoadOrStore(r.RemoteAddr, true); used {
			t.Error("a connection is used again")
		}
		w.WriteHeader(http.StatusServiceUnavailable)
	}))
	defer server.Close()
	agent, err := client.New(client.Config{Address: server.URL})
	if err != nil {
		t.Fatal(err)
	}
	defer agent.Close()
	for range 3 {
		for _, err = range agent.History(t.Context(), directory.HistoryRequest{Follow: true}) {
			if err == nil {
				t.Error("a refusal has passed for an event")
			}
		}
	}
}
