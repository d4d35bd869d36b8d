package contact_test

import (
	"net/netip"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/coretest"
	"fernmoor.example/fernmoor/internal/protocol/safety"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// claim has a gateway call, and echo the challenge that follows.
func (f *fixture) claim(pointer wire.Pointer) {
	f.hear(pointer, wire.Sync{Nonce: base.TryMask + 1, Wanted: true})
	f.run(50 * time.Millisecond)
	f.hear(pointer, wire.Sync{Echo: f.asked[pointer.Address], Wanted: true})
	f.run(50 * time.Millisecond)
}

func TestRunsThatFollowEachOtherAtTwoAddressesAreNoTwins(t *testing.T) {
	f, holder, second := newFixture(), coretest.Peer(20), wire.Pointer{ID: 20, Address: coretest.Peer(21).Address}
	f.befriend(holder)
	f.claim(second)
	witnessed := false
	f.sent = func(_ netip.AddrPort, message wire.Message) {
		if m, ok := message.(*wire.Twin); ok && m.Witnessed {
			witnessed = true
		}
	}
	third := f.sender(holder)
	third.Boot += 1000
	echo := func() {
		var probe wire.Sync
		f.Detector.Try(f.Table.Neighbors.At(holder), &probe)
		f.Exchange.OnSync(third, &wire.Sync{Echo: probe.Nonce, Wanted: true})
		f.Self.RepairSoon()
		f.run(50 * time.Millisecond)
	}
	echo()
	if echo(); witnessed {
		t.Fatal("a run that may have ended is called a twin")
	}
	f.claim(second)
	if echo(); !witnessed {
		t.Error("one that still answers is not")
	}
}

func TestAClaimantWaitsForAStaleViewOnlyAsLongAsAnEchoTakes(t *testing.T) {
	f, moved := newFixture(), wire.Pointer{ID: 20, Address: coretest.Peer(21).Address}
	f.befriend(coretest.Peer(30))
	f.showView(coretest.Peer(30), []wire.Pointer{coretest.Peer(20)})
	began := f.Self.Now
	for f.Table.Neighbors.At(moved) == nil && f.Self.Now < began+safety.Patience {
		f.claim(moved)
	}
	if waited := f.Self.Now - began; waited < safety.HolderEchoes || waited > safety.HolderEchoes+time.Second {
		t.Errorf("it waited %v", waited)
	}
}

func TestAnIdThatViewsListElsewhereIsNotGivenToTheFirstClaimant(t *testing.T) {
	f, twin := newFixture(), wire.Pointer{ID: 20, Address: coretest.Peer(21).Address}
	f.befriend(coretest.Peer(30))
	f.showView(coretest.Peer(30), []wire.Pointer{coretest.Peer(20)})
	f.claim(twin)
	if f.Table.Neighbors.At(twin) != nil {
		t.Fatal("the twin is held before the holder could answer")
	}
	f.showView(coretest.Peer(30), nil)
	f.run(time.Second)
	if f.claim(twin); f.Table.Neighbors.At(twin) == nil {
		t.Error("it is still kept out when no view lists the other")
	}
}

func TestANewRunThatAnswersTheOldOnesProbesFromAnotherAddressIsNoRival(t *testing.T) {
	for name, answers := range map[string]bool{"it answers the probe": true, "it has not seen it": false} {
		f, holder, second := newFixture(), coretest.Peer(20), wire.Pointer{ID: 20, Address: coretest.Peer(21).Address}
		f.befriend(holder)
		f.claim(second)
		var probe wire.Sync
		if f.Detector.Try(f.Table.Neighbors.At(holder), &probe); !answers {
			probe.Nonce += base.TryMask + 1
		}
		f.hear(second, wire.Sync{Echo: probe.Nonce, Wanted: true})
		f.run(50 * time.Millisecond)
		if f.claim(second); (f.Table.Neighbors.At(second) != nil) != answers {
			t.Errorf("%s: the id is held at %v", name, f.Table.Neighbors.Find(20).Address)
		}
	}
}

func TestARivalOfAnEarlierRunIsNoTwinOfTheNext(t *testing.T) {
	f, holder, second := newFixture(), coretest.Peer(20), wire.Pointer{ID: 20, Address: coretest.Peer(21).Address}
	f.befriend(holder)
	f.claim(second)
	f.sent = func(_ netip.AddrPort, message wire.Message) {
		if m, ok := message.(*wire.Twin); ok && m.Witnessed {
			t.Fatal("a run that may have ended is called a twin")
		}
	}
	// The third run calls before it is probed, so its first echo is no news.
	third := f.sender(holder)
	third.Boot += 1000
	f.Table.Neighbors.At(holder).Boot = third.Boot
	for range 2 {
		var probe wire.Sync
		f.Detector.Try(f.Table.Neighbors.At(holder), &probe)
		f.Exchange.OnSync(third, &wire.Sync{Echo: probe.Nonce, Wanted: true})
		f.Self.RepairSoon()
		f.run(50 * time.Millisecond)
	}
}

// Word of a twin names no id, so the gateway that has the address by now would take it for its own, and fall silent.
func TestOnlyAClaimantIsToldThatItsIDIsHeld(t *testing.T) {
	f, former := newFixture(), wire.Pointer{ID: 20, Address: coretest.Peer(21).Address}
	f.befriend(coretest.Peer(20))
	told := false
	f.sent = func(_ netip.AddrPort, message wire.Message) {
		_, contests := message.(*wire.Twin)
		told = told || contests
	}
	f.Introduce([]wire.Pointer{former})
	if f.run(time.Second); f.asked[former.Address] == 0 || told {
		t.Fatalf("the former address had the challenge %x, and word of a twin: %v", f.asked[former.Address], told)
	}
	if f.claim(former); !told {
		t.Error("a claimant is not told")
	}
}
