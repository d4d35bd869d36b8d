package hostid

import (
	"slices"
	"testing"

	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

func TestAHostsIDSaysWhomItServes(t *testing.T) {
	for id, want := range map[skipplus.ID]bool{
		0xfffffffe_0000_00_01: true, 0xfffffffe_abcd_10_ff: true, 0xfffffffe_c000_02_00: true,
		0xfffffffe_c000_01_00: false, 0xfffffffe_0000_11_00: false, 0xffffffff_0000_00_00: false, 1: false,
	} {
		if Valid(id) != want {
			t.Errorf("%v is valid: %t", id, !want)
		}
	}
	const quarter = 0xfffffffe_c000_02_00
	if !Serves(quarter, 0xc0<<56) || !Serves(quarter, 0xf0<<56) || Serves(quarter, 0xc0<<56-1) ||
		!Serves(Reserved.From, 0xc0<<56) {
		t.Error("a host serves the wrong ids")
	}
}

func TestRanksShareLeavesEvenlyAndANewHostMovesOnlyItsOwn(t *testing.T) {
	const leaves = 12_000
	var hosts []skipplus.ID
	for i := range skipplus.ID(11) {
		hosts = append(hosts, Reserved.From+i)
	}
	added, own := hosts[10], map[skipplus.ID]int{}
	for leaf := range skipplus.ID(leaves) {
		before, after := Rank(leaf, hosts[:10]), Rank(leaf, hosts)
		own[after.In(0)[0]]++
		others := slices.DeleteFunc(slices.Clone(after.In(0)), func(id skipplus.ID) bool { return id == added })
		if len(after.In(0)) != PerSite || !slices.Equal(others, before.In(0)[:len(others)]) ||
			!slices.Equal(after.In(1), before.In(1)) {
			t.Fatalf("leaf %v had %v, and has %v", leaf, before.All(), after.All())
		}
	}
	for host, count := range own {
		if share := leaves / 6; count < share*9/10 || count > share*11/10 {
			t.Errorf("%v has %d leaves of its own", host, count)
		}
	}
}
