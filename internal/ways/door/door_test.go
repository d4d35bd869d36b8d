package door

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"
)

var quiet = slog.New(slog.DiscardHandler)

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// house is a Server, and the gateway and handler behind it.
type house struct {
	*Server

	address string
	busy    atomic.Bool
	handled atomic.Int64
	// A request for /ask/wait reports its context on waiting, and is answered when that ends or release is closed.
	waiting chan context.Context
	release chan struct{}
}

func (h *house) Attend()    {}
func (h *house) Busy() bool { return h.busy.Load() }

func (h *house) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	h.handled.Add(1)
	switch r.URL.Path {
	case "/ask/wait":
		h.waiting <- r.Context()
		select {
		case <-h.release:
		case <-r.Context().Done():
		}
	case "/hold":
		h.waiting <- r.Context()
		<-h.release
	case "/ask/huge":
		if !Reserve(r.Context(), 1<<30) {
			w.WriteHeader(http.StatusServiceUnavailable)
		}
	}
	body, _ := io.ReadAll(r.Body)
	fmt.Fprintf(w, "%s%s", r.URL.Path, body)
}

func openHouse(t testing.TB) *house {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	h := &house{address: listener.Addr().String(), waiting: make(chan context.Context, MaxConnections), release: make(chan struct{})}
	h.Server = Serve(listener, Config{
		Handler: h, Gateway: h, Log: quiet,
		Explain: func(int, string) []byte { return []byte("door") },
		Classify: func(head []byte) Class {
			if bytes.HasPrefix(head, []byte("GET /ask")) {
				return Question
			}
			return Local
		},
	})
	t.Cleanup(func() {
		must(t, h.Close())
		for class := range h.accounts {
			if held := classBytes[class] - h.accounts[class].free.Load(); held != 0 {
				t.Errorf("class %d still holds %d bytes", class, held)
			}
		}
	})
	return h
}

type visitor struct {
	net.Conn

	t      testing.TB
	reader *bufio.Reader
}

func (h *house) visit(t testing.TB, text string) visitor {
	conn, err := net.Dial("tcp", h.address)
	must(t, err)
	t.Cleanup(func() { _ = conn.Close() })
	must(t, conn.SetDeadline(time.Now().Add(time.Minute)))
	v := visitor{conn, t, bufio.NewReader(conn)}
	v.say(text)
	return v
}

func (v visitor) say(text string) {
	_, err := io.WriteString(v, text)
	must(v.t, err)
}

