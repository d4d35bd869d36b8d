package recorded_test

import (
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/lab/run/recorded"
	"fernmoor.example/fernmoor/internal/lab/run/sim"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/runtime/ledger"
	"fernmoor.example/fernmoor/internal/runtime/store"
)

// troubled is the place of the gateway that has trouble, and far that of one in another part of the fleet.
const troubled, far = 20, 35

// datedFleet has a center, which has watched for some minutes. The troubled gateway's link may lose much, with no kernel settings.
func datedFleet(seed uint64, loss float64) *recorded.Fleet {
	const size, seeds = 40, 3
	f := recorded.NewFleet(seed)
	for i := range size {
		profile := sim.FieldLink
		if i == troubled {
			profile.Loss = max(profile.Loss, loss)
		}
		a := f.Add(skipplus.ID(1+i), profile, i == 0)
		if a.Node.Config.Steady = loss == 0; i >= 1 && i <= seeds {
			f.Seeds = append(f.Seeds, a.Node.Address())
		}
	}
	for _, a := range f.Agents {
		a.Start()
	}
	f.RunFor(3 * time.Minute)
	return f
}

func deathOf(t *testing.T, f *recorded.Fleet, place int) ledger.Death {
	t.Helper()
	deaths, complete := f.Agents[0].List(ledger.Dark)
	i := slices.IndexFunc(deaths, func(d ledger.Death) bool { return d.Event.Gateway.ID == f.Agents[place].Node.ID() })
	if i < 0 || !complete {
		t.Fatalf("the list is %+v, and complete: %t", deaths, complete)
	}
	return deaths[i]
}

func TestTroubleElsewhereBlursNoDate(t *testing.T) {
	fade := func(lasts time.Duration) func(*recorded.Fleet) {
		return func(f *recorded.Fleet) {
			heal := f.Partition(f.Nodes()[troubled : troubled+1])
			f.RunFor(lasts)
			heal()
		}
	}
	for name, c := range map[string]struct {
		loss    float64
		trouble func(*recorded.Fleet)
	}{
		"a_slow_verdict": {0.2, func(f *recorded.Fleet) { f.Agents[troubled].PowerCut() }},
		"a_short_fade":   {0, fade(8 * time.Second)},
		"a_long_fade":    {0, fade(time.Minute)},
	} {
		t.Run(name, func(t *testing.T) {
			search(t, func(t *testing.T, seed uint64) {
				f := datedFleet(seed, c.loss)
				center, id := f.Agents[0], f.Agents[far].Node.ID()
				earlier, _ := center.History()
				f.Agents[far].PowerCut()
				f.RunFor(15 * time.Second)
				before := deathOf(t, f, far)
				c.trouble(f)
				f.RunFor(90 * time.Second)
				if after := deathOf(t, f, far); !after.Witnessed || after.Date != before.Date {
					t.Errorf("the date %+v has become %+v", before.Date, after.Date)
				}
				events, err := center.History()
				// The watch searches for those beside a silent member too, as far as one that it has just heard.
				isGap := func(e store.Event) bool {
					return e.Kind == ledger.KindGap && e.IDs.Contains(id) && (c.loss == 0 || e.IDs == skipplus.WholeLine)
				}
				if err != nil || slices.ContainsFunc(events[len(earlier):], isGap) {
					t.Errorf("the history has a gap for it: %+v, %v", events[len(earlier):], err)
				}
			})
		})
	}
}

func TestABriefPauseOfTheCenterBlursNoDate(t *testing.T) {
	search(t, func(t *testing.T, seed uint64) {
		f := datedFleet(seed, 0)
		f.Agents[far].Stop()
		f.RunFor(time.Minute)
		f.Agents[0].Node.Pause()
		f.RunFor(3500 * time.Millisecond)
		f.Agents[0].Node.Resume()
		f.Agents[troubled].PowerCut()
		f.RunFor(time.Minute)
		for _, place := range []int{far, troubled} {
			if death := deathOf(t, f, place); !death.Witnessed {
				t.Errorf("%d has the date %+v", place, death.Date)
			}
		}
	})
}

// The dark gateway runs for a while where the center cannot see it, so its old date must not stand.
func TestARunThatTheCenterCouldNotSeeBlursTheDate(t *testing.T) {
	for name, blind := range map[string]func(f *recorded.Fleet) (end func()){
		"paused":  func(f *recorded.Fleet) func() { f.Nodes()[0].Pause(); return f.Nodes()[0].Resume },
		"cut_off": func(f *recorded.Fleet) func() { return f.Partition(f.Nodes()[:1]) },
	} {
		t.Run(name, func(t *testing.T) {
			search(t, func(t *testing.T, seed uint64) {
				f := datedFleet(seed, 0.2)
				f.Agents[far].Stop()
				f.RunFor(time.Minute)
				f.Agents[troubled].PowerCut() // The watch is stale already.
				f.RunFor(13 * time.Second)
				end := blind(f)
				f.Agents[far].Start()
				f.RunFor(5 * time.Second)
				f.Agents[far].PowerCut()
				f.RunFor(5 * time.Second)
				end()
				f.RunFor(90 * time.Second)
				if death := deathOf(t, f, far); death.Witnessed {
					t.Errorf("it is dated %+v", death.Date)
				}
			})
		})
	}
}
