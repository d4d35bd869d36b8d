package door

import (
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"
)

// openMirror serves a handler that describes each request, to requests of one class.
func openMirror(t *testing.T, class Class) *house {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	server := Serve(listener, Config{
		Gateway: Unattended{}, Log: quiet, Classify: func([]byte) Class { return class }, Explain: func(int, string) []byte { return nil },
		Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path == "/panic" {
				panic("on purpose")
			}
			w.Header().Set("Content-Type", "text/plain")
			w.Header().Set("Echo", r.URL.Query().Get("echo"))
			w.WriteHeader(http.StatusTeapot)
			fmt.Fprint(w, r.Host, r.URL, r.Header)
			if r.URL.Path == "/long" {
				fmt.Fprint(w, strings.Repeat("long", 1<<20))
			}
		}),
	})
	t.Cleanup(func() { must(t, server.Close()) })
	return &house{address: listener.Addr().String()}
}

func (v visitor) describeAnswer() string {
	response, err := http.ReadResponse(v.reader, nil)
	if err != nil {
		return "closed"
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	dated := response.Header.Get("Date") != ""
	response.Header.Del("Date")
	response.Header.Del("Content-Length") // net/http sends a long answer in chunks.
	return fmt.Sprint(response.Status, dated, response.Header, string(body), err)
}

func TestAClerkAnswersAsNetHTTPDoes(t *testing.T) {
	byClerk, byServer := openMirror(t, Question), openMirror(t, Local)
	for _, text := range []string{
		get("/a?b=c", "Authorization: Bearer d", "x-twice: 1", "X-Twice: 2", " folded"),
		get("/?echo=a%0D%0AInjected:+b"), get("/long"), get("/panic"), get("/%zz"), get("http://elsewhere/a"), get("*"),
		get("/", "Cookie: "+strings.Repeat("c", 20000)), get("/", "Host: twice"), get("/", "Expect: nothing"),
		get("/", "Bad Name: a"), get("/", "Bad: \x01"), get("/", "no colon"), get("/", ": no name"),
		"GET / HTTP/1.1\r\n\r\n", "GET / HTTP/1.1\r\nHost:\r\n\r\n", "GET / HTTP/1.1\r\nHost: a/b\r\n\r\n", "GET / HTTP/1.1\nHost: [::1]:7471\n\n",
	} {
		got, want := byClerk.visit(t, text+get("/next")), byServer.visit(t, text+get("/next"))
		for range 2 {
			if got, want := got.describeAnswer(), want.describeAnswer(); got != want {
				t.Errorf("%.80q\n got %.300q\nwant %.300q", text, got, want)
			}
		}
	}
}

func TestAClientThatTakesNoAnswersIsNotReadEither(t *testing.T) {
	const moreThanKernelsHold = 128 << 20
	v, pipeline := openMirror(t, Question).visit(t, strings.Repeat(get("/long"), 4)), strings.Repeat(get("/", "Pad: "+strings.Repeat("p", 200)), 1000)
	for sent := 0; sent < moreThanKernelsHold; sent += len(pipeline) {
		must(t, v.SetWriteDeadline(time.Now().Add(200*time.Millisecond)))
		if _, err := io.WriteString(v, pipeline); errors.Is(err, os.ErrDeadlineExceeded) {
			return
		}
	}
	t.Error("the door read it all")
}
