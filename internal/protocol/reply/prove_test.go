package reply

import (
	"slices"
	"testing"

	"fernmoor.example/fernmoor/internal/protocol/coretest"
	"fernmoor.example/fernmoor/internal/protocol/proof"
	"fernmoor.example/fernmoor/internal/protocol/repairtest"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

func TestAProofTooLongForOneReportProvesTheSameAtItsOrigin(t *testing.T) {
	f, ids, part := newFixture(), repairtest.Span(100, 2100, 2), skipplus.Range{From: 101, To: 2001}
	var sent, got proof.Proof
	sent.Add(coretest.Word(wire.Alive, 0, 0, ids...))
	moved := wire.Pointer{ID: own, Address: coretest.Peer(9999).Address}
	f.Prove(&sent, part, wire.Report{}, moved, origin(7))

	reports := repairtest.Only[*wire.Report](f.takeAll())
	for i, s := range reports {
		if proved, _ := got.Proved(part); proved == part {
			t.Fatalf("%d reports of %d prove it all", i, len(reports))
		}
		got.Add(s.Message)
	}
	want := sent.Members(part, len(ids))
	want[slices.Index(want, coretest.Peer(own))] = moved
	if proved, _ := got.Proved(part); len(reports) < 2 || proved != part || !slices.Equal(got.Members(part, len(ids)), want) {
		t.Errorf("%d reports prove %v, with %d members of %d", len(reports), proved, got.Living(part), len(want))
	}
}
