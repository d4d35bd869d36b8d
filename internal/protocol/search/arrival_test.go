package search_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/base/knownbug"
	"fernmoor.example/fernmoor/internal/lab/run/sim"
	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/runtime/link"
)

// arrive starts three new gateways on one side of a block. From the moment that each is acknowledged, the other side asks about it.
func (d blockedDistrict) arrive(t *testing.T, seed uint64, side int) (requests []districtRequest) {
	t.Helper()
	world, random := sim.NewWorld(sim.Settings{Seed: seed}), rand.New(rand.NewPCG(seed, 0))
	sides, ends := d.block(t, world, random)
	world.RunFor(20 * time.Second)
	var joiners []*sim.Node
	near, far := allBut(sides[side], ends...), sides[1-side]
	for _, i := range random.Perm(len(near))[:3] {
		joiners = append(joiners, world.Add(near[i].ID()+2, sim.FieldLink))
		joiners[len(joiners)-1].Start(near[i].Address())
	}
	world.Block(joiners, far)
	world.Block(far, joiners)
	for began := world.Now(); world.Now() < began+d.lasts; world.RunFor(d.gap) {
		if n := joiners[random.IntN(len(joiners))]; n.Status().Joined {
			r := districtRequest{Call: sim.LookupCall(n.ID()), origin: far[random.IntN(len(far))], askedAt: world.Now() - began, living: 1}
			if random.IntN(4) == 0 {
				r.Call = sim.RangeCall(skipplus.Range{From: n.ID() - 1, To: n.ID() + 1})
			}
			r.Timeout, requests = 10*time.Second, append(requests, r)
			r.origin.Ask(0, r.Call)
		}
	}
	world.RunFor(11 * time.Second)
	return requests
}

func TestAGatewayThatJoinsBehindATieIsNotDenied(t *testing.T) {
	t.Parallel()
	for _, tie := range []tieKind{onePair, bridgeInside, bridgeOutside} {
		for side := range 2 {
			t.Run(fmt.Sprintf("tie %d, side %d", tie, side), func(t *testing.T) {
				t.Parallel()
				requests := districtOf36(40*time.Second, blockedDistrict{tie: tie}).arrive(t, 1, side)
				if err := denials(requests); err != nil || len(requests) == 0 {
					t.Errorf("of %d: %v", len(requests), err)
				}
			})
		}
	}
}

// healInPart cuts a district off wholly, and then leaves it its tie.
func (d blockedDistrict) healInPart(t *testing.T, seed uint64, cutFor time.Duration) (requests []districtRequest) {
	t.Helper()
	world, random := sim.NewWorld(sim.Settings{Seed: seed}), rand.New(rand.NewPCG(seed, 0))
	sides, _ := d.block(t, world, random)
	heal := world.Partition(sides[0])
	world.RunFor(cutFor)
	heal()
	return d.askAcross(world, random, sides)
}

// askAcross has both sides ask about each other, once they have had time to calm down.
func (d blockedDistrict) askAcross(world *sim.World, random *rand.Rand, sides [2][]*sim.Node) (requests []districtRequest) {
	began := world.Now()
	for world.RunFor(calmAfter); world.Now() < began+d.lasts; world.RunFor(3 * d.gap) {
		near, far := sides[len(requests)%2], sides[1-len(requests)%2]
		r := districtRequest{Call: sim.LookupCall(far[random.IntN(len(far))].ID()), origin: near[random.IntN(len(near))], askedAt: world.Now() - began, living: 1}
		r.Timeout, requests = 10*time.Second, append(requests, r)
		r.origin.Ask(0, r.Call)
	}
	world.RunFor(11 * time.Second)
	return requests
}

func TestADistrictThatGetsOneLinkBackIsNotDenied(t *testing.T) {
	t.Parallel()
	for seed, cutFor := range []time.Duration{20 * time.Second, 90 * time.Second} {
		if err := denials(districtOf36(time.Minute, blockedDistrict{}).healInPart(t, uint64(seed+1), cutFor)); err != nil {
			t.Errorf("after a cut of %v: %v", cutFor, err)
		}
	}
}

