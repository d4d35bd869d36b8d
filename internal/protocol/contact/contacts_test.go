package contact_test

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

func (f *fixture) lose(pointers ...wire.Pointer) {
	for _, pointer := range pointers {
		f.KeepLink(&overlay.Neighbor{Pointer: pointer}, overlay.Silent)
	}
}

// busy returns a gateway with candidates of every kind: wanted and not, held and not, a lost peer and a seed.
func busy() *fixture {
	f := newFixture()
	f.befriend(coretest.Peer(20), coretest.Peer(30))
	f.showView(coretest.Peer(20), []wire.Pointer{coretest.Peer(own), coretest.Peer(50)})
	f.Introduce([]wire.Pointer{coretest.Peer(5), coretest.Peer(40), coretest.Peer(80), coretest.Peer(90)})
	f.OnRefer(&wire.Refer{Pointers: []wire.Pointer{coretest.Peer(50)}})
	f.lose(coretest.Peer(6))
	f.Knocks.SetSeeds([]netip.AddrPort{coretest.Peer(7).Address})
	return f
}

// runAmongTheLiving answers every challenge and hand-off, audits now and then, and returns the pointers that were handed off.
func (f *fixture) runAmongTheLiving(period base.Time) map[wire.Pointer]bool {
	var inbox []func()
	handed := map[wire.Pointer]bool{}
	f.sent = func(to netip.AddrPort, message wire.Message) {
		from := coretest.Peer(skipplus.ID(to.Addr().As4()[3]))
		switch m := message.(type) {
		case *wire.Sync:
			if echo := m.Nonce; echo != 0 && from.Address == to {
				inbox = append(inbox, func() { f.hear(from, wire.Sync{Echo: echo}) })
			}
		case *wire.Handoff:
			for _, pointer := range m.Pointers {
				handed[pointer] = handed[pointer] || m.Nonce != 0
			}
			taken := wire.Taken{Nonce: m.Nonce}
			inbox = append(inbox, func() { f.Courier.OnTaken(&taken) })
		}
	}
	for step := range period / base.DefaultRound {
		if step%80 == 20 {
			f.Audit()
			f.Self.RepairSoon()
		}
		f.run(base.DefaultRound)
		for ; len(inbox) > 0; inbox = inbox[1:] {
			inbox[0]()
		}
	}
	return handed
}

// Tactics may put a step of the rule off, but no state of theirs may leave one out.
func TestAfterAnyJunkEachPointerIsProvedOrHandedOff(t *testing.T) {
	for seed := range uint64(300) {
		f := busy()
		coretest.Scrambler(seed, f.Self.Now).Scramble(f.Contacts)
		handed := f.runAmongTheLiving(time.Minute)
		for _, id := range []skipplus.ID{5, 6, 7, 40, 50, 80, 90} {
			if pointer := coretest.Peer(id); f.Table.Neighbors.At(pointer) == nil && !handed[pointer] || f.Describe() != "[]" {
				t.Fatalf("seed %d, gateway %d: %shanded off %v", seed, id, f.tables(), handed)
			}
		}
	}
}

func TestEachShelfStopsAtItsDocumentedCap(t *testing.T) {
	f, many := newFixture(), peers(1000, 4000)
	var addresses []netip.AddrPort
	for _, pointer := range many {
		addresses = append(addresses, pointer.Address)
	}
	f.Knocks.SetSeeds(addresses)
	f.lose(many...)
	f.Introduce(many)
	held := f.Len()
	f.OnRefer(&wire.Refer{Pointers: many})
	got := []int{f.SeedCount(), f.Knocks.LostCount(), held, f.Len(), len(f.Remembered())}
	if want := []int{64, 48, 1664, 1920, 128}; !slices.Equal(got, want) {
		t.Errorf("seeds, lost, held, active and remembered are %v, want %v", got, want)
	}
}

func TestAHandOffThatFindsNoRoomIsNotConfirmed(t *testing.T) {
	f := newFixture()
	f.Introduce(peers(1000, 4000))
	f.sent = func(_ netip.AddrPort, m wire.Message) {
		if _, taken := m.(*wire.Taken); taken {
			t.Error("it confirmed a pointer that it does not hold")
		}
	}
	f.Courier.OnHandoff(f.sender(coretest.Peer(5)), &wire.Handoff{To: own, Nonce: 64, Pointers: peers(5000, 5001)})
	f.run(time.Second)
}

func TestLaterOutagesNeverFlushOutAnEarlierOne(t *testing.T) {
	f := newFixture()
	for outage := range skipplus.ID(10) {
		f.lose(peers(1000*(outage+1), 1000*(outage+1)+99)...)
		f.Self.Now += 10 * time.Minute
	}
	for outage := range skipplus.ID(10) {
		if !slices.ContainsFunc(f.Remembered(), func(p wire.Pointer) bool { return p.ID/1000 == outage+1 }) {
			t.Errorf("nothing is left of outage %d in %s", outage+1, coretest.Names(f.Remembered()))
		}
	}
}

func TestAHubPassesACrowdOfCallersOnAndKeepsNothing(t *testing.T) {
	f := newFixture()
	f.befriend(coretest.Peer(20), coretest.Peer(30))
	crowd := slices.DeleteFunc(peers(1000, 1400), func(p wire.Pointer) bool { return f.Table.Rule().Wants(p.ID, f.Self.BitsOf(p.ID)) })
	served, datagrams := map[netip.AddrPort]bool{}, 0
	f.sent = func(to netip.AddrPort, message wire.Message) {
		switch m := message.(type) {
		case *wire.Sync:
			served[to], datagrams = true, datagrams+1
		case *wire.Handoff:
			if datagrams++; m.Nonce != 0 || m.Hub != coretest.Peer(own).Address {
				t.Errorf("it passes callers on with %+v", m)
			}
			for _, pointer := range m.Pointers {
				served[pointer.Address] = true
			}
		}
	}
	for _, pointer := range crowd {
		f.hear(pointer, wire.Sync{Nonce: 64})
	}
	if f.run(time.Second); len(served) != len(crowd) || datagrams > len(crowd)/4 || f.Len() > 0 {
		t.Errorf("%d datagrams served %d of %d callers, and %d are kept", datagrams, len(served), len(crowd), f.Len())
	}
}

func TestASilentHintKeepsTheGatewayUnsettledUntilItLeavesTheView(t *testing.T) {
	f := newFixture()
	f.befriend(coretest.Peer(30))
	f.showView(coretest.Peer(30), []wire.Pointer{coretest.Peer(own), coretest.Peer(20)})
	for end := f.Self.Now + 5*time.Second; !f.Blocked() && f.Self.Now < end; {
		f.run(10 * time.Millisecond)
	}
	if !f.Blocked() || !f.Unsettled() {
		t.Fatalf("blocked %v and unsettled %v with %s", f.Blocked(), f.Unsettled(), f.tables())
	}
	f.hear(coretest.Peer(30), wire.Sync{Neighbor: true, Wanted: true, Removed: []skipplus.ID{20}})
	if f.run(time.Second); f.Blocked() || f.Unsettled() {
		t.Errorf("blocked %v and unsettled %v with %s", f.Blocked(), f.Unsettled(), f.tables())
	}
}
