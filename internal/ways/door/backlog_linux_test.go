package door

import (
	"net"
	"net/http"
	"strings"
	"testing"
	"time"
)

// dawdler takes long over each piece of work, but is never busy: its protocol is on time.
type dawdler struct{ Unattended }

func (dawdler) Attend() { time.Sleep(2 * time.Millisecond) }

func TestQuestionsThatComeFasterThanTheyAreTakenInAreRefused(t *testing.T) {
	t.Parallel()
	const requests = 1000
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	s := Serve(listener, Config{
		Gateway: dawdler{}, Log: quiet, Handler: http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}),
		Scale:    8, // So none is refused for want of memory.
		Explain:  func(int, string) []byte { return nil },
		Classify: func([]byte) Class { return Question },
	})
	defer s.Close()
	v := (&house{address: listener.Addr().String()}).visit(t, strings.Repeat(get("/ask"), requests))
	v.expect("200")
	for range requests - 2 {
		v.hear()
	}
	v.expect("503")
	v.say(get("/ask"))
	v.expect("200")
}
