package client

import (
	"context"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/internal/ways/api"
	"fernmoor.example/fernmoor/internal/ways/directorytest"
	"fernmoor.example/fernmoor/internal/ways/door"
)

// narrow sends so many bytes a second.
type narrow struct {
	net.Conn

	bytesPerSecond int
}

func (c narrow) Write(data []byte) (sent int, err error) {
	for piece := range slices.Chunk(data, 1000) {
		time.Sleep(time.Duration(len(piece)) * time.Second / time.Duration(c.bytesPerSecond))
		count, err := c.Conn.Write(piece)
		if sent += count; err != nil {
			return sent, err
		}
	}
	return sent, nil
}

func TestALargeBatchCrossesANarrowLink(t *testing.T) {
	ids := make([]fernmoor.ID, 20_000)
	for i := range ids {
		ids[i] = directorytest.FeederID(1, i)
	}
	for bytesPerSecond, refusal := range map[int]string{125_000: "", 7000: "", 500: "under 4000 bytes a second"} {
		synctest.Test(t, func(t *testing.T) {
			listener := &site{conns: make(chan net.Conn)}
			handler := api.Handler(api.Config{Directory: directorytest.NewFake(1, 2)})
			server := api.Serve(listener, door.Config{Handler: handler, Gateway: door.Unattended{}, Log: slog.New(slog.DiscardHandler)})
			defer settle()
			defer server.Close()
			client := newClient(t, Config{Timeout: time.Second}, nil)
			client.http.Transport.(*http.Transport).DialContext = func(context.Context, string, string) (net.Conn, error) {
				conn, err := listener.dial()
				return narrow{conn, bytesPerSecond}, err
			}
			answered, failure := 0, ""
			for _, err := range client.Lookups(t.Context(), fernmoor.Batch{IDs: ids}) {
				if answered++; err != nil {
					failure = err.Error()
				}
			}
			if !strings.Contains(failure, refusal) || refusal == "" && answered != len(ids) {
				t.Errorf("at %d bytes a second, %d were answered: %s", bytesPerSecond, answered, failure)
			}
		})
	}
}
