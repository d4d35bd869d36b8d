package recorded_test

import (
	"errors"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/base/knownbug"
	"fernmoor.example/fernmoor/internal/lab/run/recorded"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/runtime/ledger"
	"fernmoor.example/fernmoor/internal/runtime/recorder"
	"fernmoor.example/fernmoor/internal/runtime/store"
)

// story has a site cut off, and a center on one side that retires a gateway of the other. That side loses power, and all of it but the gateway returns.
// Its times count from the start of the cut. Those that are zero never come.
type story struct {
	dies, stops, retired, restarts, blackout time.Duration
	// inSite says that the gateway is on the small side. Destroyed says that its side returns with new disks.
	inSite, destroyed bool
}

// play returns what the center lists in the end.
func (s story) play(t *testing.T) (death ledger.Death, dark bool) {
	const site = 3
	p := newPlay(t, 0)
	p.RunFor(10 * time.Minute) // until saves are rare
	center, g, side := p.centers[1], p.targets[0], p.Agents[:fleetSize-site]
	if s.inSite {
		center, g, side = p.centers[0], p.targets[2], p.Agents[fleetSize-site:]
	}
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
			for _, a := range side {
				a.PowerCut()
				if s.destroyed {
					a.ReplaceDisk()
				}
			}
		}
	}
	if _, retired := p.has(center, ledger.Retired, g.id); !retired {
		t.Fatal("it was never retired")
	}
	p.settle()
	return p.has(center, ledger.Dark, g.id)
}

func TestARetirementBeyondACutHidesNoRunThatEndsInABlackout(t *testing.T) {
	t.Parallel()
	const second, minute = time.Second, time.Minute
	for name, c := range map[string]struct {
		story
		dark, unordered bool
	}{
		"retired_before_the_second_save": {story{retired: 20 * second, blackout: minute}, true, false},
		"no_second_save":                 {story{retired: 20 * second, blackout: 30 * second}, true, true},
		"retired_after_it":               {story{retired: 5 * minute, blackout: 6 * minute}, true, true},
		"the_center_restarts":            {story{retired: 5 * minute, restarts: 330 * second, blackout: 6 * minute}, true, true},
		// No clock tells this one from the last two.
		"retired_after_the_blackout":   {story{blackout: 4 * minute, retired: 5 * minute}, true, true},
		"seen_to_die_before":           {story{dies: 2 * minute, retired: 5 * minute, blackout: 6 * minute}, false, false},
		"seen_to_stop_before":          {story{stops: 2 * minute, retired: 5 * minute, blackout: 6 * minute}, false, false},
		"in_a_site_long_after_its_end": {story{inSite: true, blackout: 4 * minute, retired: 5 * minute}, false, false},
		"a_storm_and_no_cut":           {story{blackout: second, retired: 5 * minute}, false, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			death, dark := c.play(t)
			if dark != c.dark || death.Unordered != c.unordered {
				t.Errorf("it is dark: %t, for want of an order: %t", dark, death.Unordered)
			}
		})
	}
}

// The site saves every 12 s. Unless a save falls near the retirement, only the doubt lists the gateway.
func TestARunInASiteThatLosesPowerBetweenTwoSavesIsListed(t *testing.T) {
	t.Parallel()
	doubts := 0
	for at := 2 * time.Minute; at < 2*time.Minute+12*time.Second; at += 2 * time.Second {
		death, dark := story{inSite: true, retired: at, blackout: at + time.Second}.play(t)
		if !dark {
			t.Errorf("retired after %v, it stays so", at)
		}
		if death.Unordered {
			doubts++
		}
	}
	if doubts == 0 {
		t.Error("no run came between two saves")
	}
}

// Neither half takes itself for cut off.
func TestARunBeyondACutIntoHalvesIsListed(t *testing.T) {
	t.Parallel()
	p := newPlay(t, 0)
	center, g := p.centers[1], p.targets[0]
	p.cutOff(fleetSize / 2)
	p.RunFor(5 * time.Minute)
	if q := center.Decide(recorder.Request{IDs: skipplus.Only(g.id)}); !p.RunUntil(apart, func() bool { return q.Done }) || q.Count != 1 {
		t.Fatal("it is not retired")
	}
	p.RunFor(time.Minute)
	p.blackOut(p.centers[0])
	p.settle()
	if _, dark := p.has(center, ledger.Dark, g.id); !dark {
		t.Error("it has run after its retirement, and stays retired")
	}
}

