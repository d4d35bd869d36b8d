package contact_test

import (
	"net/netip"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/coretest"
	"fernmoor.example/fernmoor/internal/protocol/pacer"
	"fernmoor.example/fernmoor/internal/protocol/repairtest"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// returner is a gateway that has just started, and remembers a fleet.
type returner struct {
	fleet, fellows int
	// outside: none of its neighbors is acknowledged. peerless: it knows no other gateway.
	outside, peerless bool
	joined, placed    bool
	// ownSeed: its fellows have another seed.
	ownSeed bool
}

// firstKnock returns how long it takes to knock on its seed.
func (c returner) firstKnock(t *testing.T, id skipplus.ID) base.Time {
	t.Helper()
	return nextKnock(t, c.start(id))
}

func (c returner) start(id skipplus.ID) *repairtest.Rig {
	r := repairtest.NewRig(id)
	if !c.peerless {
		r.Befriend(20, 30, 40)
	}
	r.Self.Joined, r.Self.Listed = c.joined, c.fleet
	for i, n := range r.Table.Neighbors {
		n.Fellow, n.Joining = i < c.fellows, c.outside
	}
	r.Contacts.Knocks.RecallFleet()
	r.Contacts.Knocks.SetSeeds([]netip.AddrPort{coretest.Peer(9).Address})
	r.Contacts.Knocks.NotePlace(c.placed)
	if c.fellows > 0 {
		r.Contacts.Knocks.OnKnocking(c.wordOfFellow())
	}
	return r
}

func (c returner) wordOfFellow() *wire.Knocking {
	seed := coretest.Peer(9)
	if c.ownSeed {
		seed = coretest.Peer(8)
	}
	return &wire.Knocking{Seeds: []uint16{uint16(base.Fingerprint(wire.Pointer{Address: seed.Address}))}}
}

func nextKnock(t *testing.T, r *repairtest.Rig) base.Time {
	t.Helper()
	for began := r.Self.Now; r.Self.Now < began+time.Hour; r.Self.Now += base.DefaultRound {
		r.Contacts.Knocks.Knock(pacer.SpareRepair)
		if len(r.Take()) > 0 {
			return r.Self.Now - began
		}
	}
	t.Fatal("it never knocks")
	return 0
}

func TestACrowdThatReturnsSpreadsItsKnocksOnASeedOverTwentySeconds(t *testing.T) {
	const crowd = 1000
	var inSecond [22]int
	for id := range skipplus.ID(crowd) {
		second := int(returner{fleet: 60_000, fellows: 2, placed: true}.firstKnock(t, 1000+id) / time.Second)
		if second >= len(inSecond) {
			t.Fatalf("one knocks after %d s, too late for a merge within 30", second)
		}
		inSecond[second]++
	}
	for second, knocks := range inSecond {
		if knocks > crowd/12 {
			t.Errorf("%d of %d knock in second %d", knocks, crowd, second)
		}
	}
}

func TestAReturnerThatMayNeedItsSeedKnocksSoon(t *testing.T) {
	for c, want := range map[returner]base.Time{
		{fleet: 60_000, fellows: 1}:                              1500 * time.Millisecond,
		{fleet: 60_000, fellows: 3, outside: true}:               1500 * time.Millisecond,
		{fleet: 60_000, peerless: true}:                          0,
		{fleet: 60_000, fellows: 3, ownSeed: true}:               1500 * time.Millisecond,
		{fleet: 60_000, fellows: 3, ownSeed: true, placed: true}: 0,
		{fleet: 60_000, placed: true}:                            0,
		{fleet: 1000, fellows: 3}:                                0,
	} {
		if got := c.firstKnock(t, 1000); got > want {
			t.Errorf("%+v knocks after %v, want %v", c, got, want)
		}
	}
}

func TestOnlyTheFirstKnockOfAnAcknowledgedReturnerInACrowdLeavesOutItsFleet(t *testing.T) {
	for c, want := range map[returner]int{
		{fleet: 60_000, fellows: 2, joined: true}: 0,
		{fleet: 60_000, fellows: 2}:               1,
		{fleet: 60_000, fellows: 1, joined: true}: 1,
		{fleet: 1000, fellows: 2, joined: true}:   1,
	} {
		r := c.start(1000)
		if nextKnock(t, r); r.Greetings != want {
			t.Errorf("%+v names its fleet %d times in its first knock, want %d", c, r.Greetings, want)
		}
		if nextKnock(t, r); r.Greetings != want+1 {
			t.Errorf("%+v does not name its fleet to a silent seed", c)
		}
	}
}
