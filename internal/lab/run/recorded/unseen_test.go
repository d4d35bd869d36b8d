package recorded_test

import (
	"errors"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/base/knownbug"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/runtime/ledger"
	"fernmoor.example/fernmoor/internal/runtime/recorder"
)

// story has a center cut off with its site, which retires a gateway of the large side. That side loses power, and all of it but the gateway returns.
// Its times count from the start of the cut. Those that are zero never come.
type story struct{ dies, stops, retired, restarts, blackout time.Duration }

// play returns what the other center lists in the end.
func (s story) play(t *testing.T, seed uint64) (death ledger.Death, dark bool) {
	const site = 3
	p := newPlay(t, seed)
	p.RunFor(10 * time.Minute) // until saves are rare
	center, g := p.centers[1], p.targets[0]
	p.cutOff(site)
	for at := time.Second; at <= max(s.retired, s.blackout)+time.Minute; at += time.Second {
		p.RunFor(time.Second)
		switch at { //nolint:exhaustive // Durations are no enumeration.
		case s.dies:
			g.agent.PowerCut()
		case s.stops:
			g.agent.Stop()
		case s.retired:
			center.Decide(recorder.Request{IDs: skipplus.Only(g.id)})
		case s.restarts:
			center.Stop()
		case s.restarts + 2*time.Second:
			p.start(center)
		case s.blackout:
			for _, a := range p.Agents[:fleetSize-site] {
				a.PowerCut()
			}
		}
	}
	if _, retired := p.has(center, ledger.Retired, g.id); !retired {
		t.Fatal("it was never retired")
	}
	p.settle()
	return p.has(p.centers[0], ledger.Dark, g.id)
}

func TestARetirementByACenterThatIsCutOffHidesNoRunThatEndsInABlackout(t *testing.T) {
	t.Parallel()
	const second, minute = time.Second, time.Minute
	for name, c := range map[string]struct {
		story
		dark, unordered bool
	}{
		"retired_before_the_second_save": {story{retired: 20 * second, blackout: minute}, true, false},
		"retired_after_it":               {story{retired: 5 * minute, blackout: 6 * minute}, true, true},
		"the_center_restarts":            {story{retired: 5 * minute, restarts: 330 * second, blackout: 6 * minute}, true, true},
		// No clock tells this one from the last two.
		"retired_after_the_blackout": {story{blackout: 4 * minute, retired: 5 * minute}, true, true},
		"seen_to_die_before":         {story{dies: 2 * minute, retired: 5 * minute, blackout: 6 * minute}, false, false},
		"seen_to_stop_before":        {story{stops: 2 * minute, retired: 5 * minute, blackout: 6 * minute}, false, false},
		"a_storm_and_no_cut":         {story{blackout: second, retired: 5 * minute}, false, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			death, dark := c.play(t, 0)
			if dark != c.dark || death.Unordered != c.unordered {
				t.Errorf("it is dark: %t, for want of an order: %t", dark, death.Unordered)
			}
		})
	}
}

// The disks are those of a storm that takes the large side 10 s after the cut, after which the retirement must stand.
func TestARunThatEndsInABlackoutBeforeTheSecondSaveIsOnNoDisk(t *testing.T) {
	t.Parallel()
	var shown error
	if _, dark := (story{retired: 20 * time.Second, blackout: 30 * time.Second}).play(t, 0); !dark {
		shown = errors.New("it has run after its retirement, and stays retired")
	}
	knownbug.Always(t, "r001-run-that-no-disk-has", shown)
}