func TestADistrictThatStartsBeforeItsLinkIsNotDenied(t *testing.T) {
	t.Parallel()
	for ahead, keepsDisks := range map[time.Duration]bool{9 * time.Second: true, 16 * time.Second: true, time.Minute: false} {
		d := districtOf36(time.Minute, blockedDistrict{})
		world, random := sim.NewWorld(sim.Settings{Seed: 2}), rand.New(rand.NewPCG(2, 0))
		sides, ends := d.block(t, world, random)
		heal := world.Partition(sides[0])
		for _, n := range sides[0] {
			n.PowerCut()
		}
		world.RunFor(time.Minute)
		for _, n := range sides[0] {
			if !keepsDisks {
				n.SetDisk(nil)
			}
			n.Start(ends[0].Address(), ends[1].Address(), sides[1][0].Address())
		}
		world.RunFor(ahead)
		heal()
		if err := denials(d.askAcross(world, random, sides)); err != nil {
			t.Errorf("%v ahead: %v", ahead, err)
		}
	}
}

func TestADistrictThatDoublesBehindATieIsNotDenied(t *testing.T) {
	t.Parallel()
	world := sim.NewWorld(sim.Settings{Seed: 1})
	sides, ends := districtOf36(0, blockedDistrict{}).block(t, world, rand.New(rand.NewPCG(1, 0)))
	world.RunFor(calmAfter)
	var joiners []*sim.Node
	for _, seed := range allBut(sides[0], ends...) {
		joiners = append(joiners, world.Add(seed.ID()+1, sim.FieldLink))
		joiners[len(joiners)-1].Start(seed.Address())
	}
	world.Block(joiners, sides[1])
	world.Block(sides[1], joiners)
	world.RunFor(calmAfter)
	for _, origin := range allBut(sides[1], ends...) {
		for _, n := range joiners {
			if !n.Status().Joined || origin.Lookup(n.ID()).Outcome == search.NotFound {
				t.Fatalf("%v denied %v, or that has not joined", origin.ID(), n.ID())
			}
		}
	}
}

// returnBehindTie has all of a district but its end lose power, and start again once the tie has lapsed. The far side asks about those that are acknowledged.
func (d blockedDistrict) returnBehindTie(t *testing.T, seed uint64) (requests []districtRequest) {
	t.Helper()
	world, random := sim.NewWorld(sim.Settings{Seed: seed}), rand.New(rand.NewPCG(seed, 0))
	sides, ends := d.block(t, world, random)
	hidden, far := allBut(sides[0], ends...), allBut(sides[1], ends...)
	world.RunFor(10 * time.Second)
	for _, n := range hidden {
		n.PowerCut()
	}
	world.RunFor(28 * time.Second)
	for _, n := range hidden {
		n.Start(ends[0].Address())
	}
	for began := world.Now(); world.Now() < began+25*time.Second; world.RunFor(100 * time.Millisecond) {
		if n := hidden[random.IntN(len(hidden))]; n.Status().Joined {
			r := districtRequest{Call: sim.LookupCall(n.ID()), origin: far[random.IntN(len(far))], askedAt: world.Now() - began, living: 1}
			r.origin.Ask(0, r.Call)
			requests = append(requests, r)
		}
	}
	world.RunFor(11 * time.Second)
	return requests
}

func (d blockedDistrict) mustReturnUndenied(t *testing.T) {
	t.Helper()
	for seed := range uint64(12) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			requests := d.returnBehindTie(t, seed)
			if err := denials(requests); err != nil || len(requests) == 0 {
				t.Errorf("of %d: %v", len(requests), err)
			}
		})
	}
}

func TestASmallSiteThatReturnsBehindAPairIsNotDenied(t *testing.T) {
	t.Parallel()
	blockedDistrict{fleet: 36, size: 3}.mustReturnUndenied(t)
}

// Repair seldom gets across that link, so only the end's view shows the far side who is back.
func TestADistrictThatReturnsBehindALossyPairIsNotDenied(t *testing.T) {
	t.Parallel()
	blockedDistrict{fleet: 36, size: 12, tieLink: link.Profile{Loss: 0.2}}.mustReturnUndenied(t)
}

