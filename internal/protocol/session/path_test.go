package session

import (
	"net/netip"
	"slices"
	"testing"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/coretest"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// next opens the last datagram of another end, and returns its first message.
func (e *end) next(t *testing.T, other *end) (Sender, wire.Message) {
	t.Helper()
	from, err := e.Open(other.listen, other.datagram, e)
	if err != nil || other.hop != e.listen {
		t.Fatalf("it went to %v, not %v; error %v", other.hop, e.listen, err)
	}
	m, _ := e.Next(&from)
	return from, m
}

// relayed returns two ends, the second of which has just had a message of the first through the third.
func relayed(t *testing.T) (a, b, relay *end) {
	t.Helper()
	a, b = twoEnds()
	relay = newEnd(3, netip.AddrPort{})
	a.Begin()
	a.Shorten()
	a.Via(relay.listen)
	a.Put(&wire.Taken{Nonce: 7})
	a.Emit(b.listen, true)

	from, m := relay.next(t, a)
	if next, ok := relay.PassOn(&from, m.(*wire.Relay)); !ok || next != b.listen {
		t.Fatalf("passed on to %v: %v", next, ok)
	}
	relay.send(b, false, m)

	var origin Sender
	var inner wire.Message
	from, m = b.next(t, relay)
	b.Unwrap(&from, m.(*wire.Relay), func(s Sender) {
		origin = s
		inner, _ = b.Next(&s)
	})
	if taken, ok := inner.(*wire.Taken); !ok || taken.Nonce != 7 || origin.Pointer != coretest.Peer(1) || origin.Boot != a.Boot() || origin.Revision != wire.Revision || origin.Via != relay.listen {
		t.Fatalf("%+v from %+v", inner, origin)
	}
	return a, b, relay
}

func (e *end) test() (sent bool) {
	to, due := e.BeginTest(func(at base.Time) bool { return at <= e.self.Now })
	if due {
		e.Emit(to, true)
	}
	return due
}

func TestAReplyGoesBackThroughTheRelayUntilTheDirectWayWorks(t *testing.T) {
	a, b, relay := relayed(t)
	if b.send(a, true, &wire.Heard{}); b.hop != relay.listen || wire.IsBrief(b.datagram) {
		t.Fatalf("the reply went to %v", b.hop)
	}
	b.self.Now += firstTest
	for from, to := b, a; from.test(); from, to = to, from {
		sender, m := to.next(t, from)
		to.OnDirect(&sender, m.(*wire.Direct))
	}
	if b.send(a, false, &wire.Heard{}); b.hop != a.listen {
		t.Errorf("after the test it went to %v", b.hop)
	}
}

func TestOnlyALastingBlockIsReported(t *testing.T) {
	a, b, _ := relayed(t)
	for tests := 0; tests <= lastingTests; b.self.Now += firstTest {
		if _, reported := b.Relayed(b.self.Now, func(netip.AddrPort) bool { return false }); reported {
			t.Fatalf("reported after %d tests", tests)
		}
		if b.test() {
			tests++
		}
	}
	if peer, reported := b.Relayed(b.self.Now, func(netip.AddrPort) bool { return false }); !reported || peer != a.listen {
		t.Errorf("%v, %v", peer, reported)
	}
}

func TestPathsAreCapped(t *testing.T) {
	a, _ := twoEnds()
	for id := range skipplus.ID(2 * maxPaths) {
		a.self.Now++
		a.LearnPath(coretest.Peer(id+10), coretest.Peer(3).Address)
	}
	if len(a.paths) != maxPaths || a.pathTo(coretest.Peer(10).Address) != nil || a.pathTo(coretest.Peer(2*maxPaths+9).Address) == nil {
		t.Errorf("%d paths", len(a.paths))
	}
}

func TestAFullDatagramFitsThroughARelayThatIsPickedForIt(t *testing.T) {
	a, b := twoEnds()
	relay := newEnd(3, coretest.Peer(4).Address)
	a.Begin()
	a.Via(relay.listen)
	a.PutPadded(&wire.Taken{Nonce: 7}, a.Room()+wire.SealBytes)
	a.payload[len(a.payload)-1] = 1 // or the padding would be cut off
	a.Emit(b.listen, true)

	from, m := relay.next(t, a)
	next, _ := relay.PassOn(&from, m.(*wire.Relay))
	passed := slices.Clone(relay.Encode(m))
	relay.Begin()
	relay.PutEncoded(passed)
	if size := relay.Emit(next, true); size > wire.PackedBytes {
		t.Errorf("it is passed on in %d bytes", size)
	}
}

func TestAFullDatagramFitsEveryPathThroughRelaysThatAdvertise(t *testing.T) {
	advertising := func(id skipplus.ID) *end { return newEnd(id, coretest.Peer(id).Address) }
	a, b, first, second := advertising(1), advertising(2), advertising(3), advertising(4)
	first.LearnPath(coretest.Peer(2), second.listen)
	a.LearnPath(coretest.Peer(2), first.listen)
	a.Begin()
	a.PutPadded(&wire.Taken{Nonce: 7}, max(a.Room(), a.RoomTo(b.listen))+wire.SealBytes)
	a.payload[len(a.payload)-1] = 1 // or the padding would be cut off
	a.Emit(b.listen, true)

	sender := a
	for _, relay := range []*end{first, second} {
		from, m := relay.next(t, sender)
		if m == nil { // that was its From
			m, _ = relay.Next(&from)
		}
		next, _ := relay.PassOn(&from, m.(*wire.Relay))
		passed := slices.Clone(relay.Encode(m))
		relay.Begin()
		relay.PutEncoded(passed)
		relay.Emit(next, true)
		sender = relay
	}
	for _, e := range []*end{a, first, second} {
		if len(e.datagram) > wire.PackedBytes {
			t.Errorf("%v sent %d bytes", e.listen, len(e.datagram))
		}
	}
	if second.hop != b.listen {
		t.Errorf("it ended at %v", second.hop)
	}
}

// A mate that relays would have the test of a dead IP version come back.
func TestWhatAGatewaySendsToItselfIsPassedOnDirectly(t *testing.T) {
	a, seed, mate := relayed(t)
	a.send(seed, false, a.Wrap(a.listen, &wire.Sync{At: a.listen}))
	from, m := seed.next(t, a)
	if next, ok := seed.PassOn(&from, m.(*wire.Relay)); !ok || next != a.listen || seed.NextHop(a.listen) != mate.listen {
		t.Errorf("passed on to %v: %v", next, ok)
	}
}
