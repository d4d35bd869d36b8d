package instance

import (
	"context"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/internal/lab/judge/record"
	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	agentapi "fernmoor.example/fernmoor/internal/ways/api"
	"fernmoor.example/fernmoor/internal/ways/door"
)

// choosy finds each id that is a multiple of 10, and says retry to the rest.
type choosy struct {
	agentapi.Directory

	lookups atomic.Int64
}

func (c *choosy) Lookup(_ context.Context, id fernmoor.ID) (fernmoor.Found, error) {
	if c.lookups.Add(1); id%10 != 0 {
		return fernmoor.Found{}, &fernmoor.RetryError{Reason: "not that one"}
	}
	return fernmoor.Found{Gateway: fernmoor.Record{Peer: fernmoor.Peer{ID: id}}}, nil
}

func TestEachPipelinedAttemptReachesTheAgentAndGetsItsOwnAnswer(t *testing.T) {
	const attempts = 300
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	directory := &choosy{}
	server := agentapi.Serve(listener, door.Config{
		Handler: agentapi.Handler(agentapi.Config{Directory: directory}), Gateway: door.Unattended{}, Log: slog.New(slog.DiscardHandler),
	})
	defer func() { _ = server.Close() }()
	a := &asker{address: listener.Addr().(*net.TCPAddr).AddrPort()}
	defer a.closeIdle()

	var answers sync.WaitGroup
	answers.Add(attempts)
	for id := range skipplus.ID(attempts) {
		ask := record.Ask{Range: skipplus.Range{From: id, To: id}, Timeout: time.Minute - time.Duration(id%7)*time.Second}
		a.Ask(Attempt{Ask: ask, Due: time.Now().Add(ask.Timeout), Done: func(answer search.Answer, err error) {
			defer answers.Done()
			if found := answer.Outcome == search.Found && answer.Gateway.ID == id; err != nil || found != (id%10 == 0) {
				t.Errorf("%s: got %+v, %v", id, answer, err)
			}
		}})
	}
	if answers.Wait(); directory.lookups.Load() != attempts {
		t.Errorf("the agent saw %d attempts", directory.lookups.Load())
	}
}
