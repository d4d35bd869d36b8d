//go:build linux

package main

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
)

// forwarded is one message of `fernmoor forward`.
type forwarded struct {
	storedEvent
	Epoch  string `json:"epoch"`
	Number int    `json:"number"`
}

// webhook is an outage system that follows the manual's rules.
type webhook struct {
	// refuses has it store nothing, and stammers has it store each message and yet fail its first answer.
	refuses, stammers atomic.Bool

	mu      sync.Mutex
	events  []storedEvent
	epochs  []string
	number  int
	skipped bool // It never loses a message, so a skip is the forwarder's.
}

func (w *webhook) ServeHTTP(response http.ResponseWriter, request *http.Request) {
	var m forwarded
	if w.refuses.Load() || json.NewDecoder(request.Body).Decode(&m) != nil || w.take(m) && w.stammers.Load() {
		response.WriteHeader(http.StatusServiceUnavailable)
	}
}

// take reports whether a message was new.
func (w *webhook) take(m forwarded) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	if !slices.Contains(w.epochs, m.Epoch) {
		w.epochs, w.events, w.number = append(w.epochs, m.Epoch), nil, 0
	}
	if m.Epoch != w.epochs[len(w.epochs)-1] || m.Number <= w.number {
		return false
	}
	w.skipped = w.skipped || m.Number != w.number+1
	w.events, w.number = append(w.events, m.storedEvent), m.Number
	return true
}

// lacks says how the webhook fails to have the list of a fresh replay. The first epoch must also have all its events.
func (w *webhook) lacks(replay []storedEvent, epochs int) string {
	w.mu.Lock()
	defer w.mu.Unlock()
	switch {
	case w.skipped:
		return "the forwarder skipped a number"
	case len(w.epochs) != epochs:
		return fmt.Sprintf("a webhook has had %d epochs, not %d", len(w.epochs), epochs)
	case len(w.events) == 0 || w.events[0].Kind != gap:
		return "the forwarder sent no reset"
	case !slices.Equal(darkAfter(w.events), darkAfter(replay)):
		return fmt.Sprintf("a webhook has %v dark, and a replay %v", darkAfter(w.events), darkAfter(replay))
	case epochs == 1 && !slices.Equal(w.events[1:], replay):
		return fmt.Sprintf("a webhook's %d events are not the %d of a replay", len(w.events)-1, len(replay))
	}
	return ""
}

// forward sends a control center's history to a webhook. Each of the three fails during a storm.
func (s *schedule) forward() {
	d := s.draft(s.random)
	center, some := d.scattered(1)[0], max(2, s.percent(3))
	defer s.makeCenters(center)()
	hook := new(webhook)
	server := httptest.NewServer(hook)
	defer server.Close()
	var forwarder *exec.Cmd
	start := func() {
		forwarder = exec.Command(s.program, "forward", "--to", server.URL, "--state", filepath.Join(s.dir, "forwarder.place"), "--api", s.agent(center).api)
		s.must(s.launch(forwarder, "forwarder"))
	}
	check := func(when string, epochs int) {
		s.awaitLists(when, nil, center)
		s.await("forwarder", when, func() string { return hook.lacks(s.replay(center), epochs) })
	}
	backup := s.dataDir(center) + ".before-forwarding"

	start()
	hook.stammers.Store(true)
	returnFirst := s.blackOut(d.district(some)...)
	s.awaitLists("after a storm", nil, center)
	s.end(forwarder, "the forwarder", syscall.SIGKILL)
	hook.stammers.Store(false)
	returnFirst()
	start()
	check("after a crash of the forwarder", 1)

	s.must(exec.Command("cp", "-a", s.dataDir(center), backup).Run())
	hook.refuses.Store(true)
	returnSecond, returnThird := s.blackOut(d.scattered(some)...), s.blackOut(d.scattered(some)...)
	s.awaitLists("while the webhook is down", nil, center)
	hook.refuses.Store(false)
	check("after an outage of the webhook", 1)

	returnCenter := s.blackOut(center)
	s.end(forwarder, "the forwarder", syscall.SIGKILL) // Each life of an agent has another address here.
	s.must(exec.Command("cp", "-a", backup+"/.", s.dataDir(center)).Run())
	s.count("restore of a control center", center)
	returnSecond()
	returnCenter()
	start()
	check("after a restore", 2)
	returnThird()
	check("after all have returned", 2)
	s.end(forwarder, "the forwarder", syscall.SIGTERM)
}
