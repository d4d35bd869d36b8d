package register_test

import (
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/lab/run/sim"
	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/gateway"
	"fernmoor.example/fernmoor/internal/protocol/register"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
	"fernmoor.example/fernmoor/internal/runtime/link"
)

// cut is a fleet in two parts. Gateways of the far part are retired in the near one.
type cut struct {
	fleet
	near, far []*sim.Node
	heal      func()
}

func (f fleet) cutOff(count int) cut {
	far := f.Nodes()[:count]
	c := cut{f, f.Nodes()[count:], far, f.Partition(far)}
	f.RunFor(healsWithin)
	return c
}

// mustEndWith heals the cut, and gives any undoing time to spread.
func (c cut) mustEndWith(want register.Entry) {
	c.t.Helper()
	c.RunFor(healsWithin)
	c.heal()
	c.RunFor(4 * healsWithin)
	c.mustAgree("after the heal", 0, want)
}

func (f fleet) runBriefly(n *sim.Node, while time.Duration) {
	n.Start()
	f.RunFor(while)
	n.PowerCut()
}

func (f fleet) restart(nodes ...*sim.Node) {
	for _, n := range nodes {
		n.Save()
		n.PowerCut()
		n.Start()
		f.RunFor(time.Second)
	}
}

func undone(retired register.Entry) register.Entry {
	return register.Return(retired.Key, register.Reversed(retired.Version), 0)
}

func TestARunBehindACutEndsARetirement(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		far int
		// restarted is the share of the near side that restarts before the heal, in percent.
		restarted int
	}{
		"site":     {far: 5},
		"third":    {far: *gateways / 3},
		"majority": {far: *gateways - 3},
		"rollout":  {far: 5, restarted: 50},
	} {
		t.Run(name, func(t *testing.T) {
			eachFleet(t, func(f fleet) {
				gone := f.Nodes()[2]
				gone.PowerCut()
				parts := f.cutOff(c.far)
				retired := reverse(parts.near[0], gone.ID())[0]
				f.RunFor(spreadsWithin)
				f.runBriefly(gone, 5*time.Second)
				f.restart(parts.near[:len(parts.near)*c.restarted/100]...)
				parts.mustEndWith(undone(retired))
			})
		})
	}
}

func TestAGatewayThatIsRetiredWhileItRunsBehindACutIsDarkOnceItDies(t *testing.T) {
	eachFleet(t, func(f fleet) {
		parts := f.cutOff(*gateways / 3)
		retired := reverse(parts.near[0], parts.far[2].ID())[0]
		f.RunFor(healsWithin)
		parts.far[2].PowerCut()
		parts.mustEndWith(undone(retired))
	})
}

func TestAReturnWinsOverTheRetirementsThatItCrosses(t *testing.T) {
	eachFleet(t, func(f fleet) {
		gone := f.Nodes()[2]
		gone.PowerCut()
		f.RunFor(time.Second)
		f.mustAgree("before", spreadsWithin, reverse(f.any(), gone.ID())...)
		parts := f.cutOff(*gateways / 3)
		reverse(parts.near[0], gone.ID())
		again := reverse(parts.near[0], gone.ID())[0]
		f.runBriefly(gone, 5*time.Second)
		parts.mustEndWith(undone(again))
	})
}

func TestAMomentsRunEndsARetirementWhateverWasRetiredJustBefore(t *testing.T) {
	t.Parallel()
	for name, retiredFor := range map[string]time.Duration{"another": 3 * time.Minute, "itself": 0} {
		t.Run(name, func(t *testing.T) {
			eachFleet(t, func(f fleet) {
				gone := f.Nodes()[*gateways/2]
				gone.Stop()
				// It has so much to fetch that it will not get to its own entry.
				var lower []skipplus.ID
				for i := range skipplus.ID(5000) {
					lower = append(lower, i)
				}
				reverse(f.any(), lower...)
				f.RunFor(healsWithin)
				retired := reverse(f.any(), gone.ID())[0]
				f.RunFor(retiredFor)
				reverse(f.any(), absent(0, 1)...)
				f.RunFor(300 * time.Millisecond)
				gone.Start()
				f.RunUntil(spreadsWithin, func() bool {
					neighbors, _ := gone.TableSize()
					return neighbors >= 3
				})
				f.RunFor(200 * time.Millisecond)
				gone.PowerCut()
				f.mustAgree("after a moment's run", spreadsWithin, undone(retired))
			})
		})
	}
}

