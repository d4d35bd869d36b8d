package sim

// Each test here is a way in which a similar directory has failed in the field.

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/lab/judge/oracle"
	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/gateway"
	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

const (
	fieldFleet = 24
	spareSlot  = 1000
)

func TestFieldAnotherGatewayTakesADeadOnesAddress(t *testing.T) {
	f, nodes := convergedFleet(t, fieldFleet)
	dead, heir := nodes[7], f.Add(nodes[7].ID()+1, FieldLink)
	dead.PowerCut()
	heir.Readdress(dead.Address())
	heir.Start(nodes[0].Address())

	f.mustNeverGet(search.Found, f.keepAsking(30*time.Second, f.Up(), dead.ID()))
	f.mustSettle(f.Up())
	f.mustFind(nodes[20], heir)
	if answer := nodes[20].Lookup(dead.ID()); answer.Outcome != search.NotFound {
		t.Errorf("the dead id gives %+v, want not-found", answer)
	}
}

func TestFieldAnIDComesBackAtANewAddress(t *testing.T) {
	f, nodes := convergedFleet(t, fieldFleet)
	mover := nodes[7]
	mover.PowerCut()
	mover.Readdress(f.Address(spareSlot))
	mover.Start(nodes[0].Address())

	f.mustJoin(mover)
	f.forbid("conflict with its old self", func(_ *Node, e base.Event) bool { return e.Kind == base.EventUnjoined })
	for _, origin := range nodes {
		f.mustFind(origin, mover)
	}
	f.mustSettle(nodes)
	if warns(mover, base.WarnDuplicateID) {
		t.Error("it takes its old self for a twin")
	}
}

func TestFieldPeersKeepReintroducingRemovedGateways(t *testing.T) {
	f, nodes := convergedFleet(t, fieldFleet)
	removed, rest := nodes[5:9], except(nodes, nodes[5:9]...)
	idle := f.bytesPerSecond(2 * time.Minute)
	for _, n := range removed {
		n.PowerCut()
	}
	f.mustSettle(rest)

	f.forbid("a ghost became a neighbor", func(_ *Node, e base.Event) bool { return e.Kind == base.EventNeighborAdded })
	for i := range 60 {
		rest[i%len(rest)].Introduce(removed[i%len(removed)].Pointer())
		f.RunFor(time.Second)
	}
	f.mustSettle(rest)
	f.RunFor(time.Minute)
	// Lost peers are probed forever, at a low rate.
	if after := f.bytesPerSecond(2 * time.Minute); after > 1.5*idle {
		t.Errorf("traffic stays at %.0f bytes/s a gateway; idle was %.0f", after, idle)
	}
}

func TestFieldAnOutageOutlastsBothSidesMemory(t *testing.T) {
	f, nodes := convergedFleet(t, 12)
	heal := f.Partition(nodes[:4])
	f.RunFor(30 * time.Minute)
	for _, n := range nodes {
		n.Stop()
		f.RunFor(10 * time.Second)
		n.Start()
		f.RunFor(5 * time.Minute)
	}
	f.mustSettle(nodes[:4])
	f.mustSettle(nodes[4:])
	heal()
	f.must(f.Settle(f.Expected(), 10*time.Minute))
}

func TestFieldTheFirstSeedRestartsEmptyAndAlone(t *testing.T) {
	for _, outage := range []time.Duration{0, 5 * time.Minute} {
		t.Run(outage.String(), func(t *testing.T) {
			f, nodes := convergedFleet(t, fieldFleet)
			seed := nodes[0]
			seed.PowerCut()
			f.RunFor(outage)
			seed.SetDisk(nil)
			seed.Start(seed.Address())

			f.mustNeverGet(search.NotFound, f.keepAsking(time.Minute, []*Node{seed}, nodes[15].ID()))
			f.mustSettle(nodes)
			f.mustFind(nodes[15], seed)
		})
	}
}

func TestFieldAMachineMovesToAnotherFleet(t *testing.T) {
	f, nodes := convergedFleet(t, fieldFleet)
	mover, stranger := nodes[7], f.Add(5, FieldLink)
	mover.PowerCut()
	mover.Config.Network, stranger.Config.Network = "other", "other"
	stranger.Start()
	mover.Start(stranger.Address())

	f.mustSettle(except(nodes, mover))
	f.mustSettle([]*Node{mover, stranger})
	if counters := mover.Status().Counters; counters.Foreign == 0 {
		t.Errorf("no foreign datagram was counted: %+v", counters)
	}
}

