package roster

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// drawIDs returns ids in order, with repeats, from both ends of the line and its middle.
func drawIDs(random *rand.Rand, count int) (ids []skipplus.ID) {
	for range count {
		near := random.Uint64N(3000)
		ids = append(ids, skipplus.ID([...]uint64{near, 1<<63 + near, ^near}[random.IntN(3)]))
	}
	slices.Sort(ids)
	return ids
}

func TestASetActsLikeASortedList(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 20 {
		var set Set
		var list []skipplus.ID
		for range 20 {
			ids, before, listBefore := drawIDs(random, random.IntN(1<<random.IntN(11))), set, slices.Clone(list)
			var added []skipplus.ID
			set, added = set.With(ids...)
			lacked := slices.Compact(slices.DeleteFunc(ids, func(id skipplus.ID) bool { _, has := slices.BinarySearch(list, id); return has }))
			if list = slices.Sorted(slices.Values(append(list, lacked...))); !slices.Equal(added, lacked) || set.Len() != len(list) {
				t.Fatalf("it added %v, want %v, and has %d ids of %d", added, lacked, set.Len(), len(list))
			}
			if !slices.Equal(slices.Collect(before.Within(skipplus.WholeLine)), listBefore) {
				t.Fatal("the set that it was made from has changed")
			}
			ends := drawIDs(random, 2)
			mustAgreeWithin(t, set, list, skipplus.Range{From: ends[0], To: ends[1]})
			mustAgreeWithin(t, set, list, skipplus.WholeLine)
		}
		// Pulls compare pieces, so those must not depend on the order in which ids came.
		if atOnce, _ := (Set{}).With(list...); !reflect.DeepEqual(set, atOnce) {
			t.Fatalf("%d ids make %d pieces one way, and %d another", len(list), len(set.pieces), len(atOnce.pieces))
		}
	}
}

func mustAgreeWithin(t *testing.T, set Set, list []skipplus.ID, r skipplus.Range) {
	t.Helper()
	want, sum := slices.DeleteFunc(slices.Clone(list), func(id skipplus.ID) bool { return !r.Contains(id) }), uint32(0)
	for _, id := range want {
		sum += hash(id)
	}
	if got := slices.Collect(set.Within(r)); !slices.Equal(got, want) || set.digest(r) != sum || set.Has(r.From) != slices.Contains(list, r.From) {
		t.Fatalf("%v has %d ids with the digest %x, want %d with %x", r, len(got), set.digest(r), len(want), sum)
	}
}
