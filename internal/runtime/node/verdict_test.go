package node

import (
	"testing"

	"fernmoor.example/fernmoor/internal/protocol/gateway"
	"fernmoor.example/fernmoor/internal/protocol/wire"
	"fernmoor.example/fernmoor/internal/runtime/store"
)

func TestAFolderIsSetAsideOnlyOnTheWordOfAWholeFleetThatNeverHadItsKey(t *testing.T) {
	const old, present = 1, 2
	d := doubt{lineage: store.Lineage{Tags: []uint32{old}}, size: 8}
	stranger, rotated := referee{Heritage: wire.Heritage{Tags: []uint32{present}}}, referee{Heritage: wire.Heritage{Tags: []uint32{old, present}}}
	unsure, fellow := referee{Heritage: wire.Heritage{Tags: stranger.Tags, Unsure: true}}, referee{stranger.Heritage, true}
	for name, c := range map[string]struct {
		evidence
		want verdict
	}{
		"a spare":                      {evidence{listed: 20, shared: 2, referees: []referee{stranger, fellow, {}}}, foreignFolder},
		"a spare with a dead seed":     {evidence{listed: 9, shared: 1, lacksFleet: true, referees: []referee{stranger}}, foreignFolder},
		"a missed rotation":            {evidence{listed: 20, shared: 1, cutOff: true, referees: []referee{stranger, rotated}}, ownFolder},
		"beside newcomers, in a cut":   {evidence{listed: 3, shared: 1, cutOff: true, referees: []referee{stranger}}, undecided},
		"at a site with no backhaul":   {evidence{listed: 9, shared: 1, referees: []referee{unsure}}, undecided},
		"few answer":                   {evidence{listed: 20, shared: 9, unanswered: 3, referees: []referee{stranger}}, undecided},
		"a companion that cannot tell": {evidence{listed: 20, shared: 2, referees: []referee{stranger, {companion: true}}}, ownFolder},
		"a fleet that cannot tell":     {evidence{listed: 20, shared: 1, referees: []referee{{}}}, ownFolder},
		"visitors to a small bench":    {evidence{listed: 3, shared: 2, referees: []referee{fellow, stranger}}, undecided},
		"a new key for all":            {evidence{listed: 5, shared: 5, referees: []referee{fellow}}, ownFolder},
		"spares with no backhaul":      {evidence{listed: 5, shared: 5, lacksFleet: true, referees: []referee{fellow}}, undecided},
		"seeds that never answer":      {evidence{listed: 5, shared: 5, lacksFleet: true, overdue: true, referees: []referee{fellow}}, ownFolder},
	} {
		if got := d.judge(c.evidence); got != c.want {
			t.Errorf("%s: got verdict %d, want %d", name, got, c.want)
		}
	}
}

func TestAFleetThatHasShrunkKeepsItsFoldersAtANewKey(t *testing.T) {
	d := doubt{size: 16, stayed: true}
	if got := d.judge(evidence{listed: 6, shared: 6, referees: []referee{{wire.Heritage{Tags: []uint32{2}}, true}}}); got != ownFolder {
		t.Errorf("got verdict %d", got)
	}
}

func TestAFolderInDoubtKeepsItsFleetsSize(t *testing.T) {
	if (keepsake{interim: true}).replaces(gateway.FleetMemory{Size: 6}, gateway.FleetMemory{Size: 19}) {
		t.Error("it takes that of the fleet which it visits")
	}
}
