package jam

import (
	"slices"
	"strings"
	"testing"
	"time"
)

// small carries about a thousand requests a second.
var small = Case{Seed: 1, Gateways: MinGateways, FeederSize: 10, Delay: 10 * time.Millisecond, District: 0.2, Ranges: 0.4, Drawn: 0.4, Absent: 0.3, Load: 0.6, Surge: 1}

func TestALoadedFleetReturnsToItsEarlierTraffic(t *testing.T) {
	for _, fault := range []Fault{Storm, Flap, Surge} {
		t.Run(string(fault), func(t *testing.T) {
			t.Parallel()
			c := small
			c.Fault, c.Lasts, c.Watchers = fault, 8*time.Second, 0.5
			if fault == Surge {
				c.Surge = 5
			}
			o, err := Run(t.Context(), c, 1000)
			if err != nil || len(o.Failures) > 0 || o.HealthyGaveUp > 0 || o.Recovery > 15*time.Second {
				t.Error(o, err)
			}
		})
	}
}

func TestTheJudgeFailsAFleetThatStaysBusyOrRefuses(t *testing.T) {
	for want, spoil := range map[string]func(*Second){
		"":            func(*Second) {},
		"stayed high": func(s *Second) { s.Sent *= 2 },
		"gave up":     func(s *Second) { s.GaveUp++ },
	} {
		course := slices.Repeat(Course{{Sent: 100}}, int((calmLength+recoveryLength)/time.Second))
		for i := range course.during(calmLength, calmLength+recoveryLength) {
			spoil(&course[len(course)-1-i])
		}
		if got := strings.Join(judge(small, course).Failures, ""); !strings.Contains(got, want) || (got == "") != (want == "") {
			t.Errorf("the failures are %q, want %q", got, want)
		}
	}
}

func TestCapacityIsNearWhatTheBudgetsAllow(t *testing.T) {
	t.Parallel()
	c := small
	c.Absent, c.Ranges, c.Drawn = 1, 0, 0
	// Each of these takes a query and a report, and some are routed. Lookups may have 280 datagrams a second.
	const most = MinGateways * 280 / 2
	if capacity, err := Capacity(t.Context(), c); err != nil || capacity < most/4 || capacity > 2*most {
		t.Errorf("it carries %.0f requests a second, where the budgets allow about %d: %v", capacity, most, err)
	}
}