// All that is left is as after a storm that destroys the site at the cut, after which the retirement must stand.
func TestARunWhoseWitnessesAreAllDestroyedIsOnNoDisk(t *testing.T) {
	t.Parallel()
	var shown error
	if _, dark := (story{inSite: true, destroyed: true, retired: time.Minute, blackout: 2 * time.Minute}).play(t); !dark {
		shown = errors.New("it has run after its retirement, and stays retired")
	}
	knownbug.Always(t, "r001-run-that-no-disk-has", shown)
}

// The site has yet to learn that it is cut off, and the center is on the large side. The gateway is retired as soon as it can be.
func TestARunInASiteThatLosesPowerInACutsFirstSecondsIsListed(t *testing.T) {
	t.Parallel()
	for seed := range uint64(12) {
		p := newPlay(t, seed)
		p.RunFor(10*time.Minute + time.Duration(seed)*2*instant)
		p.mustListRunInSite(seed)
	}
}

const instant = 100 * time.Millisecond

// mustListRunInSite cuts a site off, retires one of it as soon as that can be done, and takes the site's power an instant later.
func (p *play) mustListRunInSite(seed uint64) {
	const site = 3
	center, g, cutAt := p.centers[0], p.targets[2], p.Now()
	p.cutOff(site)
	if !p.RunUntil(time.Minute, func() bool { _, dark := p.has(center, ledger.Dark, g.id); return dark }) {
		p.t.Fatal("it never goes dark")
	}
	center.Decide(recorder.Request{IDs: skipplus.Only(g.id)})
	if !p.RunUntil(time.Minute, func() bool { _, retired := p.has(center, ledger.Retired, g.id); return retired }) {
		p.t.Fatal("it is never retired")
	}
	p.RunFor(instant)
	after := p.Now() - cutAt
	for _, a := range p.Agents[fleetSize-site:] {
		a.PowerCut()
	}
	p.RunFor(time.Minute)
	p.settle()
	if _, dark := p.has(center, ledger.Dark, g.id); !dark {
		p.t.Errorf("seed %d: it has run after its retirement %v into the cut, and stays retired", seed, after)
	}
}

// There is no cut. A storm has a witness save that it may be cut off, and it loses power with the gateway before it can take that back.
func TestARetirementSoonAfterAStormOutlastsItsWitnessesReturn(t *testing.T) {
	t.Parallel()
	const second = time.Second
	for name, c := range map[string]secondBlow{
		"after_5_s":         {victims: []int{4, 5, 8}, after: 5 * second},
		"after_3_s":         {victims: []int{4, 5, 8}, after: 3 * second},
		"after_10_s":        {victims: []int{4, 5, 8}, after: 10 * second},
		"half_of_the_fleet": {victims: []int{4, 5, 8, 10}, after: 5 * second},
		"and_a_rollout":     {victims: []int{4, 5, 8}, after: 5 * second, rollout: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(12) {
				c.play(t, seed)
			}
		})
	}
}

// secondBlow is a storm, and then the death of a gateway and of a witness.
type secondBlow struct {
	victims []int
	after   time.Duration
	// rollout has every survivor restart before the witness returns.
	rollout bool
}

func (c secondBlow) play(t *testing.T, seed uint64) {
	p := newPlay(t, seed)
	p.RunFor(10 * time.Minute)
	center, g, witness := p.centers[0], p.targets[1], p.Agents[7]
	for _, i := range c.victims {
		p.Agents[i].PowerCut()
	}
	p.RunFor(c.after)
	g.agent.PowerCut()
	witness.PowerCut()
	p.RunFor(7 * time.Second)
	p.RunUntil(time.Minute, func() bool { _, dark := p.has(center, ledger.Dark, g.id); return dark })
	q := center.Decide(recorder.Request{IDs: skipplus.Only(g.id)})
	if !p.RunUntil(time.Minute, func() bool { return q.Done }) || q.Err != nil || q.Count != 1 {
		t.Fatalf("seed %d: %d are retired, with %v", seed, q.Count, q.Err)
	}
	for _, a := range p.Agents {
		if c.rollout && a.Running() {
			p.RunFor(apart)
			p.restart(a)
		}
	}
	p.start(witness)
	p.RunFor(settles)
	if _, dark := p.has(center, ledger.Dark, g.id); dark {
		t.Errorf("seed %d: its confirmed retirement is undone", seed)
	}
}

