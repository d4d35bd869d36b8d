package base_test

import (
	"net/netip"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
)

func TestRepeatsAreFreeAtFirstThenSpacedAndStartOverAfterARest(t *testing.T) {
	var repeats base.Repeats[netip.AddrPort]
	var now base.Time
	how, to := base.Slowing{LongestGap: 20 * time.Second, Rest: time.Minute}, netip.MustParseAddrPort("10.0.0.1:7470")
	allowedIn := func(period base.Time) (count int) {
		for end := now + period; now < end; now += time.Second {
			repeats.Audit(now, how)
			if repeats.Allow(to, now, how) {
				count++
			}
		}
		return count
	}
	first := allowedIn(2 * time.Minute)
	allowedIn(5 * time.Minute)
	later := allowedIn(2 * time.Minute)
	now += 2 * how.Rest
	if again := allowedIn(2 * time.Minute); first != 120 || later != 6 || again != 120 {
		t.Errorf("in two minutes it allows %d at first, %d later, and %d after a rest", first, later, again)
	}
}
