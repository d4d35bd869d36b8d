package witness

import (
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/coretest"
	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/repairtest"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

var claimsOf700 = [2]wire.Bound{wire.BoundAt(650), wire.BoundAt(800)}

// entrusted lets time pass, and returns who has been sent an obituary.
func (f *fixture) entrusted(period base.Time) (to []skipplus.ID) {
	for end := f.Self.Now + period; f.Self.Now < end; f.Self.Now += f.Self.Round {
		f.Entrust()
		for _, s := range repairtest.Only[*wire.Obituary](f.Take()) {
			to = append(to, s.To)
		}
	}
	slices.Sort(to)
	return to
}

func (f *fixture) adopt700() {
	f.OnObituary(repairtest.From(900), &wire.Obituary{
		Pointer: coretest.Peer(700), Fate: wire.Dead, Age: 2, Bounds: claimsOf700, View: repairtest.Peers(650, 800), Keepers: repairtest.Peers(950),
	})
}

func TestAnObituaryGoesOnceToEachOfTheBestKin(t *testing.T) {
	f := newFixture(300, 400, 700)
	f.Show(700, 400)
	f.Record(f.Neighbor(700), coretest.Relative(700, claimsOf700))
	f.presume(700)
	if to := f.entrusted(5 * time.Second); len(to) > 0 {
		t.Errorf("before the verdict it went to %d", to)
	}
	f.remove(700, overlay.Silent)
	if to := f.entrusted(5 * time.Second); !slices.Equal(to, []skipplus.ID{300, 400}) {
		t.Errorf("it went to %d", to)
	}
}

func TestAKeeperDeniesAndPassesArrivalsOn(t *testing.T) {
	f := newFixture(400, 900)
	f.adopt700()
	if got := describe(f.Verdict(700)); got != "700 is dead, and claimed from 650 to 800, but try it" {
		t.Errorf("it says: %s", got)
	}
	for _, want := range [][]skipplus.ID{{900, 950}, nil} {
		f.Arrived(750, false)
		var told []skipplus.ID
		for _, s := range repairtest.Only[*wire.Arrived](f.Take()) {
			told = append(told, s.To)
		}
		if slices.Sort(told); !slices.Equal(told, want) {
			t.Errorf("it told %d of the arrival, want %d", told, want)
		}
	}
	f.adopt700()
	if m, _ := f.Verdict(700); m.Right != wire.BoundAt(750) {
		t.Errorf("an older copy has put the claim back to %s", coretest.Bound(m.Right))
	}
}

func TestNoObituaryOfTheLivingIsKept(t *testing.T) {
	neighbor, seen := newFixture(400, 700), newFixture(400, 900)
	neighbor.adopt700()
	seen.adopt700()
	seen.Show(900, 700)
	seen.Self.Now += returnedLife
	if seen.Audit(); len(neighbor.obituaries)+len(seen.obituaries) > 0 {
		t.Errorf("a neighbor keeps %d, and one that sees it in a view %d", len(neighbor.obituaries), len(seen.obituaries))
	}
}

func TestAKeeperThatStartsAgainIsSentTheObituaryAtOnce(t *testing.T) {
	f := newFixture(400, 900)
	f.adopt700()
	f.entrusted(5 * time.Second)
	n := f.Neighbor(900)
	n.Boot, n.Joining = n.Boot+1, true
	if f.Record(n, [2]wire.Bound{}); !slices.Equal(f.entrusted(f.Self.Round), []skipplus.ID{900}) {
		t.Error("it was not")
	}
}
