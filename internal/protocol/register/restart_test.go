package register_test

import (
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/lab/run/sim"
)

// Both sides have run since the cut began, so each can say how long after that its event came.
func TestARunAndARetirementKeepTheirOrderThroughARestart(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		far        int
		restarting func(cut) []*sim.Node
	}{
		"site":      {5, func(c cut) []*sim.Node { return c.far[1:] }},
		"center":    {*gateways - 1, func(c cut) []*sim.Node { return c.near }},
		"everybody": {*gateways / 3, func(c cut) []*sim.Node { return c.Up() }},
	} {
		t.Run(name+"/retired_first", func(t *testing.T) {
			eachFleet(t, func(f fleet) {
				f.addCenter()
				gone := f.Nodes()[0]
				gone.PowerCut()
				parts := f.cutOff(c.far)
				retired := reverse(parts.near[0], gone.ID())[0]
				f.RunFor(time.Minute)
				f.runBriefly(gone, time.Minute)
				f.blackOut(c.restarting(parts))
				parts.mustEndWith(undone(retired))
			})
		})
		t.Run(name+"/ran_first", func(t *testing.T) {
			eachFleet(t, func(f fleet) {
				f.addCenter()
				gone := f.Nodes()[0]
				parts := f.cutOff(c.far)
				gone.PowerCut()
				retired := reverse(parts.near[0], gone.ID())[0]
				f.blackOut(c.restarting(parts))
				parts.mustEndWith(retired)
			})
		})
	}
}

func (f fleet) addCenter() {
	center := f.Nodes()[*gateways-1]
	center.Config.Center = true
	f.restart(center)
	f.RunFor(healsWithin)
}

func (f fleet) blackOut(nodes []*sim.Node) {
	for _, n := range nodes {
		n.Save()
		n.PowerCut()
	}
	f.RunFor(time.Minute)
	for _, n := range nodes {
		n.Start()
	}
}

// Its new timeline reads less than the old one did at the run.
func TestACenterThatRestartsInACutDatesNoRetirementTooEarly(t *testing.T) {
	eachFleet(t, func(f fleet) {
		f.addCenter()
		gone, parts := f.Nodes()[0], f.cutOff(*gateways-1)
		gone.PowerCut()
		f.blackOut(parts.near)
		parts.mustEndWith(reverse(parts.near[0], gone.ID())[0])
	})
}

// The center is cut off alone, and restarts before and after it decides.
func TestARunAndARetirementKeepTheirOrderThroughTwoRestarts(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		staysOn bool
		after   func(cut)
	}{
		"the_same_process":      {true, func(c cut) { c.blackOut(c.near) }},
		"the_witnesses_in_turn": {false, func(c cut) { c.restart(c.far[1:]...) }},
	} {
		for order, ranFirst := range map[string]bool{"ran_first": true, "retired_first": false} {
			t.Run(name+"/"+order, func(t *testing.T) {
				eachFleet(t, func(f fleet) {
					f.addCenter()
					gone, parts := f.Nodes()[0], f.cutOff(*gateways-1)
					parts.near[0].StaysOn = c.staysOn
					if f.blackOut(parts.near); ranFirst {
						gone.PowerCut()
					}
					want := reverse(parts.near[0], gone.ID())[0]
					if f.RunFor(spreadsWithin); !ranFirst {
						want = undone(want)
						gone.PowerCut()
					}
					c.after(parts)
					parts.mustEndWith(want)
				})
			})
		}
	}
}

func TestARunOfSecondsAfterARetirementOutlastsTheWitnessesPowerCut(t *testing.T) {
	eachFleet(t, func(f fleet) {
		f.addCenter()
		gone, parts := f.Nodes()[0], f.cutOff(5)
		retired := reverse(parts.near[0], gone.ID())[0]
		f.RunFor(spreadsWithin)
		gone.PowerCut()
		f.blackOut(parts.far[1:])
		parts.mustEndWith(undone(retired))
	})
}
