package door

import (
	"bufio"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"fernmoor.example/fernmoor/internal/base/rawio"
)

func TestAWriteLastsWhileItsReaderKeepsUp(t *testing.T) {
	// A reader's kernel takes so much at once, and then nothing until that has been read.
	const gulpBytes, answerBytes = 256 << 10, 2 << 20
	const readingAGulp = gulpBytes * time.Second / LeastBytesPerSecond
	for name, c := range map[string]struct {
		pause  time.Duration
		hoards bool
		// cutBy is zero if the whole answer must be written.
		cutBy time.Duration
	}{
		"the slowest reader": {pause: readingAGulp},
		"one that stops":     {pause: time.Hour, cutBy: readingAGulp + 2*stallTimeout},
		"one that hoards":    {pause: readingAGulp, hoards: true, cutBy: stallTimeout},
	} {
		synctest.Test(t, func(t *testing.T) {
			near, far := net.Pipe()
			go func() {
				for err := error(nil); err == nil; time.Sleep(c.pause) {
					_, err = io.CopyN(io.Discard, far, gulpBytes)
				}
			}()
			began, p := time.Now(), &patient{Guest: &Guest{Conn: rawio.Wrap(near)}, hoards: func() bool { return c.hoards }}
			written, err := p.Write(make([]byte, answerBytes))
			if whole := written == answerBytes && err == nil; whole != (c.cutBy == 0) || !whole && time.Since(began) > c.cutBy {
				t.Errorf("%s: %d bytes were written in %v: %v", name, written, time.Since(began), err)
			}
			must(t, near.Close())
			time.Sleep(2 * c.pause) // The reader ends.
		})
	}
}

func TestOnlyAPipelineThatHoldsMuchHoards(t *testing.T) {
	h := openHouse(t)
	defer close(h.release)
	callerOf := func(requests int) *caller {
		h.visit(t, strings.Repeat(get("/ask/wait"), requests))
		for range requests - 1 {
			<-h.waiting
		}
		return (<-h.waiting).Value(exchangeKey{}).(*exchange).caller
	}
	single, few := callerOf(1), callerOf(3)
	if few.hoards() {
		t.Error("a short pipeline hoards while memory is plentiful")
	}
	if many := callerOf(300); !many.hoards() || single.hoards() {
		t.Errorf("with memory short, a long pipeline hoards: %t, and a single request: %t", many.hoards(), single.hoards())
	}
}

func TestTimeSpentWritingIsNotCountedAgainstTheNextHead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		listener := &pipeListener{conns: make(chan net.Conn)}
		h := &house{}
		h.busy.Store(true)
		server := Serve(listener, Config{
			Handler: h, Gateway: h, Log: quiet, Classify: func([]byte) Class { return Question },
			// Reading one refusal may take a minute.
			Explain: func(int, string) []byte { return make([]byte, 60*LeastBytesPerSecond) },
		})
		conn, second := listener.dial(), get("/ask")
		v := visitor{conn, t, bufio.NewReader(conn)}
		v.say(get("/ask") + second[:5])
		response, err := http.ReadResponse(v.reader, nil)
		must(t, err)
		for ; err == nil; time.Sleep(time.Second) {
			_, err = io.CopyN(io.Discard, response.Body, 2*LeastBytesPerSecond)
		}
		must(t, response.Body.Close())
		v.say(second[5:])
		v.expect("503")
		must(t, server.Close())
	})
}
