package route_test

import (
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/coretest"
	"fernmoor.example/fernmoor/internal/protocol/repairtest"
	"fernmoor.example/fernmoor/internal/protocol/route/routetest"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

func TestWordOfACrowdRidesOnAFewQueriesAndLapses(t *testing.T) {
	r, ids := routetest.InFleet(1000, fleet), skipplus.Range{From: 10, To: 20}
	word := wire.Crowd{Range: ids, Collectors: 5, Left: uint8(10 * time.Second / wire.CrowdUnit)}
	r.Router.OnCrowd(&word)
	told := 0
	for range 20 {
		r.Pass(100 * time.Millisecond)
		r.Router.Forward(&wire.Query{Purpose: wire.Locate, Subject: 1005}, coretest.Peer(1005))
		for _, sent := range repairtest.Only[*wire.Crowd](r.Take()) {
			if told++; sent.Message.Left >= word.Left {
				t.Fatalf("it passed on %+v", sent.Message)
			}
		}
		r.Router.OnCrowd(&word) // an echo of the same word is no news
	}
	if collectors := r.Router.CollectorsOf(ids); told == 0 || told > 8 || collectors != 5 {
		t.Errorf("it was told %d times, and stands at %d collectors", told, collectors)
	}
	if r.Pass(9 * time.Second); r.Router.CollectorsOf(ids) != 0 {
		t.Error("it has not lapsed")
	}
}

func TestSmallCrowdsKeepNoLargeOneUnknown(t *testing.T) {
	r, largest := routetest.InFleet(1000, fleet), skipplus.Only(1)
	for id := range skipplus.ID(50) {
		r.Router.NoteCrowd(skipplus.Only(10+id), 3)
	}
	if r.Router.NoteCrowd(largest, 11); r.Router.CollectorsOf(largest) != 11 {
		t.Error("it has found no room")
	}
}
