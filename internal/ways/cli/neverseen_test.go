package cli

import (
	"net/netip"
	"regexp"
	"strings"
	"testing"
	"time"

	"fernmoor.example/fernmoor"
)

func TestThoseThatWereNeverSeenAreListedLastAndCountedApart(t *testing.T) {
	date := fernmoor.Date{Time: time.Now()}
	unseen, seen := fernmoor.Dark{Reason: "silent", Date: date}, fernmoor.Dark{Reason: "left", Date: date}
	unseen.Gateway.ID, unseen.Gateway.NeverSeen = 1, true
	seen.Gateway.ID, seen.Gateway.Address = 2, netip.MustParseAddrPort("10.0.0.2:7470")
	var text strings.Builder
	err := printOutage(&text, fernmoor.Outage{Since: date.Time, Dark: []fernmoor.Dark{unseen, seen}})
	want := `^0+2  10.0.0.2:7470  \(left .*\n0+1  -  never seen  \(silent before .*\n2 dark. Watching .*\nNever seen: 1 of those`
	if err != nil || !regexp.MustCompile(want).MatchString(text.String()) {
		t.Errorf("got %v:\n%s", err, &text)
	}
}
