package api

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"iter"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/directory"
	"fernmoor.example/fernmoor/internal/base/knownbug"
	"fernmoor.example/fernmoor/internal/runtime/ledger"
	"fernmoor.example/fernmoor/internal/ways/directorytest"
	"fernmoor.example/fernmoor/internal/ways/door"
)

const (
	// The fleet and its partition are the largest that the product is meant for.
	fullFleet, fullPartition = 60_000, 20_000
	ordinaryScale            = 1
	centerScale              = 8
	// promisedWatches is the manual's "about 400".
	promisedWatches = 400
)

// largest is a directory with the largest answers. A lasting request stays under way until its client leaves.
type largest struct {
	*directorytest.Fake

	// downs are in the history. It says so on holding when a reader has had them all, and they are due once due is closed.
	downs   int
	holding chan struct{}
	due     chan struct{}
}

func (*largest) Attend()    {}
func (*largest) Busy() bool { return false }

func (*largest) Find(request fernmoor.FindRequest) (fernmoor.Matches, error) {
	return fernmoor.Matches{Gateways: make([]directory.Match, request.Limit)}, nil
}

func (*largest) Picture(fernmoor.PictureRequest) (picture fernmoor.Picture, _ error) {
	picture.Feeders = slices.Grow(picture.Feeders, ledger.MaxFeeders)[:ledger.MaxFeeders]
	return picture, nil
}

func (l *largest) Health(ctx context.Context, _ fernmoor.Range, progress func(int)) (fernmoor.Health, error) {
	progress(fullFleet)
	l.holding <- struct{}{}
	select {
	case <-l.due:
	case <-ctx.Done():
	}
	return fernmoor.Health{Answered: fullFleet}, ctx.Err()
}

func (l *largest) History(ctx context.Context, _ fernmoor.HistoryRequest) iter.Seq2[fernmoor.StoredEvent, error] {
	return func(yield func(fernmoor.StoredEvent, error) bool) {
		event := fernmoor.StoredEvent{Kind: fernmoor.EventDown, Noted: time.Now()}
		for i := range l.downs {
			if event.Cursor, event.Gateway.ID = fmt.Sprint(i+1, "-0"), fernmoor.ID(i); !yield(event, nil) {
				l.holding <- struct{}{}
				return
			}
		}
		l.holding <- struct{}{}
		<-l.due
		later := event.Noted.Add(time.Hour)
		if yield(fernmoor.StoredEvent{Kind: fernmoor.EventSynced, Cursor: event.Cursor, Noted: later, StoredUntil: later}, nil) {
			<-ctx.Done()
		}
	}
}

// fullAgent is the API behind a real door.
type fullAgent struct {
	*largest

	t   *testing.T
	url string
}

func serveLargest(t *testing.T, scale, downs int) *fullAgent {
	l := &largest{Fake: directorytest.NewFake(1, 2), downs: downs, holding: make(chan struct{}, 2*maxHistoryReaders), due: make(chan struct{})}
	l.Changes, l.Self.Joined = make(chan fernmoor.Event), true
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	handler := Handler(Config{Directory: l, Token: func() string { return "token" }})
	server := Serve(listener, door.Config{Handler: handler, Scale: scale, Gateway: l, Log: slog.New(slog.DiscardHandler)})
	t.Cleanup(func() { _ = server.Close() })
	return &fullAgent{l, t, "http://" + listener.Addr().String()}
}

func (a *fullAgent) request(line, body string) *http.Request {
	method, target, _ := strings.Cut(line, " ")
	request, _ := http.NewRequestWithContext(a.t.Context(), method, a.url+target, strings.NewReader(body))
	request.Header.Set("Authorization", "Bearer token")
	return request
}

// open leaves the answer unread, and fails the test unless it has the code.
func (a *fullAgent) open(code int, line, body string) io.Reader {
	response, err := http.DefaultClient.Do(a.request(line, body)) //nolint:bodyclose // The test's context ends it.
	if err != nil {
		a.t.Errorf("%.80s: %v", line, err)
		return http.NoBody
	}
	if response.StatusCode != code {
		a.t.Errorf("%.80s: got %s", line, response.Status)
	}
	return response.Body
}

// expect reads up to a text, which must come before any refusal.
func (a *fullAgent) expect(answer io.Reader, text string) {
	lines := bufio.NewScanner(answer)
	lines.Buffer(nil, 1<<24)
	for lines.Scan() && !strings.Contains(lines.Text(), "overloaded") {
		if strings.Contains(lines.Text(), text) {
			return
		}
	}
	a.t.Errorf("got %.200q, and no %q", lines.Text(), text)
}

func fullBatch() string {
	ids := make([]fernmoor.ID, fernmoor.MaxBatch)
	text, _ := json.Marshal(map[string]any{"ids": ids})
	return string(text) + strings.Repeat(" ", maxBatchBytes-len(text))
}

