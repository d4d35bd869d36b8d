package recorded_test

import (
	"errors"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/base/knownbug"
	"fernmoor.example/fernmoor/internal/lab/run/recorded"
	"fernmoor.example/fernmoor/internal/lab/run/sim"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/runtime/ledger"
	"fernmoor.example/fernmoor/internal/runtime/recorder"
)

// greatLoss takes so many from a center that it counts as cut off, just after all have saved their sightings.
// The center retires one of them. That one stays off, and the others return.
type greatLoss struct {
	// lost says who is taken, by the place in the order of ids.
	lost         func(place int) bool
	retiredAfter time.Duration
	// cut has them run on, beyond a cut, until just after the retirement. Otherwise a storm takes their power.
	cut bool
}

// isListed reports whether the retired gateway is dark in the end.
func (c greatLoss) isListed(t *testing.T, seed uint64) bool {
	const size, retired = 45, 23
	p := &play{Fleet: recorded.NewFleet(seed), t: t}
	var lost, rest []*recorded.Agent
	for place := range size {
		if a := p.Add(skipplus.ID(1+place), sim.FieldLink, place == 0); c.lost(place) {
			lost = append(lost, a)
		} else {
			rest = append(rest, a)
		}
	}
	center, g := p.Agents[0], p.Agents[retired]
	p.Seeds = append(p.Seeds, center.Node.Address())
	for _, a := range p.Agents {
		a.Start()
	}
	p.RunFor(5 * time.Minute)
	for i := 1; i < len(rest); i += 3 {
		rest[i].Stop()
		rest[i].Start()
	}
	p.RunFor(10 * time.Second)
	heal, powerCut := func() {}, func() {
		for _, a := range lost {
			a.PowerCut()
		}
	}
	if c.cut {
		var nodes []*sim.Node
		for _, a := range lost {
			nodes = append(nodes, a.Node)
		}
		heal = p.Partition(nodes)
	} else {
		powerCut()
	}
	p.RunFor(c.retiredAfter)
	p.RunUntil(time.Minute, func() bool { _, dark := p.has(center, ledger.Dark, g.Node.ID()); return dark })
	q := center.Decide(recorder.Request{IDs: skipplus.Only(g.Node.ID())})
	if !p.RunUntil(apart, func() bool { return q.Done }) || q.Err != nil || q.Count != 1 {
		t.Fatalf("%d are retired, with %v", q.Count, q.Err)
	}
	if c.cut {
		powerCut()
	}
	p.RunFor(apart)
	heal()
	for _, a := range lost {
		if a != g {
			a.Start()
		}
	}
	p.RunFor(settles)
	_, dark := p.has(center, ledger.Dark, g.Node.ID())
	return dark
}

// inPairs leaves a survivor beside each of the lost, which are four in nine.
func inPairs(place int) bool { return place%9 == 1 || place%9 == 2 || place%9 == 4 || place%9 == 5 }

func asOneDistrict(place int) bool { return 12 <= place && place < 36 }

// Most of the gateway's witnesses are far from it, so the survivors beside them have not seen its end. They have seen theirs.
func TestARetirementAfterAGreatStormOutlastsWitnessesThatWereSeenToDie(t *testing.T) {
	search(t, func(t *testing.T, seed uint64) {
		if (greatLoss{lost: inPairs, retiredAfter: 25 * time.Second}).isListed(t, seed) {
			t.Error("its confirmed retirement is undone")
		}
	})
}

// Those beside the witnesses lose them at the cut too, which must not pass for their death.
func TestARunAmongManyBeyondACutIsListed(t *testing.T) {
	search(t, func(t *testing.T, seed uint64) {
		lost := [...]func(int) bool{inPairs, asOneDistrict}[seed%2]
		if !(greatLoss{lost: lost, retiredAfter: time.Duration(seed%8) * 5 * time.Second, cut: true}).isListed(t, seed) {
			t.Error("it has run after its retirement, and stays retired")
		}
	})
}

// The disks are the same as in the test above.
func TestARetirementJustAfterAGreatStormIsInDoubt(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]greatLoss{
		"at_once":         {lost: inPairs},
		"amid_a_district": {lost: asOneDistrict, retiredAfter: 25 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var shown error
			if c.isListed(t, 0) {
				shown = errors.New("its confirmed retirement is undone")
			}
			knownbug.Always(t, "n-witness-dies-as-a-cut-begins", shown)
		})
	}
}

func TestARetirementAMinuteAfterAGreatStormStands(t *testing.T) {
	t.Parallel()
	if (greatLoss{lost: asOneDistrict, retiredAfter: time.Minute}).isListed(t, 0) {
		t.Error("its confirmed retirement is undone")
	}
}
