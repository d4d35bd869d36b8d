package overlay

import (
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

func (f *fixture) states(n *Neighbor, cost, roundTrip time.Duration) {
	n.Synced(f.self.Now, &wire.Sync{Cost: uint8(cost / wire.SlackUnit)})
	n.Echoed(f.self.Now, roundTrip)
}

// pacedPair returns a gateway with several neighbors, and the first of those, which holds its view.
func pacedPair(t *testing.T) (holder, other *fixture) {
	t.Helper()
	holder = newFixture(50)
	holder.add(10, 20, 30, 40, 60, 70, 80, 90)
	if len(holder.Neighbors) < 5 {
		t.Fatalf("it has only %d neighbors", len(holder.Neighbors))
	}
	other = newFixture(holder.Neighbors[0].ID)
	other.add(50)
	holder.hear(other.self.ID, other.syncTo(50, wire.MaxDatagramBytes))
	other.hear(50, holder.syncTo(other.self.ID, wire.MaxDatagramBytes))
	return holder, other
}

func pacesOf(f *fixture, neighbors Neighbors) (paces []Pace) {
	for _, n := range neighbors {
		paces = append(paces, f.PaceOf(n.ID))
	}
	return paces
}

func TestAViewSaysWhoIsSlowAndWhoIsNarrowUntilThatEnds(t *testing.T) {
	holder, other := pacedPair(t)
	told, judged := holder.Neighbors[0], holder.Neighbors[1:4]
	tell := func() {
		var m wire.Standing
		holder.reviewPaces()
		holder.DescribePaces(told, &m)
		other.HearPaces(other.Neighbors[0], &m)
	}
	holder.states(judged[0], 800*time.Millisecond, 700*time.Millisecond)
	holder.states(judged[2], 1400*time.Millisecond, 350*time.Millisecond)
	tell()
	if got, want := pacesOf(other, judged), []Pace{Slow, Usual, Narrow}; !slices.Equal(got, want) || told.TellAt == base.Never {
		t.Errorf("it has learned %v, want %v; it was to be told at %v", got, want, told.TellAt)
	}
	if other.Shielded(judged[0].ID) || !other.Shielded(judged[2].ID) {
		t.Error("only the narrow one should be shielded")
	}
	told.TellAt = base.Never
	holder.states(judged[2], 0, 100*time.Millisecond)
	tell()
	if got, want := pacesOf(other, judged), []Pace{Slow, Usual, Usual}; !slices.Equal(got, want) || told.TellAt != base.Never {
		t.Errorf("it has learned %v, want %v with no Sync sent for it", got, want)
	}
}

func TestNobodyIsSlowWhereAllAre(t *testing.T) {
	holder, _ := pacedPair(t)
	for _, n := range holder.Neighbors {
		holder.states(n, 1400*time.Millisecond, 600*time.Millisecond)
	}
	holder.reviewPaces()
	if paces := pacesOf(holder, holder.Neighbors); slices.Max(paces) != Usual || holder.PaceOf(skipplus.MaxID) != Usual {
		t.Errorf("the paces are %v", paces)
	}
}

func TestAGatewayIsKnownAsNarrowOnlyIfNearlyAllViewsSaySo(t *testing.T) {
	own, _ := pacedPair(t)
	for i, n := range own.Neighbors {
		if 2*i <= len(own.Neighbors) && own.KnownAsNarrow() {
			t.Fatalf("%d of %d views were enough", i, len(own.Neighbors))
		}
		n.paces = []paced{{own.self.ID, Narrow}}
	}
	if !own.KnownAsNarrow() {
		t.Error("all views were not enough")
	}
}
