package join_test

import (
	"net/netip"
	"testing"

	"fernmoor.example/fernmoor/internal/protocol/coretest"
	"fernmoor.example/fernmoor/internal/protocol/safety"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

const silentSeed = 900

func (r *rig) seed(ids ...skipplus.ID) {
	var addresses []netip.AddrPort
	for _, id := range ids {
		addresses = append(addresses, coretest.Peer(id).Address)
	}
	r.Contacts.Knocks.SetSeeds(addresses)
}

func (r *rig) tellsToWait() bool {
	var m wire.Standing
	r.join.Describe(r.Neighbor(near), &m)
	return m.Stranded > 0
}

func TestANewcomerThatHasReachedNoSeedFoundsNoFleet(t *testing.T) {
	for name, c := range map[string]struct {
		seeds  []skipplus.ID
		founds bool
	}{
		"its only seed is silent": {[]skipplus.ID{silentSeed}, false},
		"another has answered":    {[]skipplus.ID{silentSeed, near}, true},
		"it is a seed itself":     {[]skipplus.ID{silentSeed, own}, true},
	} {
		r := novices(t, near)
		r.seed(c.seeds...)
		r.Pass(3 * long)
		r.mustBeJoined(name, c.founds)
		if r.tellsToWait() == c.founds || r.join.HeldBySeed() == c.founds {
			t.Errorf("%s: it tells others to wait: %v, and is held: %v", name, r.tellsToWait(), r.join.HeldBySeed())
		}
	}
}

func TestWordOfASilentSeedHoldsOthersOnlyWhileItIsRenewed(t *testing.T) {
	r := novices(t, near, edge)
	r.seed(edge)
	r.Says[edge] = wire.Standing{Rested: true, Stranded: wire.SpanOf(safety.StrandedLasts - safety.StrandedToll)}
	r.Pass(3 * long)
	if r.mustBeJoined("while the word comes", false); !r.tellsToWait() {
		t.Error("the word is not passed on")
	}
	r.Says[edge] = wire.Standing{Rested: true}
	r.Pass(safety.StrandedLasts)
	r.mustBeJoined("once it has lapsed", true)
}
