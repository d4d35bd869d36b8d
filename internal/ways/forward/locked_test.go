package forward_test

import (
	"context"
	"errors"
	"io"
	"iter"
	"net/http"
	"net/http/httptest"
	"os"
	"sync/atomic"
	"testing"

	webhooks "github.com/standard-webhooks/standard-webhooks/libraries/go"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/client"
	"fernmoor.example/fernmoor/internal/ways/forward"
	"fernmoor.example/fernmoor/internal/ways/forward/forwardtest"
)

// locked refuses the token so many more times.
type locked struct {
	*agent

	refusals atomic.Int32
}

func (l *locked) History(ctx context.Context, request fernmoor.HistoryRequest) iter.Seq2[fernmoor.StoredEvent, error] {
	if l.refusals.Add(-1) < 0 {
		return l.agent.History(ctx, request)
	}
	return func(yield func(fernmoor.StoredEvent, error) bool) {
		yield(fernmoor.StoredEvent{}, client.ErrUnauthorized)
	}
}

func TestARefusedTokenEndsOnlyAForwarderThatHasNeverWorked(t *testing.T) {
	source, consumer := &locked{agent: new(agent)}, new(forwardtest.Consumer)
	config := configFor(t, source.agent, flakyHook(t, consumer))
	config.Source = source
	source.refusals.Store(1)
	if err := forward.Run(t.Context(), config); !errors.Is(err, client.ErrUnauthorized) {
		t.Fatal(err)
	}
	stop := start(t, config)
	awaitStory(t, consumer, "resetgap0 gap0")
	stop()
	source.refusals.Store(2)
	source.add(fernmoor.EventDown, 1)
	start(t, config)
	awaitStory(t, consumer, "resetgap0 gap0 down1")
}

func TestAForwarderFollowsItsTargetsFiles(t *testing.T) {
	const secret = "bmV3"
	verifier, _ := webhooks.NewWebhook(secret)
	consumer, passwordFile, secretFile := new(forwardtest.Consumer), file(t, "old"), file(t, "b2xk")
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if body, _ := io.ReadAll(r.Body); verifier.Verify(body, r.Header) == nil && r.Header.Get("Authorization") == "Bearer new" {
			consumer.Take(body)
			return
		}
		if err := errors.Join(os.WriteFile(passwordFile, []byte("new"), 0o600), os.WriteFile(secretFile, []byte(secret), 0o600)); err != nil {
			t.Error(err)
		}
		w.WriteHeader(http.StatusUnauthorized)
	}))
	t.Cleanup(server.Close)
	config := configFor(t, new(agent), server.URL)
	config.Target.PasswordFile, config.Target.SecretFile = passwordFile, secretFile
	start(t, config)
	awaitStory(t, consumer, "resetgap0 gap0")
}
