package forward_test

import (
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"

	"fernmoor.example/fernmoor/internal/runtime/nodetest"
)

// The first connection stays open, and leads to a standby. Any later one reaches the server that the name has moved to.
func TestAWebhookThatRefusesIsTriedOnANewConnection(t *testing.T) {
	var first sync.Once
	var standby string
	var delivered atomic.Bool
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		first.Do(func() { standby = r.RemoteAddr })
		if r.RemoteAddr == standby {
			w.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		delivered.Store(true)
	}))
	defer server.Close()
	defer start(t, configFor(t, &agent{}, server.URL))()
	nodetest.Eventually(t, "a message is delivered", delivered.Load)
}