func TestFieldANeighborListOutgrowsOnePacket(t *testing.T) {
	// A datagram fits IPv4's smallest MTU. Over IPv6, a relayed one may name one longer address more than there is room for.
	const size, fitsIPv4, longerAddress = 80, 576 - 20 - 8, 16 - 4
	for ipv6, most := range map[bool]int{false: fitsIPv4, true: fitsIPv4 + longerAddress} {
		t.Run(fmt.Sprint("IPv6 ", ipv6), func(t *testing.T) {
			t.Parallel()
			f, _ := newFleet(t, Settings{Seed: 1, IPv6: ipv6}, 0)
			// With one value of the first bit missing, everyone is everyone's neighbor.
			for id := skipplus.ID(0); len(f.Nodes()) < size; id += skipplus.MaxID / 1000 {
				if oracle.Bits(skipplus.DefaultNetwork, id)>>63 == 0 {
					f.Add(id, FieldLink).Start(f.Address(0))
				}
			}
			f.mustSettle(f.Nodes())
			if stable, _ := f.Nodes()[0].TableSize(); stable != size-1 {
				t.Errorf("a gateway has %d neighbors, want %d", stable, size-1)
			}
			if largest := f.Meter().LargestDatagram; largest > most {
				t.Errorf("a datagram had %d bytes, and the limit is %d", largest, most)
			}
		})
	}
}

func TestFieldAGatewayIsPausedFor30Seconds(t *testing.T) {
	f, nodes := convergedFleet(t, fieldFleet)
	sleeper, newcomer := nodes[7], f.Add(nodes[7].ID()+1, FieldLink)
	wakeAt := f.Now() + 30*time.Second
	sleeper.Pause()
	newcomer.Start(nodes[0].Address())
	f.mustJoin(newcomer)
	f.RunTo(wakeAt)

	f.forbid("eviction on waking", func(n *Node, e base.Event) bool { return n == sleeper && e.Kind == base.EventPeerLost })
	sleeper.Resume()
	around := RangeCall(skipplus.Range{From: sleeper.ID(), To: nodes[8].ID()})
	sleeper.Ask(0, around)
	f.mustNeverGet(search.NotFound, f.keepAsking(10*time.Second, []*Node{sleeper}, newcomer.ID()))
	if around.Answer.Outcome == search.Complete && !slices.Contains(around.Answer.Members, newcomer.Pointer()) {
		t.Errorf("a range came from its old view: %+v", around.Answer)
	}
	f.mustSettle(f.Up())
}

func TestFieldAGatewayCanSendButNotReceive(t *testing.T) {
	f, nodes := convergedFleet(t, fieldFleet)
	deaf := nodes[7]
	unblock := f.Block(nodes, []*Node{deaf})
	f.mustSettle(except(nodes, deaf))

	f.forbid("flapping", func(n *Node, _ base.Event) bool { return n != deaf })
	f.RunFor(5 * time.Minute)
	f.mustWarn(deaf, base.WarnIsolated)

	f.OnEvent = nil
	unblock()
	f.mustSettle(nodes)
}

func TestFieldAClockJumps(t *testing.T) {
	f, nodes := convergedFleet(t, fieldFleet)
	f.forbid("a change", func(*Node, base.Event) bool { return true })
	nodes[7].JumpClock(365 * 24 * time.Hour)
	f.RunFor(2 * time.Minute)
	f.mustFind(nodes[7], nodes[20])
	f.mustFind(nodes[20], nodes[7])
}

func TestFieldACounterIsWipedOrCorrupted(t *testing.T) {
	f, nodes := convergedFleet(t, fieldFleet)
	var junk []wire.Pointer
	for i, n := range nodes {
		junk = append(junk, wire.Pointer{ID: n.ID(), Address: f.Address(i + i%2)})
	}
	for _, n := range nodes {
		n.Scramble(junk)
	}
	wiped := nodes[7]
	wiped.PowerCut()
	wiped.SetDisk(nil)
	wiped.Start(nodes[0].Address())

	f.mustSettle(nodes)
	for _, n := range nodes {
		f.mustFind(wiped, n)
		f.mustFind(n, wiped)
	}
}

func TestFieldChurnGrowsNoTableAndLosesNoLastLink(t *testing.T) {
	f, nodes := convergedFleet(t, fieldFleet)
	outsider := f.Add(nodes[7].ID()+1, FieldLink)
	outsider.Start()
	outsider.Introduce(nodes[20].Pointer())
	for wave := range 10 {
		ghosts := make([]wire.Pointer, 1000)
		for i := range ghosts {
			number := wave*len(ghosts) + i
			ghosts[i] = wire.Pointer{ID: outsider.ID() + 1 + skipplus.ID(number), Address: f.Address(spareSlot + number)}
		}
		outsider.Introduce(ghosts...)
		nodes[wave].Start()
		f.RunFor(10 * time.Millisecond)
	}
	f.mustSettle(f.Up())
	if peak := f.Meter().PeakPointers; peak > gateway.MaxPointers {
		t.Errorf("a table held %d pointers", peak)
	}
}

func TestFieldARestoredImageRunsBesideItsOriginal(t *testing.T) {
	f, nodes := convergedFleet(t, fieldFleet)
	original, clone := nodes[7], f.Add(nodes[7].ID(), FieldLink)
	f.forbid("the clone displaced the original", func(_ *Node, e base.Event) bool {
		return e.Kind == base.EventJoined || e.Kind == base.EventUnjoined
	})
	clone.SetDisk(original.Disk())
	clone.Start(nodes[0].Address())

	f.mustWarn(clone, base.WarnDuplicateID)
	f.mustWarn(original, base.WarnDuplicateID)
	f.RunFor(2 * time.Minute)
	for _, origin := range nodes {
		f.mustFind(origin, original)
	}
}

