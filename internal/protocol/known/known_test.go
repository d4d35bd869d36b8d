package known_test

import (
	"cmp"
	"maps"
	"math/bits"
	"math/rand/v2"
	"slices"
	"testing"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/coretest"
	"fernmoor.example/fernmoor/internal/protocol/known"
	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/repairtest"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

const own = 500

// fixture is a random table, and by plain bookkeeping whom it should give.
type fixture struct {
	*repairtest.Rig
	known.Gateways
	usable  []skipplus.ID
	holders map[skipplus.ID][]skipplus.ID
}

func newFixture(random *rand.Rand) fixture {
	f := fixture{Rig: repairtest.NewRig(own), holders: map[skipplus.ID][]skipplus.ID{}}
	f.Gateways = known.In(&f.Self, &f.Table)
	draw := func(most int) (ids []skipplus.ID) {
		for _, place := range random.Perm(40)[:random.IntN(most)] {
			ids = append(ids, skipplus.ID(305+10*place))
		}
		slices.Sort(ids)
		return ids
	}
	neighbors, usable := draw(8), map[skipplus.ID]bool{}
	f.Befriend(neighbors...)
	for _, holder := range neighbors {
		view, doubted := draw(10), random.IntN(4) == 0
		if f.Show(holder, view...); doubted {
			f.Doubt(holder)
		}
		for _, id := range view {
			if usable[id] = true; !doubted {
				f.holders[id] = append(f.holders[id], holder)
			}
		}
	}
	for _, id := range draw(6) {
		f.Table.Shun(id)
		delete(usable, id)
	}
	for _, id := range neighbors {
		if usable[id] = true; f.Neighbor(id).Doubted() {
			delete(usable, id)
		}
	}
	f.usable = slices.Sorted(maps.Keys(usable))
	return f
}

func eachFixture(check func(f fixture, target skipplus.ID)) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 500 {
		check(newFixture(random), skipplus.ID(280+5*random.IntN(90)))
	}
}

func (f fixture) where(keep func(skipplus.ID) bool) []wire.Pointer {
	return repairtest.Peers(slices.DeleteFunc(slices.Clone(f.usable), func(id skipplus.ID) bool { return !keep(id) })...)
}

func TestEachWalkGivesTheUsableOnceAndInOrder(t *testing.T) {
	eachFixture(func(f fixture, target skipplus.ID) {
		right, left := f.where(func(id skipplus.ID) bool { return id >= target }), f.where(func(id skipplus.ID) bool { return id < target })
		slices.Reverse(left)
		nearest := slices.Concat(right, left)
		slices.SortStableFunc(nearest, func(a, b wire.Pointer) int {
			return cmp.Compare(skipplus.Distance(a.ID, target), skipplus.Distance(b.ID, target))
		})
		for name, lists := range map[string][2][]wire.Pointer{
			"rightward": {slices.Collect(f.Outward(target, base.Right)), right},
			"leftward":  {slices.Collect(f.Outward(target, base.Left)), left},
			"nearest":   {slices.Collect(f.Nearest(target)), nearest},
		} {
			if !slices.Equal(lists[0], lists[1]) {
				t.Fatalf("%s from %d: got %s, want %s", name, target, coretest.Names(lists[0]), coretest.Names(lists[1]))
			}
		}
		if _, found := f.Find(target); found != slices.Contains(f.usable, target) {
			t.Fatalf("found %d: %t, among %d", target, found, f.usable)
		}
	})
}

func TestHoldersAreTheUnsuspectedNeighborsWhoseViewsHaveAnID(t *testing.T) {
	eachFixture(func(f fixture, target skipplus.ID) {
		var got []skipplus.ID
		for n := range f.Holders(target) {
			got = append(got, n.ID)
		}
		if slices.Sort(got); target != own && !slices.Equal(got, f.holders[target]) {
			t.Fatalf("the holders of %d are %d, want %d", target, got, f.holders[target])
		}
	})
}

func (f fixture) rank(id, target skipplus.ID) int {
	theirs := f.Self.BitsOf(id)
	if n := f.Neighbor(id); n != nil {
		theirs = n.Bits
	}
	return 1000*bits.LeadingZeros16(overlay.TopBits(theirs^f.Self.BitsOf(target))) - int(skipplus.Distance(id, target))
}

func TestKinRankBySharedBitsAndThenByDistance(t *testing.T) {
	eachFixture(func(f fixture, target skipplus.ID) {
		for _, n := range f.Table.Neighbors {
			n.Bits = f.Self.BitsOf(n.ID) // the rig's are made up
		}
		rank := func(id skipplus.ID) int { return f.rank(id, target) }
		want := f.where(func(id skipplus.ID) bool { return id != target })
		slices.SortFunc(want, func(a, b wire.Pointer) int { return rank(b.ID) - rank(a.ID) })
		subject := f.Subject(target)
		for skip := range known.MaxKin + 1 {
			got, ok := f.Kin(subject, skip)
			if ok != (len(want) > 0) || ok && rank(got.ID) != rank(want[min(skip, known.MaxKin-1, len(want)-1)].ID) {
				t.Fatalf("kin %d of %d is %d, want from %s", skip, target, got.ID, coretest.Names(want))
			}
		}
		closer := slices.DeleteFunc(want[:min(len(want), 3)], func(p wire.Pointer) bool { return rank(p.ID) <= rank(own) })
		if got := f.CloserKin(nil, subject, 3); !slices.EqualFunc(got, closer, func(a, b wire.Pointer) bool { return rank(a.ID) == rank(b.ID) }) {
			t.Fatalf("the closer kin of %d are %s, want %s", target, coretest.Names(got), coretest.Names(closer))
		}
	})
}

func TestLikelyNeighborsHaveNoBetterKinBeforeThemAndTakeInTheBestOnEachSide(t *testing.T) {
	eachFixture(func(f fixture, target skipplus.ID) {
		got := f.LikelyNeighbors(f.Subject(target))
		for _, id := range f.usable {
			outranked := func(beyond bool) bool {
				return slices.ContainsFunc(f.usable, func(other skipplus.ID) bool {
					return other != target && other < target == (id < target) && f.rank(other, target) > f.rank(id, target) && (beyond || skipplus.Between(target, other, id))
				})
			}
			if listed := slices.Contains(got, coretest.Peer(id)); listed && outranked(false) || !listed && id != target && !outranked(true) {
				t.Fatalf("for %d it gives %s, which is wrong about %d", target, coretest.Names(got), id)
			}
		}
	})
}

func TestACousinIsTheNearestWithAFewBitsButNotTheBestKin(t *testing.T) {
	eachFixture(func(f fixture, target skipplus.ID) {
		best, _ := f.Kin(f.Subject(target), 0)
		cousins := f.where(func(id skipplus.ID) bool {
			return id != target && id != best.ID && f.rank(id, target) > 2000
		})
		got, _ := f.Cousin(f.Subject(target))
		nearer := func(p wire.Pointer) bool { return skipplus.Distance(p.ID, target) < skipplus.Distance(got.ID, target) }
		if len(cousins) > 0 && (!slices.Contains(cousins, got) || slices.ContainsFunc(cousins, nearer)) {
			t.Fatalf("the cousin of %d is %d, of %s", target, got.ID, coretest.Names(cousins))
		}
	})
}
