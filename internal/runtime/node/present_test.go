package node_test

import (
	"context"
	"errors"
	"net/netip"
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/internal/protocol/safety"
	"fernmoor.example/fernmoor/internal/runtime/node"
	"fernmoor.example/fernmoor/internal/runtime/nodetest"
	"fernmoor.example/fernmoor/internal/runtime/transport"
)

func TestAGatewayThatWasDarkWhenItWasLastWatchedIsNotRetiredWhileItRuns(t *testing.T) {
	t.Parallel()
	fleet := nodetest.Fleet(t, 5, node.Config{DataDir: t.TempDir()})
	center := nodetest.Start(t, node.Config{ID: 1, Seeds: nodetest.Seeds(fleet[0]), Picture: []fernmoor.Range{{From: 0, To: 0x20}}})
	g, outside := (*fernmoor.Gateway)(center), fernmoor.Range{From: 0x30, To: 0x40}
	nodetest.Eventually(t, "the picture is complete", func() bool { return g.Outage().Complete })
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	running, down := fleet[2:4], 0
	for event, err := range g.Watch(ctx, outside) {
		if must(t, err); event.Kind == fernmoor.EventSynced && running != nil {
			must(t, errors.Join(running[0].Close(), running[1].Close()))
			running = nil
		} else if event.Kind == fernmoor.EventDown {
			if down++; down == 2 {
				break
			}
		}
	}
	nodetest.AwaitFound(t, center, nodetest.Start(t, node.Config{ID: 0x30, Seeds: nodetest.Seeds(fleet[0])}))
	if outage := g.Outage(); outage.Complete {
		t.Errorf("a complete list has %v", idsOf(outage.Dark))
	}
	nodetest.Eventually(t, "it has looked again", func() bool {
		count, err := g.Retire(outside)
		if err == nil && count != 1 {
			t.Errorf("%d are retired", count)
		}
		return err == nil
	})
}

func TestACenterThatSawARunEndsTheRetirementThatItHearsOfLater(t *testing.T) {
	t.Parallel()
	c := startCenters(t)
	maker, witness := (*node.Node)(c.agents[0]), (*node.Node)(c.agents[1])
	everybody := func(netip.AddrPort) bool { return true }
	maker.SetFaults(node.Faults{Blocks: transport.Blocks{To: everybody, From: everybody}})
	c.mustTake(c.agents[0].Retire)
	time.Sleep(2 * safety.LongestRoundTrip) // A run counts from a round trip before it is seen.
	back := nodetest.Start(t, node.Config{ID: stopped, Seeds: nodetest.Seeds(c.fleet[0])})
	isDark := func() bool { return slices.Contains(idsOf(c.agents[1].Outage().Dark), stopped) }
	nodetest.Eventually(t, "it is seen to run", func() bool { return !isDark() })
	must(t, back.Close())
	nodetest.Eventually(t, "it is dark again", isDark)
	for _, n := range append(c.fleet, witness) {
		n.ForgetSightings()
	}
	maker.SetFaults(node.Faults{})
	c.awaitRetired(false)
}

func TestAFleetWithNoPictureAndNoRetirementDatesItsSightings(t *testing.T) {
	t.Parallel()
	fleet := nodetest.Fleet(t, 2, node.Config{})
	nodetest.Eventually(t, "there is a timeline", func() bool { return fleet[0].Witnessed().Timeline != 0 })
}

func TestAnAgentThatHasHeardNobodyDoesNotKnowWhoIsRetired(t *testing.T) {
	t.Parallel()
	if alone := nodetest.Start(t, node.Config{ID: 1, Seeds: []string{silentAddress(t)}}); !(*fernmoor.Gateway)(alone).RetiredPage(0, 1).Unfetched {
		t.Error("it says that none is")
	}
	member := (*fernmoor.Gateway)(nodetest.Fleet(t, 2, node.Config{})[0])
	nodetest.Eventually(t, "a member does", func() bool { return !member.RetiredPage(0, 1).Unfetched })
}
