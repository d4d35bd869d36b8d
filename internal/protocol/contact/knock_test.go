package contact_test

import (
	"net/netip"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/coretest"
	"fernmoor.example/fernmoor/internal/protocol/pacer"
	"fernmoor.example/fernmoor/internal/protocol/repairtest"
	"fernmoor.example/fernmoor/internal/protocol/session"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

func TestTheMoreHaveStartedTogetherTheLessEachKnocksOnASeed(t *testing.T) {
	knocks := func(degree skipplus.ID) int {
		r := repairtest.NewRig(own, 20)
		r.Show(20, repairtest.Span(100, 100+degree, 1)...)
		r.Contacts.Knocks.RecallFleet()
		r.Self.Joined, r.Neighbor(20).Joining = false, true
		r.Contacts.Knocks.SetSeeds([]netip.AddrPort{coretest.Peer(900).Address})
		for end := r.Self.Now + 2*time.Hour; r.Self.Now < end; r.Self.Now += base.DefaultRound {
			r.Contacts.Knocks.Knock(pacer.SpareRepair)
		}
		return len(r.Take())
	}
	// Such degrees go with a dozen gateways, and with 1,000.
	if few, many := knocks(5), knocks(25); many == 0 || many > few/8 {
		t.Errorf("%d knocks among few, and %d among many", few, many)
	}
}

func TestANoviceKeepsCallingASilentSeedUnlessItIsOneOfACrowd(t *testing.T) {
	seed := coretest.Peer(900).Address
	for name, c := range map[string]struct{ passedOn, knockedOn, insists bool }{
		"on its own": {insists: true}, "passed on": {passedOn: true}, "passed on, but a seed itself": {true, true, true},
	} {
		r := repairtest.NewRig(own, 20)
		r.Show(20, repairtest.Span(100, 125, 1)...)
		r.Self.Joined, r.Neighbor(20).Joining = false, true
		r.Contacts.Knocks.SetSeeds([]netip.AddrPort{seed})
		if c.knockedOn {
			r.Contacts.OnCaller(&session.Sender{Pointer: coretest.Peer(30), Source: coretest.Peer(30).Address}, &wire.Sync{Nonce: 1 << 8, Knock: true})
		}
		if c.passedOn {
			r.Contacts.SpareHub(seed)
		}
		for end := r.Self.Now + 15*time.Second; r.Self.Now < end; r.Self.Now += base.DefaultRound {
			r.Contacts.Knocks.Knock(pacer.SpareRepair)
		}
		if knocks, awaits := len(r.Take()), r.Contacts.Knocks.AwaitsSeed(); awaits != c.insists || c.insists != (knocks >= 6) {
			t.Errorf("%s: %d knocks, and it awaits the seed: %v", name, knocks, awaits)
		}
	}
}

func TestKnocksStopGoingThroughARelayThatIsSilent(t *testing.T) {
	r, seed := repairtest.NewRig(own), coretest.Peer(900)
	r.Contacts.Knocks.SetSeeds([]netip.AddrPort{seed.Address})
	r.Port.Unwrap(repairtest.From(20), &wire.Relay{From: seed}, func(session.Sender) {})
	knockFor := func(period base.Time) (relayed, direct int) {
		for end := r.Self.Now + period; r.Self.Now < end; r.Self.Now += base.DefaultRound {
			r.Contacts.Knocks.Knock(pacer.SpareRepair)
		}
		sent := r.Take()
		return len(repairtest.Only[*wire.Relay](sent)), len(repairtest.Only[*wire.Sync](sent))
	}
	if relayed, direct := knockFor(30 * time.Second); relayed == 0 || direct > 0 {
		t.Errorf("at first %d knocks are relayed, and %d direct", relayed, direct)
	}
	if relayed, direct := knockFor(time.Minute); relayed > 0 || direct == 0 {
		t.Errorf("later %d knocks are relayed, and %d direct", relayed, direct)
	}
}

func TestASeedThatHasNeverAnsweredIsKnockedOnBothWays(t *testing.T) {
	r, seed := repairtest.NewRig(own, 20), coretest.Peer(900)
	r.Contacts.Knocks.SetSeeds([]netip.AddrPort{seed.Address})
	for end := r.Self.Now + time.Minute; r.Self.Now < end; r.Self.Now += base.DefaultRound {
		r.Contacts.Knocks.Knock(pacer.SpareRepair)
	}
	sent := r.Take()
	if relayed, direct := len(repairtest.Only[*wire.Relay](sent)), len(repairtest.Only[*wire.Sync](sent)); relayed == 0 || direct == 0 {
		t.Errorf("%d knocks are relayed, and %d direct", relayed, direct)
	}
}

func TestALoneGatewayForgetsALossThatNobodyCanCorrect(t *testing.T) {
	for _, neighbors := range [...][]skipplus.ID{nil, {20}} {
		r := repairtest.NewRig(own, neighbors...)
		for range 100 {
			r.Pacer.ObserveLoss(4)
		}
		for range 4 {
			r.Detector.Audit()
		}
		if lossy := r.Pacer.Lossy(); lossy != (len(neighbors) > 0) {
			t.Errorf("with neighbors %v, it takes its link for lossy: %v", neighbors, lossy)
		}
	}
}
