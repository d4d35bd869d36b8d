package cli

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/internal/ways/api"
	"fernmoor.example/fernmoor/internal/ways/directorytest"
)

func TestOutageDoesNotSettleDisputesBeyondItsTimeout(t *testing.T) {
	t.Parallel()
	const disputed, each = 600, 100 * time.Millisecond
	args := []string{"outage", "0/0", "--timeout", "3s"}
	for _, dark := range []int{disputed, 0} {
		fleet := directorytest.NewFake(1, 3)
		for id := range dark {
			fleet.Silent = append(fleet.Silent, fernmoor.Peer{ID: fernmoor.ID(id + 1)})
		}
		handler := api.Handler(api.Config{Directory: fleet})
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path == "/v1/lookups" {
				w = trickle{r.Context(), w, each}
			}
			handler.ServeHTTP(w, r)
		}))
		defer server.Close()
		args = append(args, "--api", server.URL)
	}
	var out, remarks strings.Builder
	if code := run(t.Context(), args, &out, &remarks); code != exitRetry || strings.Count(out.String(), "silent") != disputed {
		t.Errorf("exit %d with %d listed: %s", code, strings.Count(out.String(), "silent"), &remarks)
	}
}

// trickle writes each line after a pause.
type trickle struct {
	ctx context.Context
	http.ResponseWriter
	pause time.Duration
}

func (w trickle) Unwrap() http.ResponseWriter { return w.ResponseWriter }

func (w trickle) Write(line []byte) (int, error) {
	select {
	case <-time.After(w.pause):
	case <-w.ctx.Done():
	}
	return w.ResponseWriter.Write(line)
}
