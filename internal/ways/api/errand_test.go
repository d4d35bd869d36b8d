package api

import (
	"bufio"
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/internal/runtime/nodetest"
	"fernmoor.example/fernmoor/internal/ways/access"
	"fernmoor.example/fernmoor/internal/ways/directorytest"
	"fernmoor.example/fernmoor/internal/ways/door"
)

// starting is a directory whose lookups can be started. Each ends after as many milliseconds as its id's last digit, but that of id 0 never does.
type starting struct {
	*directorytest.Fake

	token             atomic.Value
	callers           atomic.Pointer[access.List]
	started, canceled atomic.Int64
	// Unless it is zero, one request in busyOneIn finds the gateway busy.
	busyOneIn int64
	asked     atomic.Int64
}

func newStarting() *starting {
	s := &starting{Fake: directorytest.NewFake(1, 9)}
	s.token.Store("first")
	s.callers.Store(&access.List{
		sha256.Sum256([]byte("within")):  {Within: new(fernmoor.Prefix(0x0101<<48, 16))},
		sha256.Sum256([]byte("expired")): {Expires: time.Now()},
	})
	return s
}

func (s *starting) StartLookup(id fernmoor.ID, _ time.Duration, done func(fernmoor.Found, error)) func() {
	if s.started.Add(1); id != 0 {
		time.AfterFunc(time.Duration(id%16)*time.Millisecond, func() { done(s.Lookup(context.Background(), id)) })
	}
	return func() { s.canceled.Add(1) }
}

func (*starting) Attend() {}

func (s *starting) Busy() bool { return s.busyOneIn != 0 && s.asked.Add(1)%s.busyOneIn == 0 }

// patron is one connection to an API. Only a door with a scale above 1 runs errands.
type patron struct {
	t       *testing.T
	server  *door.Server
	close   func() error
	tally   *door.Tally
	conn    *net.TCPConn
	answers *bufio.Reader
}

func (s *starting) serve(t *testing.T, scale int, wrap ...func(http.Handler) http.Handler) *patron {
	p := &patron{t: t, tally: new(door.Tally)}
	handler := Handler(Config{
		Directory: s, Tally: p.tally, Callers: func() access.List { return *s.callers.Load() }, Token: func() string { return s.token.Load().(string) },
	})
	for _, around := range wrap {
		handler = around(handler)
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	p.must(err)
	p.server = Serve(listener, door.Config{Handler: handler, Scale: scale, Gateway: s, Log: slog.New(slog.DiscardHandler)})
	p.close = sync.OnceValue(p.server.Close)
	t.Cleanup(func() { _ = p.close() })
	p.conn, err = net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr))
	p.must(err)
	p.must(p.conn.SetDeadline(time.Now().Add(time.Minute)))
	p.answers = bufio.NewReader(p.conn)
	return p
}

func (p *patron) must(err error) {
	p.t.Helper()
	if err != nil {
		p.t.Fatal(err)
	}
}

func (p *patron) send(headers string, targets ...string) {
	var text strings.Builder
	for _, target := range targets {
		fmt.Fprintf(&text, "GET %s HTTP/1.1\r\n%s\r\n\r\n", target, headers)
	}
	_, err := io.WriteString(p.conn, text.String())
	p.must(err)
}

