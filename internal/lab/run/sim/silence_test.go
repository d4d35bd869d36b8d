package sim

import (
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/runtime/link"
)

func neighborsOf(n *Node, nodes []*Node) []*Node {
	return slices.DeleteFunc(slices.Clone(nodes), func(other *Node) bool { return !holds(n, other) })
}

func (f fleet) forbidEvictions() {
	f.forbid("a living gateway was evicted", func(_ *Node, e base.Event) bool { return e.Kind == base.EventPeerLost })
}

// cut blocks both directions between two groups.
func (f fleet) cut(a, b []*Node) (mend func()) {
	there, back := f.Block(a, b), f.Block(b, a)
	return func() { there(); back() }
}

func TestAllWitnessesOfACrashGiveTheirVerdictsTogether(t *testing.T) {
	f, nodes := convergedFleet(t, 1000)
	for i := 50; i < len(nodes); i += 100 {
		dead, witnesses := nodes[i], neighborsOf(nodes[i], nodes)
		var verdicts []time.Duration
		f.OnEvent = func(at time.Duration, _ *Node, e base.Event) {
			if e.Kind == base.EventPeerLost {
				verdicts = append(verdicts, at)
			}
		}
		dead.PowerCut()
		began := f.Now()
		witnesses[0].Ask(began, LookupCall(dead.ID()))
		f.RunFor(10 * time.Second)
		if len(verdicts) != len(witnesses) || verdicts[len(verdicts)-1]-verdicts[0] > 1200*time.Millisecond || verdicts[0]-began > 4300*time.Millisecond {
			t.Errorf("%d witnesses of a crash at %v gave verdicts at %v", len(witnesses), began, verdicts)
		}
	}
}

func TestAGatewayThatSomebodyStillReachesIsNeverEvicted(t *testing.T) {
	// Each returns those that the gateway is cut from.
	blocks := map[string]func(neighbors, others []*Node) []*Node{
		"one neighbor":  func(neighbors, _ []*Node) []*Node { return neighbors[len(neighbors)/2:][:1] },
		"all neighbors": func(neighbors, _ []*Node) []*Node { return neighbors },
		"all but one":   func(neighbors, others []*Node) []*Node { return slices.Concat(neighbors[1:], others) },
		"all but a third": func(neighbors, others []*Node) []*Node {
			return slices.Concat(neighbors, except(others, everyNth(others, 3)...))
		},
		"all but far away": func(neighbors, others []*Node) []*Node { return slices.Concat(neighbors, others[:len(others)*2/3]) },
	}
	for name, blocked := range blocks {
		for _, way := range []string{"in", "out", "both"} {
			t.Run(name+", "+way, func(t *testing.T) {
				f, nodes := convergedFleet(t, 500)
				f.forbidEvictions()
				cutOff := everyNth(nodes[40:300], 50)
				var mends []func()
				for _, n := range cutOff {
					alone, neighbors := []*Node{n}, neighborsOf(n, nodes)
					from := blocked(neighbors, except(except(nodes, neighbors...), n))
					mends = append(mends, map[string]func() func(){
						"in":   func() func() { return f.Block(from, alone) },
						"out":  func() func() { return f.Block(alone, from) },
						"both": func() func() { return f.cut(alone, from) },
					}[way]())
				}
				relayed := func() []*Node {
					return slices.DeleteFunc(slices.Clone(cutOff), func(n *Node) bool { return !warns(n, base.WarnRelayed) })
				}
				f.RunFor(100 * time.Second)
				if !f.RunUntil(5*time.Second, f.Exact) || len(relayed()) < len(cutOff) {
					t.Fatalf("only %v warn of a relay\n%s", pointersTo(relayed()), f.Differences())
				}
				for _, mend := range mends {
					mend()
				}
				if f.RunFor(70 * time.Second); len(relayed()) > 0 {
					t.Errorf("%v did not take the direct way back", pointersTo(relayed()))
				}
			})
		}
	}
}

func TestNewEdgesFormAcrossABlock(t *testing.T) {
	f, nodes := convergedFleet(t, 200)
	f.forbidEvictions()
	joiner := f.Add(nodes[100].ID()+1, FieldLink)
	f.cut([]*Node{joiner}, nodes[95:106])
	joiner.Start(nodes[0].Address())
	f.mustJoin(joiner)
	if !f.RunUntil(30*time.Second, f.Exact) {
		t.Fatal(f.Differences())
	}
}

func everyNth(nodes []*Node, step int) (picked []*Node) {
	for i := 0; i < len(nodes); i += step {
		picked = append(picked, nodes[i])
	}
	return picked
}

func TestTroubleOnAGatewaysOwnLinkEvictsNobodyAndIsNamed(t *testing.T) {
	t.Run("fades", func(t *testing.T) {
		f, nodes := convergedFleet(t, 300)
		f.forbidEvictions()
		for _, n := range nodes[:100] {
			heal := f.Partition([]*Node{n})
			f.schedule(time.Second, 50, except(nodes, n), *LookupCall(n.ID()))
			f.RunFor(1500 * time.Millisecond)
			heal()
			f.RunFor(3 * time.Second)
		}
	})
	t.Run("loss", func(t *testing.T) {
		f, nodes := convergedFleet(t, 300)
		f.forbidEvictions()
		// Thirty gateways take their turns five at a time.
		for first := 0; first < 60; first += 10 {
			lossy := everyNth(nodes[first:], 60)
			mend := f.Degrade(lossy, link.Profile{Loss: 0.3})
			var calls []*Call
			for _, n := range lossy {
				calls = append(calls, f.schedule(time.Minute, 10, nodes, *LookupCall(n.ID()))...)
			}
			f.finish(calls)
			for _, n := range lossy {
				f.mustWarn(n, base.WarnLossyLink)
			}
			mend()
		}
	})
	t.Run("delay", func(t *testing.T) {
		f, nodes := convergedFleet(t, 300)
		for _, first := range []int{0, 30} {
			far := everyNth(nodes[first:], 60)
			f.OnEvent = nil
			for _, n := range far {
				setLink(n, farLink(3*time.Second))
			}
			f.RunFor(time.Minute)
			f.forbidEvictions()
			f.RunFor(90 * time.Second)
			for _, n := range far {
				f.mustWarn(n, base.WarnSlowLink)
			}
		}
	})
	t.Run("outage", func(t *testing.T) {
		f, nodes := convergedFleet(t, 300)
		heal := f.Partition(nodes[:1])
		f.RunFor(10 * time.Second)
		heal()
		f.mustWarn(nodes[0], base.WarnLinkOutage)
	})
}
