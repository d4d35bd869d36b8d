//go:build linux

package main

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"os/exec"
	"slices"
	"sync"
	"time"
)

// The kinds of stored event that a watch does not have.
const (
	retired   = "retired"
	unretired = "unretired"
	gap       = "gap"
)

// storedEvent is one event of an agent's history.
type storedEvent struct {
	Cursor      string    `json:"cursor"`
	Kind        string    `json:"event"`
	Gateway     member    `json:"gateway,omitzero"`
	Time        time.Time `json:"time"`
	Witnessed   bool      `json:"witnessed"`
	Partitioned bool      `json:"partitioned,omitempty"`
}

// history has a control center record storms, while it crashes and is restored. A consumer follows it throughout.
func (s *schedule) history() {
	d := s.draft(s.random)
	center, some := d.scattered(1)[0], max(2, s.percent(3))
	first, second, third := d.district(some), d.scattered(some), d.scattered(some)
	defer s.makeCenters(center)()
	reader := new(consumer)
	defer reader.follow(s.fleet, center)()
	check := func(when string, resets int) {
		s.awaitLists(when, nil, center)
		s.await("history", when, func() string { return reader.differs(s.replay(center), resets) })
	}
	backup := s.dataDir(center) + ".backup"

	returnFirst := s.blackOut(first...)
	check("after a storm", 0)

	stored := len(s.replay(center))
	returnCenter, returnSecond := s.blackOut(center), s.blackOut(second...)
	s.must(exec.Command("cp", "-a", s.dataDir(center), backup).Run())
	returnFirst()
	returnCenter()
	check("after a crash of the control center", 0)
	if events := s.replay(center); !slices.ContainsFunc(events[min(stored, len(events)):], func(e storedEvent) bool { return e.Kind == gap }) {
		s.saw("history", "%v has no gap for its crash", center)
	}

	returnCenter, returnThird := s.blackOut(center), s.blackOut(third...)
	s.must(exec.Command("cp", "-a", backup+"/.", s.dataDir(center)).Run())
	s.count("restore of a control center", center)
	returnCenter()
	check("after a restore", 1)

	returnSecond()
	returnThird()
	check("after all have returned", 1)
}

// readHistory hands on each event until the stream ends, and returns the HTTP code, or 0 if there was none.
func readHistory(ctx context.Context, a *agent, query string, take func(storedEvent)) (code int) {
	if a == nil {
		return 0
	}
	response, err := openStream(ctx, "http://"+a.api+"/v1/events?"+query)
	if err != nil {
		return 0
	}
	defer response.Body.Close()
	for lines := json.NewDecoder(response.Body); response.StatusCode == http.StatusOK; {
		var e storedEvent
		if lines.Decode(&e) != nil || e.Kind == "error" {
			break
		}
		take(e)
	}
	return response.StatusCode
}

func (f *fleet) replay(center id) (events []storedEvent) {
	ctx, cancel := context.WithTimeout(context.Background(), commandTimeout)
	defer cancel()
	readHistory(ctx, f.listener(center), "", func(e storedEvent) { events = append(events, e) })
	return events
}

// darkAfter returns, in order, those that some events leave dark.
func darkAfter(events []storedEvent) []id {
	dark := map[id]bool{}
	for _, e := range events {
		if e.Kind == down || e.Kind == unretired {
			dark[e.Gateway.ID] = true
		} else if e.Kind != gap {
			delete(dark, e.Gateway.ID)
		}
	}
	return slices.Sorted(maps.Keys(dark))
}

// consumer does as the manual says: it goes on from its last cursor, and starts afresh if that is gone.
type consumer struct {
	mu     sync.Mutex
	events []storedEvent
	resets int
}

func (c *consumer) follow(f *fleet, center id) (end func()) {
	ctx, cancel := context.WithCancel(context.Background())
	go func() {
		for cursor := ""; ctx.Err() == nil; time.Sleep(round) {
			code := readHistory(ctx, f.listener(center), "follow=true&after="+cursor, func(e storedEvent) {
				c.mu.Lock()
				defer c.mu.Unlock()
				c.events, cursor = append(c.events, e), e.Cursor
			})
			if code == http.StatusGone {
				c.mu.Lock()
				c.events, c.resets, cursor = nil, c.resets+1, ""
				c.mu.Unlock()
			}
		}
	}()
	return cancel
}

// differs says how the consumer's events fail to be those of a fresh replay, each once and in order.
func (c *consumer) differs(replay []storedEvent, resets int) string {
	c.mu.Lock()
	defer c.mu.Unlock()
	switch {
	case c.resets != resets:
		return fmt.Sprintf("a consumer's cursor was refused %d times, not %d", c.resets, resets)
	case !slices.Equal(c.events, replay):
		return fmt.Sprintf("a consumer's %d events are not the %d of a replay", len(c.events), len(replay))
	}
	return ""
}

// judgeHistory holds the events that a control center has witnessed against P1 and P8.
func (c *court) judgeHistory(center *life) {
	for _, e := range center.History {
		at := e.Time.Sub(c.Zero)
		blame := func(fault string) {
			c.violations = append(c.violations, violation{"history", at, fmt.Sprintf("event %s at %v: %v %s", e.Cursor, center.ID, e.Gateway, fault)})
		}
		switch lately := (span{at - newsAge, at}); {
		case !e.Witnessed:
		case e.Kind == up && c.ran(e.Gateway.pointer, lately) == nil:
			blame("is up, but did not run there then")
		case e.Kind == down && c.forbidden(center, c.reachable(e.Gateway.ID, lately), lately, e.Partitioned):
			blame("is down, but ran and was acknowledged")
		case e.Kind == down && c.ran(e.Gateway.pointer, span{at - quietTime, at}) == nil:
			blame("is witnessed to go down, long after it did")
		}
	}
}