// The other side of the rule: a run before a retirement undoes nothing, however late the retirement comes to those who heard it.
func TestARetirementOutlastsEveryEarlierRun(t *testing.T) {
	t.Parallel()
	for name, play := range map[string]func(fleet, *sim.Node){
		"cut": func(f fleet, gone *sim.Node) {
			gone.PowerCut()
			parts := f.cutOff(*gateways / 3)
			f.runBriefly(gone, 5*time.Second)
			parts.mustEndWith(reverse(parts.near[0], gone.ID())[0])
		},
		"maker_restarts_in_a_cut": func(f fleet, gone *sim.Node) {
			gone.PowerCut()
			parts := f.cutOff(*gateways - 1)
			retired := reverse(parts.near[0], gone.ID())[0]
			f.restart(parts.near...)
			parts.mustEndWith(retired)
		},
		"neighbors_read_its_last_words_after_a_pause": func(f fleet, gone *sim.Node) {
			paused := f.Nodes()[3:13]
			for _, n := range paused {
				n.Pause()
			}
			f.RunFor(2 * time.Second)
			gone.Stop()
			retired := reverse(f.Nodes()[*gateways-1], gone.ID())[0]
			f.RunFor(time.Duration(f.random.Int64N(int64(spreadsWithin))))
			for _, n := range paused {
				n.Resume()
			}
			f.RunFor(4 * healsWithin)
			f.mustAgree("after the pause", 0, retired)
		},
	} {
		t.Run(name, func(t *testing.T) { eachFleet(t, func(f fleet) { play(f, f.Nodes()[2]) }) })
	}
}

func TestAnEchoThatAQueueHasDelayedUndoesNoRetirement(t *testing.T) {
	eachFleet(t, func(f fleet) {
		f.addCenter()
		for i := range 8 {
			gone := f.Nodes()[10*i]
			f.Degrade([]*sim.Node{gone}, link.Profile{DelayMs: 1400})
			f.RunFor(1500*time.Millisecond + time.Duration(i)*200*time.Millisecond)
			gone.PowerCut()
			retired := reverse(f.Nodes()[10*i+1], gone.ID())
			f.RunFor(2 * spreadsWithin)
			f.mustAgree("after its last echoes", 0, retired...)
		}
	})
}

// The gateway thaws just as it is retired, and stops as soon as a neighbor has it again.
func TestAMomentsRunJustAfterARetirementEndsIt(t *testing.T) {
	eachFleet(t, func(f fleet) {
		f.addCenter()
		for i := range 8 {
			gone, center := f.Nodes()[10*i], f.Nodes()[*gateways-1]
			gone.Pause()
			f.RunFor(healsWithin)
			e := register.Retirement(gone.ID(), register.Reversed(0), date)
			center.Drive(func(now base.Time, g *gateway.Gateway) {
				g.WriteAgedRetirements(now, wire.AgedEntry{Entry: e, Age: register.AgeAtBirth(e, healsWithin)})
			})
			gone.Resume()
			for len(f.holdersOf(gone)) == 0 {
				f.RunFor(10 * time.Millisecond)
			}
			f.RunFor(300 * time.Millisecond)
			gone.Stop()
			f.mustAgree("after a moment's run", spreadsWithin, undone(e))
		}
	})
}

func (f fleet) holdersOf(n *sim.Node) []*sim.Node {
	return slices.DeleteFunc(slices.Clone(f.Up()), func(other *sim.Node) bool {
		return !slices.ContainsFunc(other.Status().Neighbors, func(held gateway.Neighbor) bool { return held.ID == n.ID() })
	})
}