func TestEveryRequestIsTakenAtItsStatedMaximum(t *testing.T) {
	const id = "0101000000000001"
	ranges := strings.Repeat("&prefix="+id+"/64", fernmoor.MaxWatchedRanges)[1:]
	revocations, _ := json.Marshal(fernmoor.Revocations{Revocations: slices.Repeat([]fernmoor.Revocation{{Signature: make([]byte, 64)}}, fernmoor.MaxRevocations)})
	requests := map[string]struct{ query, body string }{
		"GET /v1/gateways/{id}":        {query: "trace=true&timeout=1m"},
		"GET /v1/gateways/{id}/status": {},
		"GET /v1/gateways/{id}/why":    {query: "feeder=64"},
		"GET /v1/gateways":             {query: fmt.Sprint("prefix=0/0&include=profile&limit=", fernmoor.MaxLimit)},
		"POST /v1/lookups":             {query: "include=profile", body: fullBatch()},
		"GET /v1/watch":                {query: ranges + "&down_after=24h"},
		"GET /v1/watch/outage":         {query: ranges},
		"GET /v1/events":               {query: ranges + "&heartbeats=true"},
		"GET /v1/health":               {query: "prefix=0/0"},
		"GET /v1/health/tags":          {query: "prefix=0/0&by=firmware"},
		"GET /v1/picture":              {query: "prefix=0/0"},
		"GET /v1/find":                 {query: fmt.Sprint("limit=", fernmoor.MaxLimit, "&text=", strings.Repeat("a", directory.MaxFindBytes))},
		"POST /v1/picture/retire":      {query: "prefix=0/0"},
		"POST /v1/picture/unretire":    {query: "prefix=0/0"},
		"GET /v1/picture/retired":      {query: ranges},
		"GET /v1/revocations":          {},
		"POST /v1/revocations":         {body: string(revocations)},
		"GET /v1/parse":                {query: "text=" + id},
		"GET /v1/status":               {},
		"GET /readyz":                  {},
		"GET /metrics":                 {query: "district=64"},
	}
	var spec struct{ Paths map[string]map[string]any }
	if err := json.NewDecoder(serveLargest(t, ordinaryScale, 0).open(http.StatusOK, "GET /openapi.json", "")).Decode(&spec); err != nil {
		t.Fatal(err)
	}
	for path, methods := range spec.Paths {
		for method := range methods {
			name := strings.ToUpper(method) + " " + path
			request, listed := requests[name]
			if !listed {
				t.Errorf("%s is not tried", name)
			}
			a := serveLargest(t, ordinaryScale, 0)
			close(a.due)
			a.expect(a.open(http.StatusOK, strings.Replace(name, "{id}", id, 1)+"?"+request.query, request.body), "")
		}
	}
}

func TestAnyAgentTakesTwoReportsOnTheWholeFleetAndACenterAFullBatchToo(t *testing.T) {
	for _, scale := range []int{ordinaryScale, centerScale} {
		a := serveLargest(t, scale, 0)
		reports := []io.Reader{a.open(http.StatusOK, "GET /v1/health?prefix=0/0", ""), a.open(http.StatusOK, "GET /v1/health?prefix=0/0", "")}
		if t.Failed() {
			return
		}
		<-a.holding
		<-a.holding
		if scale == centerScale {
			a.expect(a.open(http.StatusOK, "POST /v1/lookups", fullBatch()), "not_found")
		}
		close(a.due)
		for _, report := range reports {
			a.expect(report, `"status":"complete"`)
		}
	}
}

func TestFullBatchesFollowOneAnotherAndOneThatIsTooLarge(t *testing.T) {
	a, batch := serveLargest(t, ordinaryScale, 0), fullBatch()
	for range 3 {
		_, _ = io.Copy(io.Discard, a.open(http.StatusRequestEntityTooLarge, "POST /v1/lookups", " "+batch))
		_, _ = io.Copy(io.Discard, a.open(http.StatusOK, "POST /v1/lookups", batch))
	}
}

func TestReadersGetPastALargeOutageAndThenLeaveRoomForAllWatches(t *testing.T) {
	for _, c := range []struct{ scale, readers, downs int }{{centerScale, 4, fullPartition}, {centerScale, 1, fullFleet}, {ordinaryScale, 2, 8000}} {
		a := serveLargest(t, c.scale, c.downs)
		var reading sync.WaitGroup
		for range c.readers {
			reading.Go(func() {
				a.expect(a.open(http.StatusOK, "GET /v1/events?down_after=1m&follow=true&heartbeats=true", ""), `"synced"`)
				a.holding <- struct{}{} // for one that is refused at once
			})
			<-a.holding
		}
		close(a.due)
		reading.Wait()
		for i := 0; i < promisedWatches && !t.Failed(); i++ {
			a.open(http.StatusOK, "GET /v1/watch?prefix=0/0", "")
		}
	}
}

func TestAnOrdinaryAgentsReaderGetsPastAWholePartition(t *testing.T) {
	a := serveLargest(t, ordinaryScale, fullPartition)
	close(a.due)
	request := a.request("GET /v1/events?down_after=1m&follow=true", "")
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		err = errors.New(response.Status)
	}
	knownbug.Always(t, "s-small-agent-holds-too-few-downs", err)
}
