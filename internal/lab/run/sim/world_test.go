package sim

import (
	"strings"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/gateway"
	"fernmoor.example/fernmoor/internal/runtime/link"
)

func pairOn(t *testing.T, profile link.Profile) (f fleet, a, b *Node) {
	t.Helper()
	f, _ = newFleet(t, Settings{Seed: 1}, 0)
	a, b = f.Add(1, profile), f.Add(2, profile)
	f.must(f.Converge(f.Nodes()))
	return f, a, b
}

func timeLookup(origin, target *Node) time.Duration {
	call := LookupCall(target.ID())
	origin.await(call)
	return call.Ended - call.Began
}

func received(n *Node) uint64 { return n.Counters().ReceivedDatagrams }

func TestADatagramPaysTheLinksOfBothEnds(t *testing.T) {
	f, a, b := pairOn(t, link.Profile{DelayMs: 20})
	if took := timeLookup(a, b); took != 80*time.Millisecond {
		t.Errorf("a round trip took %v, want 80ms", took)
	}
	undegrade := f.Degrade([]*Node{b}, link.Profile{DelayMs: 5})
	if took := timeLookup(a, b); took != 90*time.Millisecond {
		t.Errorf("a degraded round trip took %v, want 90ms", took)
	}
	undegrade()
	if took := timeLookup(a, b); took != 80*time.Millisecond {
		t.Errorf("a restored round trip took %v, want 80ms", took)
	}
}

func TestAPerfectLinkStillTakesTime(t *testing.T) {
	_, a, b := pairOn(t, link.Profile{})
	if took := timeLookup(a, b); took != 2*minTransit {
		t.Errorf("a round trip took %v, want %v", took, 2*minTransit)
	}
}

func TestABlockDropsOneWay(t *testing.T) {
	f, a, b := pairOn(t, link.Profile{})
	f.Block([]*Node{a}, []*Node{b})
	f.RunFor(time.Millisecond)
	atA, atB := received(a), received(b)
	f.RunFor(time.Minute)
	if received(a) == atA || received(b) != atB {
		t.Errorf("the sender got %d and the blocked one %d, want some and none", received(a)-atA, received(b)-atB)
	}
}

func TestDuplicatesArriveTwice(t *testing.T) {
	f, a, b := pairOn(t, link.Profile{})
	f.Mischief.Duplicate = 1
	sent, got := a.Meter().Datagrams, received(b)
	f.RunFor(time.Minute)
	if sent, got = a.Meter().Datagrams-sent, received(b)-got; sent == 0 || got != 2*sent {
		t.Errorf("%d datagrams arrived as %d", sent, got)
	}
}

func TestAPausedGatewayIsSilentAndThenReadsItsSocket(t *testing.T) {
	f, a, b := pairOn(t, link.Profile{})
	b.Pause()
	sent, got := b.Meter().Datagrams, received(b)
	call := LookupCall(a.ID())
	b.await(call)
	f.keepAsking(time.Minute, []*Node{a}, b.ID())
	if !call.Aborted || call.Ended != call.Began+call.Timeout || b.Meter().Datagrams != sent || received(b) != got {
		t.Fatalf("it was not frozen: %+v", call)
	}
	b.Resume()
	if kept := received(b) - got; kept == 0 || kept > socketDatagrams {
		t.Errorf("its socket kept %d datagrams", kept)
	}
}

func TestAPowerCutAbortsCalls(t *testing.T) {
	f, a, b := pairOn(t, FieldLink)
	call := LookupCall(b.ID())
	a.Ask(0, call)
	f.RunFor(time.Millisecond)
	a.PowerCut()
	if !f.Await(call) || !call.Aborted {
		t.Errorf("the call was not aborted: %+v", call)
	}
}

func TestTheMeterAgreesWithTheCore(t *testing.T) {
	f, _ := convergedFleet(t, 30)
	meter, counters := f.Meter(), f.Counters()
	if meter.Datagrams != counters.SentDatagrams || meter.PeakDatagrams < 1 || meter.PeakDatagrams > gateway.DefaultBudget {
		t.Errorf("meter %+v, counters %+v", meter, counters)
	}
}

func TestDifferencesNameTheWrongTables(t *testing.T) {
	f, nodes := convergedFleet(t, 3)
	if !f.Exact() || f.Differences() != "" {
		t.Fatal(f.Differences())
	}
	nodes[1].PowerCut()
	if want := "extra=[{" + nodes[1].ID().String(); f.Exact() || !strings.Contains(f.Differences(), want) {
		t.Errorf("got %q, want it to hold %q", f.Differences(), want)
	}
}

func TestSlotIsTheInverseOfAddress(t *testing.T) {
	v4, v6 := NewWorld(Settings{}), NewWorld(Settings{IPv6: true})
	for _, slot := range []int{0, 255, 65536, 1<<24 - 2} {
		if v4.Slot(v4.Address(slot)) != slot || v6.Slot(v6.Address(slot)) != slot || v4.Slot(v6.Address(slot)) != -1 {
			t.Errorf("slot %d: %v, %v", slot, v4.Address(slot), v6.Address(slot))
		}
	}
}
