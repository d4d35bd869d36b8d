package client

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/internal/ways/api"
	"fernmoor.example/fernmoor/internal/ways/directorytest"
)

// waits shows the race detector that what a test changed before a wait comes before what is read after it.
var waits atomic.Int32

func wait(pause time.Duration) {
	waits.Add(1)
	time.Sleep(pause)
	synctest.Wait()
}

// site is an agent on the fake clock, with the real API in front of a fake directory.
type site struct {
	*directorytest.Fake

	// off refuses connections, and frozen answers nothing.
	off, frozen atomic.Bool
	// busyUntil has all but the status refused, and delay makes the same late.
	busyUntil time.Time
	busyWith  string
	delay     time.Duration
	// barred has the token rejected, and roundTrip makes the status late too.
	barred    bool
	roundTrip time.Duration
	// pagesHang leaves only ranges unanswered.
	pagesHang bool
	// seesNothing has its watches and outage vouch for nothing, and name nobody.
	seesNothing bool

	// before, if set, sees each request first, and reports whether it has answered.
	before func(http.ResponseWriter, *http.Request) bool

	conns   chan net.Conn
	closing sync.Once
	mu      sync.Mutex
	open    []net.Conn
}

func peer(id fernmoor.ID) fernmoor.Peer {
	return fernmoor.Peer{ID: id, Address: netip.MustParseAddrPort(fmt.Sprintf("10.0.0.%d:7470", uint8(id)))}
}

// newSite returns an agent that reaches these ids, which must be in order.
func newSite(t *testing.T, ids ...fernmoor.ID) *site {
	s := &site{Fake: directorytest.NewFake(1, 2), conns: make(chan net.Conn)}
	s.Members, s.Changes = nil, make(chan fernmoor.Event)
	for _, id := range ids {
		s.Members = append(s.Members, peer(id))
	}
	handler := api.Handler(api.Config{Directory: s.Fake})
	server := &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		waits.Load()
		lateBy := func(pause time.Duration) bool {
			defer waits.Load() // The test may have changed things meanwhile.
			return pause == 0 || sleep(t.Context(), pause)
		}
		if !lateBy(s.roundTrip) || s.pagesHang && r.URL.Path == "/v1/gateways" && !lateBy(never) {
			return
		}
		if s.before != nil && s.before(w, r) {
			return
		}
		if s.seesNothing && strings.HasPrefix(r.URL.Path, "/v1/watch") {
			serveNothing(w, r)
			return
		}
		if s.barred {
			respond(401, "", `{"status":"error"}`)(w, r)
			return
		}
		if r.URL.Path != "/v1/status" && time.Now().Before(s.busyUntil) {
			respond(503, "1", `{"status":"retry","reason":"`+cmp.Or(s.busyWith, "busy")+`"}`)(w, r)
		} else if r.URL.Path == "/v1/status" || lateBy(s.delay) {
			handler.ServeHTTP(w, r)
		}
	})}
	go func() { _ = server.Serve(s) }()
	t.Cleanup(func() {
		s.stop()
		s.frozen.Store(false)
		settle()
		_ = server.Close()
	})
	return s
}

func serveNothing(w http.ResponseWriter, r *http.Request) {
	if r.URL.Path == "/v1/watch/outage" {
		respond(200, "", `{"dark":[]}`)(w, r)
		return
	}
	_, _ = fmt.Fprintln(w, `{"event":"stale","reason":"no neighbors"}`)
	for http.NewResponseController(w).Flush() == nil && sleep(r.Context(), fernmoor.HeartbeatEvery) {
		_, _ = fmt.Fprintln(w, `{"event":"heartbeat"}`)
	}
}

func (s *site) Accept() (net.Conn, error) {
	if conn, open := <-s.conns; open {
		return conn, nil
	}
	return nil, net.ErrClosed
}

func (s *site) Close() error   { s.closing.Do(func() { close(s.conns) }); return nil }
func (s *site) Addr() net.Addr { return &net.TCPAddr{} }

func (s *site) dial() (net.Conn, error) {
	if s.off.Load() {
		return nil, syscall.ECONNREFUSED
	}
	near, far := net.Pipe()
	s.mu.Lock()
	s.open = append(s.open, far)
	s.mu.Unlock()
	s.conns <- freezable{far, &s.frozen}
	return near, nil
}

// stop breaks all connections, and refuses more.
func (s *site) stop() {
	s.off.Store(true)
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, conn := range s.open {
		_ = conn.Close()
	}
}

// say has the agent's watch give events, each as a kind and then an id or a reason.
func (s *site) say(events ...string) {
	for _, text := range events {
		kind, rest, _ := strings.Cut(text, " ")
		event := fernmoor.Event{Kind: fernmoor.EventKind(kind), Reason: rest}
		if id, err := fernmoor.ParseID(rest); err == nil {
			event = s.Event(event.Kind, peer(id))
		}
		event.Partitioned = s.Partitioned && (kind == "down" || kind == "synced")
		s.Changes <- event
		synctest.Wait()
	}
}

type freezable struct {
	net.Conn

	frozen *atomic.Bool
}

func (c freezable) Write(data []byte) (int, error) {
	for c.frozen.Load() {
		time.Sleep(100 * time.Millisecond)
	}
	defer waits.Load() // The handler goes on from here.
	return c.Conn.Write(data)
}

func clientOf(t *testing.T, sites ...*site) *Client {
	var addresses []string
	byAddress := map[string]*site{}
	for i, s := range sites {
		addresses = append(addresses, fmt.Sprint("localhost:", i+1))
		byAddress[addresses[i]] = s
	}
	client := newClient(t, Config{Address: addresses[0], Fallbacks: addresses[1:]}, nil)
	client.http.Transport.(*http.Transport).DialContext = func(_ context.Context, _, address string) (net.Conn, error) {
		return byAddress[address].dial()
	}
	return client
}