func TestFieldTwinsMeetInAMerge(t *testing.T) {
	f, nodes := convergedFleet(t, fieldFleet)
	others := []*Node{f.Add(nodes[7].ID(), FieldLink)}
	for _, n := range nodes[:10] {
		others = append(others, f.Add(n.ID()+1, FieldLink))
	}
	f.must(f.Converge(others))
	nodes[0].Introduce(others[5].Pointer())
	f.RunFor(repairLimit)

	winner, loser := nodes[7], others[0]
	if !winner.Status().Joined {
		winner, loser = loser, winner
	}
	if !winner.Status().Joined || loser.Status().Joined {
		t.Fatalf("want exactly one twin joined:\n%+v\n%+v", winner.Status(), loser.Status())
	}
	for _, origin := range except(f.Up(), loser) {
		f.mustFind(origin, winner)
	}
	if overlay := Expect(except(f.Up(), loser)); !f.RunUntil(repairLimit, overlay.Exact) {
		t.Error(overlay.Differences())
	}
}

func TestFieldACloneThatTakesOverIsNeverAPlainAnswer(t *testing.T) {
	f, nodes := convergedFleet(t, fieldFleet)
	original, clone := nodes[7], f.Add(nodes[7].ID(), FieldLink)
	feeder := skipplus.Range{From: nodes[2].ID(), To: nodes[20].ID()}
	expect := func(want ...wire.Pointer) {
		t.Helper()
		f.RunFor(time.Minute)
		var calls []*Call
		for i := range 4000 { // enough to be gathered
			calls = append(calls, [...]*Call{LookupCall(original.ID()), RangeCall(feeder)}[i%2])
			nodes[8+i/2%(len(nodes)-8)].Ask(f.Now()+time.Duration(i)*4*time.Millisecond, calls[i])
		}
		f.Await(calls...)
		sure := slices.DeleteFunc(calls, func(call *Call) bool { return call.Answer.Outcome == search.Retry })
		wrong := slices.IndexFunc(sure, func(call *Call) bool { return !slices.Equal(call.Answer.Conflict, want) })
		if wrong >= 0 {
			t.Fatalf("got %+v, want the conflict %v", sure[wrong].Answer, want)
		} else if len(sure) < 3000 {
			t.Fatalf("only %d sure answers", len(sure))
		}
	}
	clone.Start(nodes[0].Address())
	expect(original.Pointer(), clone.Pointer())
	original.PowerCut()
	f.RunFor(15 * time.Second)
	original.Start()
	expect(clone.Pointer(), original.Pointer())
	clone.Stop()
	expect()
}

func TestFieldTheAdvertisedAddressIsUnusable(t *testing.T) {
	f, nodes := convergedFleet(t, fieldFleet)
	hidden := f.Add(nodes[7].ID()+1, FieldLink)
	hidden.Config.Advertise = f.Address(spareSlot)
	f.forbid("an acknowledgement", func(_ *Node, e base.Event) bool { return e.Kind == base.EventJoined })
	hidden.Start(nodes[0].Address())

	f.mustWarn(hidden, base.WarnUnreachableAddress)
	f.mustNeverGet(search.Found, f.keepAsking(30*time.Second, nodes, hidden.ID()))
}

func TestFieldPowerFailsWhilePeersAreSaved(t *testing.T) {
	f, nodes := convergedFleet(t, fieldFleet)
	victim := nodes[7]
	victim.PowerCut()
	victim.TearDisk()
	// At a new address, and with no seed, the disk is its only way in.
	victim.Readdress(f.Address(spareSlot))
	victim.Start()
	f.mustSettle(nodes)
}

func TestFieldAKeyIsRotatedWhileSomeGatewaysAreOff(t *testing.T) {
	f, nodes := convergedFleet(t, fieldFleet)
	early, late, newKey := nodes[7], nodes[15], wire.Key{2}
	// One that is off may be evicted, if its goodbye is lost.
	f.forbid("the rotation caused an eviction", func(_ *Node, e base.Event) bool {
		return e.Kind == base.EventPeerLost && f.At(e.Peer.Address) != nil
	})
	early.Stop()
	late.Stop()
	f.mustSettle(f.Up())
	rotate := func(keys ...wire.Key) {
		for _, n := range f.Up() {
			n.SetKeys(keys...)
			f.mustFind(nodes[0], n)
		}
	}
	rotate(FleetKey, newKey)
	early.Start()
	f.mustSettle(f.Up())
	rotate(newKey, FleetKey)
	rotate(newKey)
	f.OnEvent = nil

	late.Start(nodes[0].Address())
	f.mustWarn(nodes[0], base.WarnRetiredKey)
	f.mustWarn(late, base.WarnWrongKey)
	late.SetKeys(newKey)
	f.mustSettle(nodes)
}