// hear returns the next answer's code and body, or "closed".
func (v visitor) hear() string {
	response, err := http.ReadResponse(v.reader, nil)
	if err != nil {
		return "closed"
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	must(v.t, err)
	return fmt.Sprintf("%d %s", response.StatusCode, body)
}

func (v visitor) expect(wants ...string) {
	v.t.Helper()
	for _, want := range wants {
		if got := v.hear(); !strings.HasPrefix(got, want) {
			v.t.Fatalf("got %q, want %q", got, want)
		}
	}
}

func get(path string, headers ...string) string {
	return "GET " + path + " HTTP/1.1\r\n" + strings.Join(append(headers, "Host: h\r\n\r\n"), "\r\n")
}

func TestFormsOfRequest(t *testing.T) {
	h, hidden := openHouse(t), get("/hidden")
	for name, c := range map[string]struct {
		text  string
		wants []string
	}{
		"two":                    {get("/a") + "\r\n" + get("/b", "Connection: Keep-Alive"), []string{"200 /a", "200 /b"}},
		"bare line feeds":        {"GET /a HTTP/1.1\nHost: h\n\n" + get("/b"), []string{"200 /a", "200 /b"}},
		"a long head":            {get("/a", "Cookie: "+strings.Repeat("c", 30000)) + get("/b"), []string{"200 /a", "200 /b"}},
		"close":                  {get("/a", "Connection: close") + hidden, []string{"200 /a", "closed"}},
		"an empty body":          {get("/a", "Content-Length: 0") + get("/b"), []string{"200 /a", "200 /b"}},
		"other options":          {get("/a", "Connection: Upgrade, HTTP2-Settings", "Upgrade: h2c") + get("/ask", "Connection: keep-alive, TE") + get("/b"), []string{"200 /a", "200 /ask", "200 /b"}},
		"close among others":     {get("/a", "Connection: TE, Close") + hidden, []string{"200 /a", "closed"}},
		"close on a folded line": {get("/a", "Connection: TE,", " close") + hidden, []string{"200 /a", "closed"}},
		"two lengths":            {get("/a", "Content-Length: 0", fmt.Sprint("Content-Length: ", len(hidden))) + hidden, []string{"400", "closed"}},
		"HTTP/1.0":               {"GET /a HTTP/1.0\r\n\r\n", []string{"200 /a", "closed"}},
		"a body":                 {get("/a", fmt.Sprint("content-LENGTH: ", len(hidden))) + hidden, []string{"200 /aGET /hidden", "closed"}},
		"chunks":                 {get("/a") + "PUT" + get("/b", "Transfer-Encoding: chunked")[3:] + "1\r\n!\r\n0\r\n\r\n", []string{"200 /a", "200 /b!", "closed"}},
		"a bad header":           {get("/a", "no colon") + hidden, []string{"400", "closed"}},
		"too long a head":        {get("/a", "Cookie: "+strings.Repeat("c", MaxHeadBytes)), []string{"431 door", "closed"}},
		"TLS":                    {"\x16\x03\x01\x02\x00", []string{"400 door", "closed"}},
		"a huge answer":          {get("/ask/huge") + get("/ask"), []string{"503", "200 /ask"}},
	} {
		t.Run(name, func(t *testing.T) { h.visit(t, c.text).expect(c.wants...) })
	}
}

func TestTheDoorsOwnErrorsAreDated(t *testing.T) {
	h := openHouse(t)
	for _, text := range []string{get("/a", "Cookie: "+strings.Repeat("c", MaxHeadBytes)), "\x16\x03\x01"} {
		response, err := http.ReadResponse(h.visit(t, text).reader, nil)
		must(t, err)
		must(t, response.Body.Close())
		if _, err := http.ParseTime(response.Header.Get("Date")); err != nil {
			t.Errorf("%s: %v", response.Status, err)
		}
	}
}

func TestPipelinedRequestsRunTogetherAndAreAnsweredInOrder(t *testing.T) {
	h := openHouse(t)
	v := h.visit(t, get("/ask/wait")+get("/ask/quick")+get("/ask/wait"))
	<-h.waiting
	<-h.waiting
	h.busy.Store(true)
	v.say(strings.Repeat(get("/ask/late"), 200) + get("/status"))
	for h.handled.Load() < 4 {
		time.Sleep(time.Millisecond)
	}
	close(h.release)
	v.expect("200 /ask/wait", "200 /ask/quick", "200 /ask/wait")
	for range 200 {
		v.expect("503 door")
	}
	v.expect("200 /status")
	if handled, refused := h.handled.Load(), h.refused.Load(); handled != 4 || refused != 200 {
		t.Errorf("%d were handled and %d refused", handled, refused)
	}
}

func TestQuestionsPastTheirMemoryAreRefusedWhileOthersWait(t *testing.T) {
	h := openHouse(t)
	holders := make([]visitor, int(classBytes[Question])/scanHead([]byte(get("/ask/wait"))).costBytes())
	for i := range holders {
		holders[i] = h.visit(t, get("/ask/wait"))
		<-h.waiting
	}
	other := h.visit(t, get("/ask/wait")+get("/status"))
	other.expect("503 door", "200 /status")
	close(h.release)
	for _, holder := range holders {
		holder.expect("200")
	}
	other.say(get("/ask"))
	other.expect("200 /ask")
}

func TestARequestEndsWithItsClient(t *testing.T) {
	h := openHouse(t)
	v := h.visit(t, get("/ask/wait"))
	ctx := <-h.waiting
	must(t, v.Close())
	<-ctx.Done()
}

// pipeListener fails while it has errors left.
type pipeListener struct {
	net.Listener

	conns         chan net.Conn
	errors, tries atomic.Int64
	closing       sync.Once
}

func (l *pipeListener) Accept() (net.Conn, error) {
	if l.tries.Add(1); l.errors.Add(-1) >= 0 {
		return nil, syscall.EMFILE
	}
	return lender{exchanges: l.conns}.Accept()
}

func (l *pipeListener) Close() error {
	l.closing.Do(func() { close(l.conns) })
	return nil
}

func (l *pipeListener) dial() net.Conn {
	near, far := net.Pipe()
	l.conns <- far
	return near
}

func TestALobbyBacksOffWhileAcceptFails(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		listener, served := &pipeListener{conns: make(chan net.Conn)}, make(chan struct{})
		listener.errors.Store(100)
		lobby := OpenLobby(listener, NewPlaces(1), quiet, func(*Guest) { close(served) })
		time.Sleep(10 * time.Second)
		if tries := listener.tries.Load(); tries > 20 {
			t.Errorf("%d tries in 10 s", tries)
		}
		listener.dial()
		<-served
		must(t, lobby.Close(0))
	})
}

func TestAFullLobbyClosesTheLongestIdleAndNeverTheBusy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		listener, left := &pipeListener{conns: make(chan net.Conn)}, make(chan byte, 4)
		// The clock of the test begins before opening.
		time.Sleep(time.Until(opening) + time.Second)
		lobby := OpenLobby(listener, NewPlaces(3), quiet, func(g *Guest) {
			name := make([]byte, 1)
			_, _ = g.Read(name)
			g.SetIdle(name[0] != 'b')
			_, _ = g.Read(make([]byte, 1))
			left <- name[0]
		})
		for _, name := range "bijk" {
			_, err := io.WriteString(listener.dial(), string(name))
			must(t, err)
			time.Sleep(time.Millisecond)
		}
		if len(left) != 1 || <-left != 'i' {
			t.Error("the wrong guest made room")
		}
		must(t, lobby.Close(time.Second))
	})
}

func FuzzScanHeadAgreesWithNetHTTP(f *testing.F) {
	f.Add(get("/a") + get("/b"))
	f.Add(get("/a", "X: y", " Content-Length: 3"))
	f.Add(get("/a", "Transfer-Encoding : chunked"))
	f.Add(get("/a", "Content-Length: 0", "Connection: TE,", "\tclose"))
	f.Fuzz(func(t *testing.T, text string) {
		h, source := scanHead([]byte(text)), strings.NewReader(text)
		reader := bufio.NewReader(source)
		request, err := http.ReadRequest(reader)
		if !h.simple || err != nil {
			return
		}
		if read := len(text) - source.Len() - reader.Buffered(); read != h.length || request.Body != http.NoBody || request.Close {
			t.Errorf("a simple head of %d bytes was read as %d bytes: %+v", h.length, read, request)
		}
	})
}

func BenchmarkRefusal(b *testing.B) {
	const depth = 100
	h := openHouse(b)
	h.busy.Store(true)
	v, answers := h.visit(b, ""), make([]byte, depth*len(h.refusals)/refusalsPerWrite)
	for b.Loop() {
		v.say(strings.Repeat(get("/ask/0102000000000007?timeout=3s"), depth))
		_, err := io.ReadFull(v, answers)
		must(b, err)
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*depth), "ns/refusal")
}
