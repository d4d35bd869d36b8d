package door

import (
	"bufio"
	"net"
	"testing"
	"testing/synctest"
	"time"
)

func TestAConnectionThatHasSentNothingYetIsIdle(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		listener, h := &pipeListener{conns: make(chan net.Conn)}, &house{}
		server := Serve(listener, Config{
			Handler: h, Gateway: h, Log: quiet, Classify: func([]byte) Class { return Local }, Explain: func(int, string) []byte { return nil },
		})
		defer server.Close()
		conn := listener.dial()
		v := visitor{conn, t, bufio.NewReader(conn)}
		time.Sleep(idleTimeout - time.Second)
		v.say(get("/a"))
		v.expect("200 /a")
	})
}

func TestWaitingForItsOwnEarlierAnswerIsNoBacklog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		earlier := &exchange{class: Local, done: make(chan struct{})}
		c := &caller{newest: earlier, lateSince: time.Now()}
		time.AfterFunc(2*longestBacklog, func() { close(earlier.done) })
		if c.awaitAllButQuestions(); c.backlog() > 0 {
			t.Errorf("it is %s behind", c.backlog())
		}
	})
}
