package contact_test

import (
	"net/netip"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/coretest"
	"fernmoor.example/fernmoor/internal/protocol/pacer"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// offerInVain hands this gateway a pointer that it does not want. It returns the nonce of the first of the offers that follow.
func (f *fixture) offerInVain(t *testing.T, id skipplus.ID) uint32 {
	for f.Table.Rule().Wants(id, f.Self.BitsOf(id)) {
		id++
	}
	var nonces []uint32
	f.sent = func(_ netip.AddrPort, message wire.Message) {
		if m, is := message.(*wire.Handoff); is {
			nonces = append(nonces, m.Nonce)
		}
	}
	f.Courier.OnHandoff(f.sender(coretest.Peer(5)), &wire.Handoff{To: own, Nonce: 64, Alive: true, Pointers: peers(id, id)})
	if f.run(10 * time.Second); len(nonces) < 2 {
		t.Fatalf("it made %d offers", len(nonces))
	}
	return nonces[0]
}

func TestAConfirmationCountsAfterTheOfferHasBeenRepeated(t *testing.T) {
	f := newFixture()
	f.befriend(peers(20, 60)...)
	if f.Courier.OnTaken(&wire.Taken{Nonce: f.offerInVain(t, 1000)}); f.Len() != 0 {
		t.Errorf("it still holds %s", f.Describe())
	}
}

func TestALateConfirmationLetsGoOfNothingThatWasOfferedSince(t *testing.T) {
	f := newFixture()
	f.befriend(peers(20, 60)...)
	first := f.offerInVain(t, 1000)
	f.Self.Now += time.Minute // so that both are due together
	f.offerInVain(t, 2000)
	if f.Courier.OnTaken(&wire.Taken{Nonce: first}); f.Len() != 2 {
		t.Errorf("it holds only %s", f.Describe())
	}
}

func TestAConfirmationDoesNotWaitBehindSecondsOfChores(t *testing.T) {
	f := newFixture()
	f.Pacer.Gauge().SetRate(8000, 0)
	for _, to := range peers(1000, 1100) {
		f.Pacer.Post(pacer.Chores, to.Address, &wire.Heard{})
	}
	f.Courier.OnHandoff(f.sender(coretest.Peer(5)), &wire.Handoff{To: own, Nonce: 64, Pointers: peers(20, 20)})
	if f.Pacer.Waiting(pacer.Notices) != 1 {
		t.Errorf("it is the last of %d", f.Pacer.Waiting(pacer.Chores))
	}
}
