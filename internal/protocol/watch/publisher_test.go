package watch

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/coretest"
	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

func (r *rig) subscribe(id skipplus.ID, run uint32) {
	r.publisher.OnSubscribe(r.sender(id).Address, &wire.Subscribe{Nonce: uint32(id) << 5, At: coretest.Peer(ownID).Address, Seconds: 60, Run: run})
}

func TestASubscriptionBringsNewsOfEachChangeUntilItEnds(t *testing.T) {
	r := newRig(t)
	r.subscribe(7, 0)
	first := r.run(time.Second)[0].message.(*wire.Update)
	r.subscribe(7, first.Run)
	if again := r.run(time.Second)[0].message.(*wire.Update); string(first.Profile) != "profile" || len(again.Profile) > 0 || again.Run != first.Run {
		t.Errorf("got %+v, then %+v", first, again)
	}
	if sent := r.run(20 * time.Second); len(sent) > 0 {
		t.Errorf("%d were sent with nothing changed", len(sent))
	}
	neighbor := r.Table.Neighbors[0]
	r.publisher.Departing(neighbor, &wire.Goodbye{Boot: 9})
	r.Table.Remove(neighbor, overlay.Departed)
	sent := r.run(time.Second / 2)
	r.subscribe(7, first.Run)
	sent = slices.DeleteFunc(append(sent, r.run(30*time.Second)...), func(l letter) bool { return l.message.(*wire.Update).Nonce != 0 })
	if len(sent) != 1+len(repeatGaps) || sent[0].message.(*wire.Update).Sides[base.Right] != (wire.Adjacent{Departed: wire.Departure{ID: neighbor.ID, Boot: 9}}) {
		t.Errorf("got %d, first %+v", len(sent), sent[0].message)
	}
	if farewells := r.publisher.Farewells(); len(farewells) != 1 {
		t.Errorf("the goodbye goes to %v", farewells)
	}
	r.run(40 * time.Second)
	r.Table.Add(neighbor.Pointer, neighbor.Bits)
	if len(r.run(time.Second)) > 0 {
		t.Error("news came after the subscription had ended")
	}
}

func TestNewsIsRepeatedForMinutesUntilItsSubscriberAsks(t *testing.T) {
	r := newRig(t)
	r.publisher.OnSubscribe(r.sender(7).Address, &wire.Subscribe{Nonce: 1 << 5, At: coretest.Peer(ownID).Address, Seconds: 3600})
	r.run(time.Second)
	r.Table.Add(coretest.Peer(ownID-1), 0)
	if sent := r.run(10 * time.Minute); len(sent) < 1+len(repeatGaps)+lateRounds || len(sent) > 2+len(repeatGaps)+lateRounds { // one detour may be double
		t.Errorf("%d were sent", len(sent))
	}
}

// reached counts what each address gets of a popular gateway's messages, once a second gateway has passed them all on.
func reached(t *testing.T, sent []letter) (got map[netip.AddrPort]int, refused int) {
	got = map[netip.AddrPort]int{}
	courier := newRig(t)
	for _, l := range sent {
		courier.publisher.PassOn(l.message.(*wire.Update))
		for _, passed := range append([]letter{l}, courier.run(time.Second/2)...) {
			word := passed.message.(*wire.Update)
			isWord := word.Nonce != 0
			ip := passed.to.Addr().As4()
			if isWord && (word.Nonce != (uint32(ip[2])<<8|uint32(ip[3]))<<5 || string(word.Profile) != "profile" || word.From != ownID) {
				t.Fatalf("%v got %+v", passed.to, word)
			}
			got[passed.to]++
			if isWord && word.Full {
				refused++
			}
		}
	}
	return got, refused
}

func TestThousandsAreServedThroughEachOtherUpToTheLimit(t *testing.T) {
	r := newRig(t)
	r.run(time.Second)
	for id := range skipplus.ID(MaxWatchers + 1) {
		r.subscribe(1000+id, 0)
	}
	if got, refused := reached(t, r.run(4*time.Second)); len(got) != MaxWatchers+1 || refused != 1 {
		t.Errorf("%d were answered, and %d refused", len(got), refused)
	}
	r.Table.Add(coretest.Peer(ownID-1), 0)
	if got, _ := reached(t, r.run(time.Second)); len(got) != MaxWatchers {
		t.Errorf("%d had the news", len(got))
	}
}

func TestThePublisherRecoversFromAnyState(t *testing.T) {
	for seed := range uint64(100) {
		r := newRig(t)
		r.subscribe(7, 0)
		coretest.Scrambler(seed, r.Self.Now).Scramble(&r.publisher)
		r.run(45 * time.Second)
		// Junk may pass for a subscriber that has yet to have its late rounds.
		toAnother := func(l letter) bool { return l.to != coretest.Peer(7).Address }
		r.subscribe(7, 0)
		if sent := slices.DeleteFunc(r.run(10*time.Second), toAnother); len(sent) != 1 {
			t.Errorf("seed %d: sent %v", seed, sent)
		}
		if r.run(lateGap << (lateRounds + 1)); r.publisher.Advance() != base.Never {
			t.Errorf("seed %d: the repeats do not end", seed)
		}
		r.subscribe(7, 0)
		if sent := r.run(10 * time.Second); len(sent) != 1 || toAnother(sent[0]) {
			t.Errorf("seed %d: after the repeats, sent %v", seed, sent)
		}
	}
}