// Those who still answered at the storm's alarm lose the gateway at the cut. Their word must not pass for that of witnesses on its side.
func TestARunInASiteThatIsCutOffJustAfterAStormIsListed(t *testing.T) {
	t.Parallel()
	for seed := range uint64(24) {
		p := newPlay(t, seed)
		p.RunFor(10 * time.Minute)
		for _, i := range []int{2, 4, 5} {
			p.Agents[i].PowerCut()
		}
		p.RunFor(time.Duration(1+seed) * time.Second / 2)
		p.mustListRunInSite(seed)
	}
}

// The center's side keeps its timeline. But the center no longer knows when on that the cut began.
func TestARunBeyondACutIsListedThoughTheCenterHasMissedItsStart(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]func(*play, *recorded.Agent){
		"power_cut": func(_ *play, center *recorded.Agent) { center.PowerCut() }, "new_disk": (*play).loseDisk, "restore": (*play).restore,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p := newPlay(t, 0)
			center, g := p.centers[1], p.targets[0]
			p.backUp(center)
			for _, step := range []func(){
				func() { p.cutOff(4) }, func() { fault(p, center) }, func() { p.start(center) },
				func() { center.Decide(recorder.Request{IDs: skipplus.Only(g.id)}) }, func() { p.blackOut(p.centers[0]) },
			} {
				step()
				p.RunFor(2 * time.Minute)
			}
			if _, retired := p.has(center, ledger.Retired, g.id); !retired {
				t.Fatal("it was never retired")
			}
			p.settle()
			if _, dark := p.has(center, ledger.Dark, g.id); !dark {
				t.Error("it has run after its retirement, and stays retired")
			}
		})
	}
}

// The center is cut off, with the gateway on its own side. A neighbor stops in the same moment, and so misses the goodbye that others hear.
func TestARetirementJustAfterAGoodbyeOutlastsTheReturnOfAWitnessThatMissedIt(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		p := newPlay(t, seed)
		center, g, witness := p.centers[1], p.targets[2], p.Agents[10]
		p.cutOff(5)
		p.RunFor(apart)
		witness.Stop()
		g.agent.Stop()
		p.RunFor(6 * time.Second)
		q := center.Decide(recorder.Request{IDs: skipplus.Only(g.id)})
		if !p.RunUntil(apart, func() bool { return q.Done }) || q.Err != nil || q.Count != 1 {
			t.Fatalf("seed %d: %d are retired, with %v", seed, q.Count, q.Err)
		}
		p.settle()
		if _, dark := p.has(center, ledger.Dark, g.id); dark {
			t.Errorf("seed %d: its confirmed retirement is undone", seed)
		}
	}
}

// The gateway dies on the center's side. A witness beyond the cut loses power while it still tries to reach it.
func TestARetirementOutlastsAWitnessThatHadLostItsGatewayToTheCut(t *testing.T) {
	t.Parallel()
	for seed := range uint64(12) {
		p := newPlay(t, seed)
		p.RunFor(10 * time.Minute)
		center, g := p.centers[0], p.targets[1]
		p.cutOff(5)
		p.RunFor(3 * time.Second)
		g.agent.PowerCut()
		p.Agents[5].PowerCut()
		p.RunFor(time.Duration(seed%6) * time.Second)
		p.Agents[7].PowerCut()
		p.RunFor(15 * time.Second)
		q := center.Decide(recorder.Request{IDs: skipplus.Only(g.id)})
		if !p.RunUntil(apart, func() bool { return q.Done }) || q.Err != nil || q.Count != 1 {
			t.Fatalf("seed %d: %d are retired, with %v", seed, q.Count, q.Err)
		}
		p.settle()
		if _, dark := p.has(center, ledger.Dark, g.id); dark {
			t.Errorf("seed %d: its confirmed retirement is undone", seed)
		}
	}
}

