package api_test

import (
	"io"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"testing"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/internal/ways/api"
	"fernmoor.example/fernmoor/internal/ways/directorytest"
	"fernmoor.example/fernmoor/internal/ways/door"
)

func TestAnEventSourceThatIsRefusedCanReconnect(t *testing.T) {
	for _, byTheDoor := range []bool{false, true} {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		fleet := directorytest.NewFake(1, 2)
		fleet.Full, fleet.Changes = !byTheDoor, make(chan fernmoor.Event)
		server := api.Serve(listener, door.Config{
			Handler: api.Handler(api.Config{Directory: fleet}), Gateway: door.Unattended{}, Log: slog.New(slog.DiscardHandler),
		})
		t.Cleanup(func() { _ = server.Close() })
		watch := func(cacheControl string, closing bool) *http.Response {
			request, _ := http.NewRequestWithContext(t.Context(), http.MethodGet, "http://"+listener.Addr().String()+"/v1/watch?prefix=0/0", nil)
			request.Header, request.Close = http.Header{"Accept": {"text/event-stream"}, "Cache-Control": {cacheControl}}, closing
			response, err := http.DefaultClient.Do(request)
			if err != nil {
				t.Fatal(err)
			}
			t.Cleanup(func() { _ = response.Body.Close() })
			return response
		}
		for open := 0; watch("no-store", true).StatusCode != http.StatusServiceUnavailable; open++ { //nolint:bodyclose // The cleanup does.
			if open > fernmoor.MaxWatches {
				t.Fatal("no other client gets 503")
			}
		}
		for _, closing := range []bool{false, true} {
			response := watch("no-cache", closing) //nolint:bodyclose // The cleanup does.
			if response.StatusCode != http.StatusOK || response.Header.Get("Content-Type") != "text/event-stream" {
				t.Fatalf("by the door %t: got %s, %v", byTheDoor, response.Status, response.Header)
			}
			if body, err := io.ReadAll(response.Body); err != nil || !strings.HasPrefix(string(body), `data: {"event":"error"`) {
				t.Errorf("by the door %t: got %s, %v", byTheDoor, body, err)
			}
		}
	}
}