// tieSecond blocks further gateways from all others, but for one pair.
func tieSecond(world *sim.World, second []*sim.Node, inner, outer *sim.Node) {
	others := allBut(world.Nodes(), second...)
	for _, between := range [][2][]*sim.Node{{allBut(second, inner), others}, {{inner}, allBut(others, outer)}} {
		world.Block(between[0], between[1])
		world.Block(between[1], between[0])
	}
}

func TestADistrictThatGetsOneLinkBackBesideAnotherTieIsNotDenied(t *testing.T) {
	t.Parallel()
	for seed, cutFor := range []time.Duration{20 * time.Second, 50 * time.Second, 100 * time.Second} {
		t.Run(fmt.Sprint(cutFor), func(t *testing.T) {
			t.Parallel()
			d := blockedDistrict{fleet: 48, size: 8, lasts: time.Minute, gap: time.Second / 24}
			world, random := sim.NewWorld(sim.Settings{Seed: uint64(seed)}), rand.New(rand.NewPCG(uint64(seed), 0))
			sides, ends := d.block(t, world, random)
			rest := allBut(sides[1], ends...)
			tied := rest[:12]
			world.RunFor(25 * time.Second)
			heal := world.Partition(tied)
			tieSecond(world, tied, rest[11], rest[12])
			world.RunFor(cutFor)
			heal()
			requests := d.askAcross(world, random, [2][]*sim.Node{tied, rest[12:]})
			if err := denials(requests); err != nil {
				t.Error(err)
			}
		})
	}
}

func TestLookupsCrossTheTiesOfTwoDistricts(t *testing.T) {
	t.Parallel()
	d := blockedDistrict{fleet: 48, size: 8, lasts: time.Minute, gap: time.Second / 24}
	world, random := sim.NewWorld(sim.Settings{Seed: 1}), rand.New(rand.NewPCG(1, 0))
	sides, ends := d.block(t, world, random)
	rest := allBut(sides[1], ends...)
	tieSecond(world, rest[:12], rest[11], rest[12])
	requests := d.askAcross(world, random, [2][]*sim.Node{sides[0], rest[:12]})
	if err := errors.Join(denials(requests), anyThat(requests, "were refused", districtRequest.refused)); err != nil {
		t.Error(err)
	}
}

// move has a gateway of the district crash, and return at once at a new address. Both sides go on asking about it.
func (d blockedDistrict) move(t *testing.T, seed uint64) (requests []districtRequest) {
	t.Helper()
	world, random := sim.NewWorld(sim.Settings{Seed: seed}), rand.New(rand.NewPCG(seed, 0))
	sides, ends := d.block(t, world, random)
	world.RunFor(calmAfter)
	near := allBut(sides[0], ends...)
	mover := near[random.IntN(len(near))]
	mover.PowerCut()
	mover.Readdress(world.Address(d.fleet))
	mover.Start(ends[0].Address())
	origins := allBut(world.Nodes(), mover)
	for began := world.Now(); world.Now() < began+d.lasts; world.RunFor(3 * d.gap) {
		r := districtRequest{Call: sim.LookupCall(mover.ID()), origin: origins[random.IntN(len(origins))], askedAt: world.Now() - began}
		if mover.Status().Joined {
			r.living = 1
		}
		r.Timeout, requests = 10*time.Second, append(requests, r)
		r.origin.Ask(0, r.Call)
	}
	world.RunFor(11 * time.Second)
	return requests
}

func TestAGatewayThatMovesBesideATieIsSoonFound(t *testing.T) {
	t.Parallel()
	var requests []districtRequest
	for seed := range uint64(4) { // about one in three has no refusal
		requests = append(requests, districtOf36(40*time.Second, blockedDistrict{}).move(t, seed)...)
	}
	if err := denials(requests); err != nil {
		t.Error(err)
	}
	knownbug.Always(t, "n-busy-bridge-refuses-ranges", anyThat(requests, "were refused", districtRequest.refused))
}