// cutAfterSaves has all save their sightings shortly before a cut, as the restart of a neighbor does.
func (p *play) cutAfterSaves(site int) {
	p.RunFor(10 * time.Minute)
	for _, a := range p.witness {
		p.restart(a)
	}
	p.RunFor(10 * time.Second)
	p.cutOff(site)
}

// The gateway and a witness die together on the side of a center that is being cut off, before the witness has saved anything of the cut.
func TestARetirementOutlastsAWitnessThatDiedWithItsGatewayAsACutBegan(t *testing.T) {
	t.Parallel()
	for seed := range uint64(8) {
		p := newPlay(t, seed)
		center, g := p.centers[1], p.targets[2]
		p.cutAfterSaves(5)
		p.RunFor(time.Duration(seed) * instant)
		g.agent.PowerCut()
		p.Agents[10].PowerCut()
		p.RunFor(30 * time.Second)
		q := center.Decide(recorder.Request{IDs: skipplus.Only(g.id)})
		if !p.RunUntil(apart, func() bool { return q.Done }) || q.Err != nil || q.Count != 1 {
			t.Fatalf("seed %d: %d are retired, with %v", seed, q.Count, q.Err)
		}
		p.settle()
		if _, dark := p.has(center, ledger.Dark, g.id); dark {
			t.Errorf("seed %d: its confirmed retirement is undone", seed)
		}
	}
}

// The other side of that: the gateway runs beyond the cut until just after its retirement. A site of two raises no alarm there.
func TestARunBeyondACutIsListedThoughNeighborsInTheSiteSawItEnd(t *testing.T) {
	t.Parallel()
	for seed := range uint64(24) {
		p := newPlay(t, seed)
		center, g := p.centers[1], p.targets[seed%2]
		p.cutAfterSaves(2 + int(seed%3))
		p.RunFor(time.Duration(seed) * 2 * time.Second)
		p.RunUntil(time.Minute, func() bool { _, dark := p.has(center, ledger.Dark, g.id); return dark })
		q := center.Decide(recorder.Request{IDs: skipplus.Only(g.id)})
		if !p.RunUntil(apart, func() bool { return q.Done }) || q.Count != 1 {
			t.Fatalf("seed %d: %d are retired, with %v", seed, q.Count, q.Err)
		}
		for _, a := range p.Agents {
			if p.apart(a, center) {
				a.PowerCut()
			}
		}
		p.RunFor(apart)
		p.settle()
		if _, dark := p.has(center, ledger.Dark, g.id); !dark {
			t.Errorf("seed %d: it has run after its retirement, and stays retired", seed)
		}
	}
}

// The witness saves that it may be cut off, and loses power before any neighbor has answered its alarm.
func TestARetirementOutlastsAWitnessThatDiedAtItsAlarm(t *testing.T) {
	t.Parallel()
	for seed := range uint64(12) {
		p := newPlay(t, seed)
		center, g, witness := p.centers[0], p.targets[1], p.Agents[7]
		p.RunFor(10 * time.Minute)
		for _, a := range []*recorded.Agent{g.agent, p.Agents[4], p.Agents[8]} {
			a.PowerCut()
		}
		p.RunUntil(apart, func() bool { return witness.SyncedFolder().LoadSightings(store.MachineClock{}).NextSave > 0 })
		witness.PowerCut()
		p.RunFor(7 * time.Second)
		q := center.Decide(recorder.Request{IDs: skipplus.Only(g.id)})
		if !p.RunUntil(apart, func() bool { return q.Done }) || q.Err != nil || q.Count != 1 {
			t.Fatalf("seed %d: %d are retired, with %v", seed, q.Count, q.Err)
		}
		p.settle()
		if _, dark := p.has(center, ledger.Dark, g.id); dark {
			t.Errorf("seed %d: its confirmed retirement is undone", seed)
		}
	}
}
