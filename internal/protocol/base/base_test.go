package base_test

import (
	"math"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/coretest"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

func newSelf() *base.Self {
	self := base.NewSelf(time.Hour, 1, skipplus.DefaultNetwork, base.DefaultRound, base.DefaultBudget, rand.NewPCG(1, 2), func(base.Event) {})
	return &self
}

func TestAnyTrysEchoAnswersAChallengeAndSaysWhichItWas(t *testing.T) {
	self := newSelf()
	var c, other base.Challenge
	if c.Matches(0) {
		t.Error("a closed challenge was answered")
	}
	self.Try(&other)
	for try := range uint32(40) {
		if nonce := self.Try(&c); !c.Matches(nonce) || other.Matches(nonce) || nonce&base.TryMask != min(try, base.TryMask) {
			t.Fatalf("try %d has the nonce %x, in %+v", try, nonce, c)
		}
	}
}

func TestAnAuditedChallengeCanBeAnsweredAndBeganInThePast(t *testing.T) {
	self := newSelf()
	for seed := range uint64(200) {
		var c base.Challenge
		coretest.Scrambler(seed, self.Now).Scramble(&c)
		c.Audit(self.Now)
		if c.FirstAt > self.Now || c.LastAt > self.Now || !c.Matches(self.Try(&c)) {
			t.Fatalf("seed %d leaves %+v", seed, c)
		}
	}
}

func TestARateFadesAndForgetsJunk(t *testing.T) {
	var r base.Rate
	r.Add(time.Second, 100)
	if got := r.LevelAt(time.Second + base.RateMemory); math.Abs(got-100/math.E) > 1e-9 {
		t.Errorf("100 events count as %v after one RateMemory", got)
	}
	for _, junk := range []base.Rate{{Level: math.NaN()}, {Level: -1}, {Level: math.Inf(1)}, {Level: 5, At: base.Never}} {
		if junk.Add(0, 1); junk.Level != 1 {
			t.Errorf("one event after junk counts as %v", junk.Level)
		}
	}
}

func TestAWarningOutlivesItsCauseForHalfAMinute(t *testing.T) {
	self, peer := newSelf(), coretest.Peer(2).Address
	self.Warn(base.WarnWrongKey, peer)
	if got := self.RaisedWarnings(self.Now + 29*time.Second); !slices.Equal(got, []base.Warning{{Code: base.WarnWrongKey, Peer: peer}}) {
		t.Errorf("after 29 s the warnings are %v", got)
	}
	if got := self.RaisedWarnings(self.Now + 30*time.Second); got != nil {
		t.Errorf("after 30 s the warnings are %v", got)
	}
}

func TestAnAuditRestoresTheBitsAndLeavesNoWarningToComeTrueLater(t *testing.T) {
	for seed := range uint64(100) {
		self := newSelf()
		coretest.Scrambler(seed, self.Now).Scramble(self)
		self.Audit()
		self.Now += 30 * time.Second
		if got := self.RaisedWarnings(self.Now); got != nil || self.Bits != newSelf().Bits {
			t.Fatalf("seed %d leaves the bits %v and the warnings %v", seed, self.Bits, got)
		}
	}
}

func TestRepairIsDueAtTheEarliestTimeAskedFor(t *testing.T) {
	self := newSelf()
	self.RepairAt = base.Never
	self.RepairBy(self.Now + time.Second)
	if self.RepairBy(self.Now + time.Minute); self.RepairAt != self.Now+time.Second {
		t.Errorf("it is due in %v", self.RepairAt-self.Now)
	}
	if self.RepairSoon(); self.RepairAt != self.Now {
		t.Errorf("it is due in %v", self.RepairAt-self.Now)
	}
}

func TestJitterStaysWithinAQuarter(t *testing.T) {
	self := newSelf()
	for range 1000 {
		if got := self.Jitter(4 * time.Second); got < 3*time.Second || got > 5*time.Second {
			t.Fatalf("4 s became %v", got)
		}
	}
}

func TestOnlyOneGatewaysAddressIsUsable(t *testing.T) {
	for text, want := range map[string]bool{
		"10.0.0.1:7470": true, "[fd00::1]:7470": true, "10.0.0.1:0": false, "0.0.0.0:7470": false, "[::ffff:0.0.0.0]:7470": false, "[ff02::1]:7470": false,
	} {
		if got := base.Usable(base.Unmapped(netip.MustParseAddrPort(text))); got != want {
			t.Errorf("%s is usable: %v", text, got)
		}
	}
}

func TestEachPartOfAPointerChangesItsFingerprintAndItsOrder(t *testing.T) {
	p := coretest.Peer(2)
	for _, later := range []wire.Pointer{
		{ID: 3, Address: p.Address}, {ID: 2, Address: coretest.Peer(3).Address}, {ID: 2, Address: netip.AddrPortFrom(p.Address.Addr(), 7471)},
	} {
		if base.Fingerprint(later) == base.Fingerprint(p) || base.ComparePointers(p, later) >= 0 {
			t.Errorf("%v passes for %v, or comes before it", later, p)
		}
	}
}

func TestABlankPointerChangesADigest(t *testing.T) {
	for _, blank := range [...]netip.AddrPort{{}, netip.MustParseAddrPort("0.0.0.0:0"), netip.MustParseAddrPort("[::]:0")} {
		if base.Fingerprint(wire.Pointer{Address: blank}) == 0 {
			t.Errorf("id 0 at %v adds nothing", blank)
		}
	}
}
