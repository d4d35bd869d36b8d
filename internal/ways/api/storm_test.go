package api

import (
	"bufio"
	"context"
	"io"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/internal/runtime/nodetest"
	"fernmoor.example/fernmoor/internal/ways/directorytest"
	"fernmoor.example/fernmoor/internal/ways/door"
)

// stormy answers at once, but for id 0 and its feeder, whose verdict comes when the test says.
type stormy struct {
	*directorytest.Fake

	verdict context.Context
	asked   atomic.Int64
}

func (s *stormy) StartLookup(id fernmoor.ID, _ time.Duration, done func(fernmoor.Found, error)) func() {
	defer s.asked.Add(1)
	if id == 0 {
		context.AfterFunc(s.verdict, func() { done(fernmoor.Found{}, fernmoor.ErrNotFound) })
	} else {
		done(s.Lookup(s.verdict, id))
	}
	return func() {}
}

func (s *stormy) Range(ctx context.Context, r fernmoor.Range, limit int) (fernmoor.Page, error) {
	if s.asked.Add(1); r.From == 0 {
		<-s.verdict.Done()
	}
	return s.Fake.Range(ctx, r, limit)
}

const stormConnections = 100

// openStorm returns a center's API with connections, and a function that sends a request on each.
func openStorm(verdict context.Context, t *testing.T) (server *door.Server, all []net.Conn, send func(target string)) {
	const head = " HTTP/1.1\r\nHost: localhost\r\n\r\n"
	s, tally := &stormy{Fake: directorytest.NewFake(1, 30), verdict: verdict}, new(door.Tally)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	p := &patron{t: t}
	p.must(err)
	config := door.Config{Handler: Handler(Config{Directory: s}), Scale: centerScale, Gateway: door.Unattended{}, Tally: tally, Log: slog.New(slog.DiscardHandler)}
	server = Serve(listener, config)
	t.Cleanup(func() { _ = server.Close() })
	sent := int64(0)
	// Each waits until the last has been taken, and is short enough for one read. So no stall of this machine makes a backlog.
	send = func(target string) {
		for _, conn := range all {
			_, err := io.WriteString(conn, "GET "+target+head)
			p.must(err)
		}
		sent += stormConnections
		for deadline := time.Now().Add(time.Minute); s.asked.Load() < sent; time.Sleep(100 * time.Microsecond) {
			if tally.Refused.Load() > 0 || time.Now().After(deadline) {
				t.Fatalf("only %d were taken, and %d refused", s.asked.Load(), tally.Refused.Load())
			}
		}
	}
	for range stormConnections {
		conn, err := net.Dial("tcp", listener.Addr().String())
		p.must(err)
		t.Cleanup(func() { _ = conn.Close() })
		all = append(all, conn)
	}
	return server, all, send
}

func TestACenterHasRoomForAQuarterOfItsLoadToWaitThreeSecondsForVerdicts(t *testing.T) {
	const rounds, lookups = 15, 9 // 15,000 requests, of which a tenth are for a large feeder
	verdict, decide := context.WithCancel(t.Context())
	defer decide()
	_, _, send := openStorm(verdict, t)
	for range rounds {
		send("/v1/gateways?limit=64&prefix=0/16&timeout=1m")
		for range lookups {
			send("/v1/gateways/0?timeout=1m")
		}
	}
}

func TestACenterKeepsThreeSecondsOfItsLoadBehindDeadIDs(t *testing.T) {
	const rounds, lookups = 60, 9 // 60,000 requests, of which a tenth are for a feeder
	verdict, decide := context.WithCancel(t.Context())
	defer decide()
	server, all, send := openStorm(verdict, t)
	send("/v1/gateways/0?timeout=1m")
	for range rounds {
		send("/v1/gateways?limit=32&prefix=0101000000000000/16&timeout=1m")
		for range lookups {
			send("/v1/gateways/0101000000000001?timeout=1m")
		}
	}
	decide()
	var reading sync.WaitGroup
	read := func(conn net.Conn) {
		answers := bufio.NewReader(conn)
		for i := range 1 + rounds*(1+lookups) {
			response, err := http.ReadResponse(answers, nil)
			if err != nil || response.Body.Close() != nil {
				t.Errorf("answer %d is broken: %v", i, err)
				return
			}
			if isFeeder := i%(1+lookups) == 1; (response.StatusCode == http.StatusOK) != (i > 0) || isFeeder != (response.ContentLength > 1000) {
				t.Errorf("answer %d is %s, of %d bytes", i, response.Status, response.ContentLength)
				return
			}
		}
	}
	for _, conn := range all {
		reading.Go(func() { read(conn) })
	}
	reading.Wait()
	nodetest.Eventually(t, "the memory is given back", func() bool { return server.Held() < 2<<20 })
}
