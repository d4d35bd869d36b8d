package api

import (
	"bufio"
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/internal/runtime/nodetest"
	"fernmoor.example/fernmoor/internal/ways/access"
	"fernmoor.example/fernmoor/internal/ways/directorytest"
	"fernmoor.example/fernmoor/internal/ways/door"
)

// lane is one connection to an API whose lookups can be started. Each ends after as many milliseconds as its id's last byte, but that of id 0 never does.
type lane struct {
	*directorytest.Fake
	t       *testing.T
	handler http.Handler
	server  *door.Server
	conn    net.Conn
	answers *bufio.Reader

	token             atomic.Value
	callers           atomic.Pointer[access.List]
	started, canceled atomic.Int64
}

func (l *lane) StartLookup(id fernmoor.ID, _ time.Duration, done func(fernmoor.Found, error)) func() {
	if l.started.Add(1); id != 0 {
		time.AfterFunc(time.Duration(uint8(id))*time.Millisecond, func() { done(l.Lookup(context.Background(), id)) })
	}
	return func() { l.canceled.Add(1) }
}

// openLane has made the first lookup, which goes the ordinary way.
func openLane(t *testing.T) *lane {
	l := &lane{Fake: directorytest.NewFake(1, 9), t: t}
	l.token.Store("first")
	l.callers.Store(new(access.List))
	l.handler = Handler(Config{Directory: l, Callers: func() access.List { return *l.callers.Load() }, Token: func() string { return l.token.Load().(string) }})
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	l.must(err)
	l.server = Serve(listener, door.Config{Handler: l.handler, Gateway: door.Unattended{}, Log: slog.New(slog.DiscardHandler)})
	t.Cleanup(func() { _ = l.server.Close() })
	l.conn, err = net.Dial("tcp", listener.Addr().String())
	l.must(err)
	l.answers = bufio.NewReader(l.conn)
	l.send("Authorization: Bearer first", "/v1/gateways/1")
	l.read()
	return l
}

func (l *lane) must(err error) {
	l.t.Helper()
	if err != nil {
		l.t.Fatal(err)
	}
}

func (l *lane) send(header string, targets ...string) {
	var text strings.Builder
	for _, target := range targets {
		fmt.Fprintf(&text, "GET %s HTTP/1.1\r\nHost: localhost\r\n%s\r\n\r\n", target, header)
	}
	_, err := io.WriteString(l.conn, text.String())
	l.must(err)
}

func (l *lane) read() (code int, body string) {
	response, err := http.ReadResponse(l.answers, nil)
	l.must(err)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	l.must(err)
	return response.StatusCode, string(text)
}

func TestExpressLookupsGetTheOrdinaryAnswersInOrder(t *testing.T) {
	l := openLane(t)
	var targets []string
	for range 10 {
		for _, rest := range []string{
			"/0101000000000009", "/0101000000000001?timeout=2s", "/0101", "/0x101000000000002",
			"/north", "/1?timeout=2", "/1?timeout=2s&x=1", "/0101000000000001?trace=1", "/%31", "?prefix=0/0&stream=true",
		} {
			targets = append(targets, "/v1/gateways"+rest)
		}
	}
	l.send("Authorization: Bearer first", targets...)
	for _, target := range targets {
		want := call(l.handler, "GET "+target, "", "Authorization", "Bearer first")
		if code, body := l.read(); code != want.Code || body != want.Body.String() {
			t.Fatalf("%s: got %d %s, want %d %s", target, code, body, want.Code, want.Body)
		}
	}
	if l.started.Load() != 40 {
		t.Errorf("%d went express", l.started.Load())
	}
}

func TestExpressLookupsAreGuardedLikeAnyOther(t *testing.T) {
	l := openLane(t)
	for header, want := range map[string]int{
		"Authorization: Bearer wrong": http.StatusUnauthorized, "Authorization: Bearer first\r\nSec-Fetch-Site: cross-site": http.StatusForbidden,
	} {
		if l.send(header, "/v1/gateways/1"); first(l.read()) != want {
			t.Errorf("%s is not refused", header)
		}
	}
	l.token.Store("second")
	if l.send("Authorization: Bearer first", "/v1/gateways/1"); first(l.read()) != http.StatusUnauthorized || l.started.Load() > 0 {
		t.Error("a token that has been replaced is not refused")
	}
}

func TestExpressLookupsKeepToACallersRights(t *testing.T) {
	l, hash := openLane(t), sha256.Sum256([]byte("named"))
	for _, step := range []struct {
		callers access.List
		want    int
	}{
		{access.List{hash: {Within: &fernmoor.Range{To: 9}}}, http.StatusNotFound},
		{access.List{hash: {Within: &fernmoor.Range{To: 9}}}, http.StatusNotFound},
		{access.List{hash: {Within: &fernmoor.Range{To: 4}}}, http.StatusForbidden},
		{access.List{hash: {Expires: time.Now()}}, http.StatusUnauthorized},
		{nil, http.StatusUnauthorized},
	} {
		l.callers.Store(&step.callers)
		if l.send("Authorization: Bearer named", "/v1/gateways/5"); first(l.read()) != step.want {
			t.Errorf("%+v is not answered so", step)
		}
	}
	if l.started.Load() != 1 {
		t.Errorf("%d went express", l.started.Load())
	}
}

func first(code int, _ string) int { return code }

func TestAClientThatLeavesHasItsExpressLookupsCanceled(t *testing.T) {
	l := openLane(t)
	l.send("Authorization: Bearer first", "/v1/gateways/0", "/v1/gateways/1", "/v1/gateways/0")
	nodetest.Eventually(t, "all have begun", func() bool { return l.started.Load() == 3 })
	l.must(l.conn.Close())
	nodetest.Eventually(t, "nothing is left", func() bool { return l.canceled.Load() >= 2 && l.server.Held() == 0 })
}
