package sim

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/runtime/link"
)

var slowRadio = link.Profile{DelayMs: 60, JitterMs: 15, Loss: 0.01, KbitS: 128}

// setLink changes a link without telling its gateway.
func setLink(n *Node, profile link.Profile) {
	n.baseProfile = profile
	n.setDegradations(nil)
}

// sendRate has a gateway ask more than a slow link carries, and returns what it sends in kbit/s once it has had time to adapt.
func (f fleet) sendRate(origin *Node, targets []*Node) float64 {
	const adapt, measure = 8 * time.Second, 5 * time.Second
	for _, target := range targets {
		f.schedule(adapt+measure, 250/len(targets), []*Node{origin}, *LookupCall(target.ID()))
		f.RunFor(7 * time.Millisecond)
	}
	f.RunFor(adapt)
	before := origin.Meter().PacketBytes
	f.RunFor(measure)
	return float64(origin.Meter().PacketBytes-before) * 8 / 1000 / measure.Seconds()
}

func TestAGatewayFollowsItsLinksRateDownAndUp(t *testing.T) {
	f, nodes := convergedFleet(t, fieldFleet)
	f.forbid("a living gateway was evicted", func(_ *Node, e base.Event) bool { return e.Kind == base.EventPeerLost })
	origin, targets := nodes[7], nodes[10:20]
	unhindered := f.sendRate(origin, targets)

	setLink(origin, slowRadio)
	if rate := f.sendRate(origin, targets); rate < 0.6*slowRadio.KbitS || rate > 1.2*slowRadio.KbitS {
		t.Errorf("it sends %.0f kbit/s into a link of %.0f, and %.0f into a field link", rate, slowRadio.KbitS, unhindered)
	}
	setLink(origin, FieldLink)
	if rate := f.sendRate(origin, targets); rate < 0.9*unhindered {
		t.Errorf("back on a field link it sends %.0f kbit/s, against %.0f before", rate, unhindered)
	}
}

// Most who ask for a dead district do not know its flanks, so their queries funnel through the gateways near those.
func TestLookupsForADeadDistrictDoNotHoldUpItsRepair(t *testing.T) {
	const limit = 25 * time.Second
	f, nodes := convergedFleet(t, 2000)
	for _, n := range nodes {
		setLink(n, slowRadio)
	}
	district := nodes[800:1200]
	for _, n := range district {
		n.PowerCut()
	}
	living := f.Up()
	for i := range 100 {
		f.schedule(limit, 20, living[i*16:], *LookupCall(district[i*4].ID()))
		f.RunFor(time.Millisecond / 2)
	}
	if !f.RunUntil(limit, f.Exact) {
		t.Fatal(f.Differences())
	}
}

// The rest of the 100 bytes a second at 60,000 goes to the far neighbors, of which a small fleet has fewer.
func TestAdjacentNeighborsShareOneBriefExchange(t *testing.T) {
	const period, mostBytesPerSecond = time.Minute, 75
	f, nodes := convergedFleet(t, fieldFleet)
	inner, sent := nodes[1:len(nodes)-1], make([]int, len(nodes))
	for i, n := range inner {
		n.OnSend = func(to netip.AddrPort, datagram []byte) {
			if to == nodes[i].Address() || to == nodes[i+2].Address() {
				sent[i] += link.PacketBytes(to, len(datagram))
			}
		}
	}
	f.RunFor(period)
	total := 0
	for _, bytes := range sent {
		total += bytes
	}
	if rate := float64(total) / period.Seconds() / float64(len(inner)); rate > mostBytesPerSecond || rate < mostBytesPerSecond/2 {
		t.Errorf("a gateway sends them %.1f bytes a second", rate)
	}
}

// Queries for a dead district all tend toward its survivors. Each call is one attempt, with time for two round trips.
func TestASlowSurvivorIsSparedTheCrowdForItsDistrict(t *testing.T) {
	t.Parallel()
	for seed := uint64(1); seed <= 3; seed++ {
		calls := askForASlowSurvivor(t, seed)
		missed := slices.DeleteFunc(slices.Clone(calls), func(c *Call) bool { return c.Answer.Outcome == search.Found })
		if 4*len(missed) > len(calls) {
			t.Errorf("seed %d: %d of %d lookups did not find it", seed, len(missed), len(calls))
		}
	}
}

// askForASlowSurvivor returns the lookups of one that were made while its district was repaired under a crowd.
func askForASlowSurvivor(t *testing.T, seed uint64) []*Call {
	t.Helper()
	const period = 40 * time.Second
	f, nodes := newFleet(t, Settings{Seed: seed}, 400)
	f.must(f.Converge(nodes))
	district, survivor := nodes[160:240], nodes[200]
	setLink(survivor, link.Profile{DelayMs: 350, JitterMs: 60, Loss: 0.02, KbitS: 64})
	f.RunFor(time.Minute)
	for _, n := range except(district, survivor) {
		n.PowerCut()
	}
	origins := except(f.Up(), survivor)
	for i, n := range nodes[185:215] {
		f.schedule(period, 4, origins[i*8:], *LookupCall(n.ID() + 1))
	}
	calls := f.schedule(period, 2, origins, *LookupCall(survivor.ID()))
	if !f.RunUntil(period, f.Exact) {
		t.Error(f.Differences())
	}
	return f.finish(calls)
}

// The weather begins with suspects and an alarm, so load, delay and loss all rise together, as on a link that fills.
func TestLossAndJitterOnAnEmptyLinkCostNoRate(t *testing.T) {
	f, nodes := convergedFleet(t, 200)
	wet := nodes[40:120]
	f.Degrade(wet, link.Profile{DelayMs: 70, JitterMs: 130, Loss: 0.09})
	f.schedule(15*time.Second, 8, wet, *RangeCall(skipplus.Range{From: wet[20].ID(), To: wet[50].ID()}))
	held := 0
	for range 15 {
		f.RunFor(time.Second)
		for _, n := range wet {
			if n.Status().Link.Rate < FieldLink.KbitS*1000/8/2 {
				held++
			}
		}
	}
	if share := float64(held) / float64(15*len(wet)); share > 0.05 {
		t.Errorf("they hold back for %.0f%% of the time", 100*share)
	}
}

func TestAPathOfSecondsCostsABusyGatewayNoRate(t *testing.T) {
	f, nodes := convergedFleet(t, 150)
	distant := nodes[110:111]
	f.Degrade(distant, link.Profile{DelayMs: 1500})
	f.schedule(20*time.Second, 55, nodes, *LookupCall(distant[0].ID()))
	f.RunFor(20 * time.Second)
	if estimate := distant[0].Status().Link; estimate.Rate < FieldLink.KbitS*1000/8/2 {
		t.Errorf("%+v", estimate)
	}
}

func TestARadioKnowsItsRateWhileIdleAndFromItsFirstDatagramAfterARestart(t *testing.T) {
	t.Parallel()
	f, nodes := newFleet(t, Settings{Seed: 1}, 60)
	radios := nodes[20:40]
	for _, n := range radios {
		setLink(n, slowRadio)
	}
	f.must(f.Converge(nodes))
	for _, n := range radios[:10] {
		n.Start()
	}
	for _, n := range nodes {
		if share := n.Status().Link.Rate / (n.baseProfile.KbitS * 1000 / 8); share < 0.75 || share > 1.2 {
			t.Errorf("on %.0f kbit/s, %v plans with %.2f of that", n.baseProfile.KbitS, n.ID(), share)
		}
	}
}
