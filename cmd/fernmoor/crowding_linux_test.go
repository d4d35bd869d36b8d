package main

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/runtime/nodetest"
)

// sendRaw sends text on a connection of its own, which stays open until the test ends.
func (p *process) sendRaw(t *testing.T, text string) *bufio.Reader {
	conn, err := net.Dial("tcp", p.API)
	must(t, err)
	t.Cleanup(func() { _ = conn.Close() })
	must(t, conn.SetDeadline(time.Now().Add(time.Minute)))
	_, err = io.WriteString(conn, text)
	must(t, err)
	return bufio.NewReader(conn)
}

func TestWatchesOfAnySpellingGetNothingElseRefused(t *testing.T) {
	t.Parallel()
	const head = " HTTP/1.1\r\nHost: localhost\r\n\r\n"
	for name, watch := range map[string]string{
		"plain":          "GET /v1/watch?prefix=0/0" + head,
		"a whole URL":    "GET http://localhost/v1/watch?prefix=0/0" + head,
		"escapes":        "GET /v1/%77atch?prefix=0/0" + head,
		"a long head":    "GET /v1/watch?prefix=0/0 HTTP/1.0\r\nCookie: " + strings.Repeat("c", 9000) + "\r\n\r\n",
		"more behind it": "GET /v1/watch?prefix=0/0" + head + strings.Repeat("GET /readyz"+head, 5),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p := newProcess(t, nodetest.Key(t)).start(t, 1, nil)
			p.findCompany(t)
			watches := 0
			for code := http.StatusOK; code == http.StatusOK; watches++ {
				_, err := fmt.Fscanf(p.sendRaw(t, watch), "HTTP/1.%d %d", new(int), &code)
				must(t, err)
			}
			if watches < 150 {
				t.Errorf("only %d watches were taken", watches)
			}
			for request, body := range map[string]string{
				"GET /readyz": "", "HEAD /readyz": "", "GET /metrics": "", "GET /": "", "GET /v1/gateways/1": "", "GET /v1/watch/outage": "",
				"GET /v1/health?prefix=0/0": "", "POST /v1/lookups": `{"ids":["1"]}` + strings.Repeat(" ", 400_000),
			} {
				r := p.request(t, request, body)
				r.Header.Set("User-Agent", strings.Repeat("as long as a browser's ", 50))
				if code, answer := send(plainClient, r); code != http.StatusOK {
					t.Errorf("beside %d watches, %s gave %d %s", watches, request, code, answer)
				}
			}
		})
	}
}

// throttled reads a tenth of its rate ten times a second, until a time.
type throttled struct {
	io.Reader
	bytesPerSecond int
	until          time.Time
}

func (r throttled) Read(into []byte) (int, error) {
	if time.Now().Before(r.until) {
		time.Sleep(time.Second / 10)
		into = into[:min(len(into), r.bytesPerSecond/10)]
	}
	return r.Reader.Read(into)
}

// The reader's kernel asks for more only after over 10 s, which looks like a stall.
func TestASlowButSteadyReaderIsServed(t *testing.T) {
	t.Parallel()
	const answers = 40
	p := newProcess(t, nodetest.Key(t)).start(t, 1, nil)
	_, want := send(plainClient, p.request(t, "GET /openapi.json", ""))
	sent := p.sendRaw(t, strings.Repeat("GET /openapi.json HTTP/1.1\r\nHost: localhost\r\n\r\n", answers))
	slow := bufio.NewReader(throttled{sent, 5000, time.Now().Add(13 * time.Second)})
	for i := range answers {
		response, err := http.ReadResponse(slow, nil)
		must(t, err)
		got, err := io.ReadAll(response.Body)
		must(t, response.Body.Close())
		if string(got) != want {
			t.Fatalf("answer %d has %d bytes of %d: %v", i, len(got), len(want), err)
		}
	}
}
