package client

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"fernmoor.example/fernmoor"
)

// The first agent has 3 and 4 as dark. Each case changes the second, which at first agrees.
func TestAGatewayIsDarkOnlyIfNoAgentReachesIt(t *testing.T) {
	const one, both = "[0000000000000004]", "[0000000000000003 0000000000000004]"
	reachThree := func(s *site) { s.Members, s.Silent = append(s.Members, peer(3)), s.Silent[1:] }
	for name, test := range map[string]struct {
		change  func(second *site)
		dark    string
		lookups bool
	}{
		"agrees":          {func(*site) {}, both, false},
		"reaches one":     {reachThree, one, true},
		"cut off with it": {func(s *site) { reachThree(s); s.Partitioned, s.Silent = true, []fernmoor.Peer{peer(1), peer(4)} }, one, true},
		"never knew one":  {func(s *site) { s.Silent = s.Silent[1:] }, both, true},
		"off":             {(*site).stop, both, false},
		"frozen":          {func(s *site) { s.frozen.Store(true) }, both, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			first, second := newSite(t, 1, 2), newSite(t, 1, 2)
			first.Silent, second.Silent = []fernmoor.Peer{peer(3), peer(4)}, []fernmoor.Peer{peer(3), peer(4)}
			test.change(second)
			began := time.Now()
			outage, err := clientOf(t, first, second).Outage(t.Context())
			var dark []fernmoor.ID
			for _, d := range outage.Dark {
				dark = append(dark, d.Gateway.ID)
			}
			lookups := first.Singles.Load()+second.Singles.Load() > 0
			if err != nil || fmt.Sprint(dark) != test.dark || !outage.Complete || lookups != test.lookups || time.Since(began) > time.Second {
				t.Errorf("%s: got %v, complete %t, lookups %t, %v after %s", name, dark, outage.Complete, lookups, err, time.Since(began))
			}
		})
	}
}

func TestAnOutageIsNotCompleteWhileADifferenceIsUnsettled(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		first, second := newSite(t, 1, 2), newSite(t, 1, 2)
		first.Silent = []fernmoor.Peer{peer(3)}
		first.Repairing = []fernmoor.Range{{From: 3, To: 3}}
		second.Repairing = first.Repairing
		if outage, err := clientOf(t, first, second).Outage(t.Context()); err != nil || outage.Complete || len(outage.Dark) != 1 {
			t.Errorf("got %+v, %v", outage, err)
		}
	})
}

func TestADeathHasTheDateOfTheLastAgentToLoseIt(t *testing.T) {
	at := func(second int64) time.Time { return time.Unix(second, 0) }
	seen := func(reason string, second int64) fernmoor.Dark {
		return fernmoor.Dark{Reason: reason, Date: fernmoor.Date{Time: at(second), Witnessed: true}}
	}
	before := fernmoor.Dark{Reason: "silent", Date: fernmoor.Date{Time: at(90)}}
	for name, test := range map[string]struct {
		other     fernmoor.Dark
		beyondCut bool
		want      fernmoor.Date
	}{
		"lost later":           {seen("silent", 60), false, seen("", 60).Date},
		"lost sooner":          {seen("silent", 40), true, seen("", 50).Date},
		"heard its goodbye":    {seen("power", 47), false, seen("", 47).Date},
		"began watching later": {before, false, seen("", 50).Date},
		"beyond a cut":         {before, true, fernmoor.Date{After: at(20), Time: at(90)}},
	} {
		// It does not matter which agent is given first, or which side it is on.
		for _, accounts := range [][2]fernmoor.Dark{{seen("silent", 50), test.other}, {test.other, seen("silent", 50)}} {
			got := []fernmoor.Dark{accounts[0]}
			dateDeaths(got, []record{{Outage: fernmoor.Outage{Dark: accounts[:1]}}, {Outage: fernmoor.Outage{Dark: accounts[1:]}}}, test.beyondCut)
			if got[0].Date != test.want {
				t.Errorf("%s: got %+v", name, got[0])
			}
		}
	}
}

func TestAGatewayThatCameAndWentBeyondACutIsDark(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		mainland, island := newSite(t, 1, 2, 3), newSite(t, 4)
		mainland.Silent = []fernmoor.Peer{peer(4)}
		island.Partitioned, island.Silent = true, []fernmoor.Peer{peer(1), peer(2), peer(3), peer(5)}
		outage, err := clientOf(t, mainland, island).Outage(t.Context())
		if err != nil || !outage.Complete || len(outage.Dark) != 1 || outage.Dark[0].Gateway.ID != 5 {
			t.Errorf("got %+v, %v", outage, err)
		}
	})
}

func TestARecordThatIsOutOfDateDatesOnlyWhatItWatched(t *testing.T) {
	at := func(second int64) time.Time { return time.Unix(second, 0) }
	afterGap := fernmoor.Dark{Reason: "silent", Date: fernmoor.Date{After: at(90), Time: at(200)}, Checked: at(500)}
	for checked, stands := range map[int64]bool{110: false, 220: false, 400: true} {
		goodbye := fernmoor.Dark{Reason: "power", Date: fernmoor.Date{Time: at(100), Witnessed: true}, Checked: at(checked)}
		dark := []fernmoor.Dark{afterGap}
		dateDeaths(dark, []record{
			{Outage: fernmoor.Outage{Dark: []fernmoor.Dark{goodbye}}},
			{Outage: fernmoor.Outage{Since: at(200), Dark: []fernmoor.Dark{afterGap}}},
		}, false)
		if got := dark[0].Date; stands && got != goodbye.Date || !stands && got != afterGap.Date {
			t.Errorf("beside one that was watched until %d: got %+v", checked, got)
		}
		if first := dark[0].First; !stands && (dark[0].Reason != "silent" || first == nil || first.Reason != "power" || first.Date != goodbye.Date) {
			t.Errorf("beside one that was watched until %d, the goodbye is lost: %+v", checked, dark[0])
		}
	}
}
