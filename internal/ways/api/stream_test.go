package api

import (
	"bufio"
	"context"
	"iter"
	"log/slog"
	"net"
	"net/http"
	"testing"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/internal/runtime/nodetest"
	"fernmoor.example/fernmoor/internal/ways/directorytest"
	"fernmoor.example/fernmoor/internal/ways/door"
)

func TestTheLinesOfAStream(t *testing.T) {
	fleet := directorytest.NewFake(1, 2)
	fleet.Silence(directorytest.FeederID(1, 2))
	fleet.Partitioned = true
	h := Handler(Config{Directory: fleet})
	const want = `{"state":"up","gateway":{"id":"0101000000000001","address":"10.0.0.1:7470"}}
{"state":"waiting","id":"0101000000000002","address":"10.0.0.2:7470","partitioned":true}
{"state":"down","id":"0101000000000002","address":"10.0.0.2:7470","partitioned":true}
{"status":"complete","partitioned":true}
`
	if w := call(h, "GET /v1/gateways?prefix=0/0&stream=true", ""); w.Body.String() != want || w.Header().Get("Content-Type") != jsonLines {
		t.Errorf("got %s", w.Body)
	}
	wantRefusal(t, call(h, "GET /v1/gateways?prefix=0/0&stream=true&limit=5", ""), http.StatusBadRequest, "no pages")
	wantRefusal(t, call(h, "GET /v1/gateways?prefix=0/0&stream=yes", ""), http.StatusBadRequest, "true or false")
}

// unending streams one line, and then waits.
type unending struct{ Directory }

func (unending) Stream(ctx context.Context, _ fernmoor.StreamRequest) iter.Seq2[fernmoor.Line, error] {
	return func(yield func(fernmoor.Line, error) bool) {
		if yield(fernmoor.Line{State: fernmoor.StateWaiting}, nil) {
			<-ctx.Done()
			yield(fernmoor.Line{}, ctx.Err())
		}
	}
}

func TestALineIsFlushedAtOnceAndAReaderThatLeavesFreesAll(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	server := Serve(listener, door.Config{Handler: Handler(Config{Directory: unending{}}), Gateway: door.Unattended{}, Log: slog.New(slog.DiscardHandler)})
	defer func() { _ = server.Close() }()
	response, err := http.Get("http://" + listener.Addr().String() + "/v1/gateways?prefix=0/0&stream=true&timeout=60s")
	if err != nil {
		t.Fatal(err)
	}
	if line, err := bufio.NewReader(response.Body).ReadString('\n'); line != `{"state":"waiting","id":"0000000000000000"}`+"\n" || server.Held() == 0 {
		t.Errorf("got %q, %v, and %d bytes are held", line, err, server.Held())
	}
	_ = response.Body.Close()
	nodetest.Eventually(t, "nothing is held", func() bool { return server.Held() == 0 })
}
