package fernmoor_test

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"fernmoor.example/fernmoor"
)

// heldBack plays one event a second about one gateway, and returns those that pass with the second in which they do.
func heldBack(t *testing.T, script string) string {
	start := time.Now()
	events := func(yield func(fernmoor.Event, error) bool) {
		for word := range strings.FieldsSeq(strings.ReplaceAll(script, ".", "heartbeat")) {
			if !yield(fernmoor.Event{Kind: fernmoor.EventKind(word), Time: time.Now()}, nil) {
				return
			}
			time.Sleep(time.Second)
		}
	}
	var passed []string
	for event, err := range fernmoor.DownAfter(3*time.Second, events) {
		switch {
		case err != nil:
			t.Fatal(err)
		case event.Kind == fernmoor.EventDown:
			passed = append(passed, fmt.Sprintf("down@%s(of %s)", time.Since(start), event.Time.Sub(start)))
		case event.Kind != fernmoor.EventHeartbeat:
			passed = append(passed, fmt.Sprintf("%s@%s", event.Kind, time.Since(start)))
		}
	}
	return strings.Join(passed, " ")
}

func TestDownIsHeldBackUntilItHasLasted(t *testing.T) {
	for script, want := range map[string]string{
		"up suspect down . . . . .":          "up@0s suspect@1s down@5s(of 2s)",
		"up suspect down . up . . .":         "up@0s suspect@1s up@4s",
		"up down . . up .":                   "up@0s suspect@1s up@4s",
		"up down up down . . . .":            "up@0s suspect@1s up@2s suspect@3s down@6s(of 3s)",
		"up down stale . . . synced":         "up@0s suspect@1s stale@2s down@6s(of 1s) synced@6s",
		"up down stale . . . up synced . .":  "up@0s suspect@1s stale@2s up@6s synced@7s",
		"up down . . . up down . . . up . .": "up@0s suspect@1s down@4s(of 1s) up@5s suspect@6s down@9s(of 6s) up@10s",
	} {
		synctest.Test(t, func(t *testing.T) {
			if got := heldBack(t, script); got != want {
				t.Errorf("%s: got %s, want %s", script, got, want)
			}
		})
	}
}