// read returns all of an answer but its date.
func (p *patron) read() string {
	response, err := http.ReadResponse(p.answers, nil)
	p.must(err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	p.must(err)
	text := response.Status
	for _, name := range slices.Sorted(maps.Keys(response.Header)) {
		if text += "\n" + name; name != "Date" {
			text += fmt.Sprint(response.Header[name])
		}
	}
	return text + "\n" + string(body)
}

const withFirstToken = "Host: localhost\r\nAuthorization: Bearer first"

func TestErrandsChangeNoAnswerAndKeepTheOrder(t *testing.T) {
	headers := []string{
		withFirstToken, withFirstToken + "\r\nX-Request-Id: 7", withFirstToken + "\r\nSec-Fetch-Site: cross-site", withFirstToken + "\r\nOrigin: http://other",
		"host:localhost\r\nauthorization:  bearer first", "Host: localhost", "Host: rebound.example", "Host: localhost\r\nAuthorization: Bearer wrong",
		"Host: localhost\r\nAuthorization: Bearer within", "Host: localhost\r\nAuthorization: Bearer expired",
	}
	targets := []string{"http://localhost/v1/gateways/1", "/v1/parse?text=1", "/v1/%67ateways/1"}
	for _, rest := range []string{
		"/0101000000000009", "/0101000000000001?timeout=2s", "/0101", "/0x101000000000002", "/01:01:00:00:00:00:00:03", "/0201000000000001", "/1?max_age=1s",
		"/north", "/1?timeout=2", "/1?timeout=2s&x=1", "/1?timeout=1s&timeout=1s", "/0101000000000001?trace=1", "/%31", "/1?", "/1/", "/", "?prefix=0101000000000000/16",
	} {
		targets = append(targets, "/v1/gateways"+rest)
	}
	for _, wrap := range [][]func(http.Handler) http.Handler{nil, {WithoutToken}} {
		directory, random := newStarting(), rand.New(rand.NewPCG(1, 2))
		ordinary, quick := directory.serve(t, 1, wrap...), directory.serve(t, 2, wrap...)
		for turn := range 3 * len(headers) {
			random.Shuffle(len(targets), func(i, j int) { targets[i], targets[j] = targets[j], targets[i] })
			sent := headers[turn%len(headers)]
			ordinary.send(sent, targets...)
			quick.send(sent, targets...)
			for _, target := range targets {
				if got, want := quick.read(), ordinary.read(); got != want {
					t.Fatalf("%s with %q got\n%s\nin place of\n%s", target, sent, got, want)
				}
			}
		}
		if directory.started.Load() == 0 {
			t.Error("none was an errand")
		}
		if got, want := quick.tally, ordinary.tally; got.Found.Load() != want.Found.Load() || got.NotFound.Load() != want.NotFound.Load() {
			t.Errorf("the counts are %+v in place of %+v", got, want)
		}
	}
}

func TestAnErrandNeedsATokenThatIsGoodNow(t *testing.T) {
	directory := newStarting()
	p := directory.serve(t, 2)
	for _, step := range []struct{ token, want string }{{"first", "404"}, {"first", "404"}, {"second", "401"}} {
		directory.token.Store(step.token)
		p.send(withFirstToken, "/v1/gateways/1")
		if got := p.read(); !strings.HasPrefix(got, step.want) {
			t.Errorf("while the token is %s, the answer is %s", step.token, got)
		}
	}
	if started := directory.started.Load(); started != 2 {
		t.Errorf("%d were errands", started)
	}
}

func TestErrandsEndWithTheirClientOrServer(t *testing.T) {
	for name, end := range map[string]func(*patron) error{
		"the client shuts its side": func(p *patron) error { return p.conn.CloseWrite() },
		"the server closes":         func(p *patron) error { return p.close() },
	} {
		t.Run(name, func(t *testing.T) {
			directory := newStarting()
			p := directory.serve(t, 2)
			p.send(withFirstToken, "/v1/gateways/0", "/v1/gateways/0")
			nodetest.Eventually(t, "both have begun", func() bool { return directory.started.Load() == 2 })
			p.must(end(p))
			for range 2 {
				if got := p.read(); !strings.Contains(got, errCanceled.Reason) {
					t.Errorf("the answer is %s", got)
				}
			}
			nodetest.Eventually(t, "nothing is left", func() bool { return directory.canceled.Load() >= 2 && p.server.Held() == 0 })
			if retries := p.tally.Retry.Load(); retries != 0 {
				t.Errorf("%d retries were counted", retries)
			}
		})
	}
}

func TestRefusalsKeepTheirPlacesAmongErrands(t *testing.T) {
	const requests = 2000
	directory := newStarting()
	directory.busyOneIn = 7
	p := directory.serve(t, 2)
	var targets []string
	for i := range requests {
		targets = append(targets, lookupPath+directory.Members[i%len(directory.Members)].ID.String())
	}
	go p.send(withFirstToken, targets...)
	found := 0
	for i, target := range targets {
		switch got := p.read(); {
		case strings.Contains(got, strings.TrimPrefix(target, lookupPath)):
			found++
		case !strings.HasPrefix(got, "503"):
			t.Fatalf("request %d, for %s, got %s", i, target, got)
		}
	}
	if found == 0 || found > requests*6/7+1 {
		t.Errorf("%d were found", found)
	}
}
