package watch

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/base/knownbug"
	"fernmoor.example/fernmoor/internal/protocol/base"
)

// The pacer gives a link of 64 kbit/s the least budget. What counts is the number of pages: callers
// of an eighth of the usual capacity make 3,000 members as many as about 25,000.
func TestAWideWatchStaysSyncedOnANarrowLink(t *testing.T) {
	const eightCallees = 3
	r := watchCallers(t, 3000, 0, eightCallees)
	r.Self.Budget = base.MinBudget / 2
	r.run(time.Minute)
	if slices.ContainsFunc(r.events, func(event string) bool { return !strings.HasPrefix(event, "stale") && event != "synced" }) {
		t.Fatalf("it reports changes where there are none: %q", r.events)
	}
	var shown error
	if len(r.events) > 0 {
		shown = errors.New("it has gone stale")
	}
	knownbug.Always(t, "r047-wide-watch-on-a-narrow-link", shown)
}
