package watch

import (
	"net/netip"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/coretest"
	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/peer"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

func (r *rig) hailFrom(id skipplus.ID, run uint32) {
	r.herald.OnHail(r.sender(id), &wire.Hail{Nonce: uint32(id) << 5, At: coretest.Peer(ownID).Address, LeaseSeconds: 60, Run: run})
}

func TestALeaseBringsNewsOfEachChangeUntilItEnds(t *testing.T) {
	r := newRig(t)
	r.hailFrom(7, 0)
	first := r.run(time.Second)[0].message.(*wire.Word)
	r.hailFrom(7, first.Run)
	if again := r.run(time.Second)[0].message.(*wire.Word); string(first.Profile) != "profile" || len(again.Profile) > 0 || again.Run != first.Run {
		t.Errorf("got %+v, then %+v", first, again)
	}
	if sent := r.run(20 * time.Second); len(sent) > 0 {
		t.Errorf("%d were sent with nothing changed", len(sent))
	}
	neighbor := r.Table.Neighbors[0]
	r.herald.Departing(neighbor, &wire.Goodbye{})
	r.Table.Remove(neighbor, overlay.Departed)
	sent := r.run(30 * time.Second)
	if len(sent) != 1+len(repeatGaps) || sent[0].message.(*wire.News).Outlook.Sides[base.Right] != (wire.Adjacent{Departed: wire.Departure{ID: neighbor.ID, Goodbye: true}}) {
		t.Errorf("got %d, first %+v", len(sent), sent[0].message)
	}
	if farewells := r.herald.Farewells(); len(farewells) != 1 {
		t.Errorf("the goodbye goes to %v", farewells)
	}
	r.run(20 * time.Second)
	if r.Table.Add(neighbor.Pointer, neighbor.Bits); len(r.run(time.Second)) > 0 {
		t.Error("news came after the lease had ended")
	}
}

func TestAStormsChangesAreToldTogether(t *testing.T) {
	r := newRig(t)
	r.hailFrom(7, 0)
	r.run(time.Second)
	for id := range skipplus.ID(stormSilent) {
		r.Table.Add(coretest.Peer(ownID+2+id), r.Self.BitsOf(ownID+2+id)).Apply(peer.Missed)
	}
	for id := range skipplus.ID(3) {
		r.Table.Add(coretest.Peer(ownID-3+id), r.Self.BitsOf(ownID-3+id))
		if sent := r.run(longestLull / 5); len(sent) > 0 {
			t.Fatalf("%+v was sent in the storm", sent[0].message)
		}
	}
	if sent := r.run(longestLull); len(sent) == 0 || sent[0].message.(*wire.News).Outlook.Sides[base.Left].ID != ownID-1 {
		t.Errorf("afterwards it sent %+v", sent)
	}
}

// reached counts what each address gets of a popular gateway's messages, once a second gateway has run all their errands.
func reached(t *testing.T, sent []letter) (got map[netip.AddrPort]int, refused int) {
	got = map[netip.AddrPort]int{}
	courier := newRig(t)
	for _, l := range sent {
		switch m := l.message.(type) {
		case *wire.Word:
			courier.herald.OnWord(courier.sender(ownID), m)
		case *wire.News:
			courier.herald.OnNews(m)
		}
		for i, passed := range append([]letter{l}, courier.run(time.Second/2)...) {
			word, isWord := passed.message.(*wire.Word)
			ip := passed.to.Addr().As4()
			if isWord && (word.Nonce != (uint32(ip[2])<<8|uint32(ip[3]))<<5 || string(word.Profile) != "profile" || i > 0 && word.From != ownID) {
				t.Fatalf("%v got %+v", passed.to, word)
			}
			if got[passed.to]++; isWord && word.Full {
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
		r.hailFrom(1000+id, 0)
	}
	if got, refused := reached(t, r.run(4*time.Second)); len(got) != MaxWatchers+1 || refused != 1 {
		t.Errorf("%d were answered, and %d refused", len(got), refused)
	}
	r.Table.Add(coretest.Peer(ownID-1), 0)
	if got, _ := reached(t, r.run(time.Second)); len(got) != MaxWatchers {
		t.Errorf("%d had the news", len(got))
	}
}

func TestTheHeraldRecoversFromAnyState(t *testing.T) {
	for seed := range uint64(100) {
		r := newRig(t)
		r.hailFrom(7, 0)
		r.herald.Scramble(coretest.Scrambler(seed, r.Self.Now))
		r.run(45 * time.Second)
		r.hailFrom(7, 0)
		if sent := r.run(10 * time.Second); len(sent) != 1 || sent[0].to != coretest.Peer(7).Address {
			t.Errorf("seed %d: sent %v", seed, sent)
		}
	}
	r := newRig(t)
	r.hailFrom(7, 0)
	coretest.MustScrambleAll(t, &r.herald, r.herald.Scramble, map[string]string{
		"Herald.Parts": "wiring", "Herald.run": "it is fixed at the start", "Herald.profile": "a setting",
	})
}
