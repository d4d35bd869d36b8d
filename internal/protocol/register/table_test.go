package register

import (
	"cmp"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

func tableOf(entries ...Entry) Table {
	table, _ := Table{}.With(slices.Values(entries))
	return table
}

func anyEntries(random *rand.Rand, count int) (entries []Entry) {
	for range count {
		key := []skipplus.ID{0, skipplus.MaxID - 999}[random.IntN(2)] + skipplus.ID(random.IntN(1000))
		entries = append(entries, Entry{Key: key, Version: 1 + random.Uint64N(4), Note: []wire.Note{"", "a", "b"}[random.IntN(3)]})
	}
	return entries
}

func TestTablesMergeAlikeInAnyOrderAndNeverChange(t *testing.T) {
	for seed := range uint64(20) {
		random := rand.New(rand.NewPCG(seed, 0))
		entries, naive := anyEntries(random, 3000), map[skipplus.ID]Entry{}
		for _, e := range entries {
			if old := naive[e.Key]; e.Version > old.Version || e.Version == old.Version && e.Note != "" && (old.Note == "" || e.Note < old.Note) {
				naive[e.Key] = e
			}
		}
		want := slices.SortedFunc(maps.Values(naive), func(a, b Entry) int { return cmp.Compare(a.Key, b.Key) })
		half := tableOf(entries[:1500]...)
		before := slices.Collect(half.All())
		whole, _ := half.With(slices.Values(entries[1500:]))
		slices.Reverse(entries)
		if got := slices.Collect(whole.All()); !slices.Equal(got, want) || whole.Summary() != tableOf(entries...).Summary() || whole.Mended().Summary() != whole.Summary() {
			t.Fatalf("seed %d: %d entries, want %d", seed, len(got), len(want))
		}
		if again, _ := half.With(whole.Since(half)); again.Summary() != whole.Summary() || len(slices.Collect(whole.Since(whole))) > 0 {
			t.Fatalf("seed %d: the changes do not add up", seed)
		}
		if _, news := whole.With(half.All()); len(news) > 0 || !slices.Equal(slices.Collect(half.All()), before) || half.Summary().Weight >= whole.Summary().Weight {
			t.Fatalf("seed %d: the older table has changed, has news, or is not lighter", seed)
		}
	}
}

func TestFullTablesAgreeOnWhatTheyKeep(t *testing.T) {
	var entries []Entry
	for key := range skipplus.ID(MaxEntries + 300) {
		entries = append(entries, Entry{Key: key, Version: 1})
	}
	rising := tableOf(entries...)
	late, _ := tableOf(entries[300:]...).With(slices.Values(entries[:300]))
	if s := rising.Summary(); s.Len != MaxEntries || s != late.Summary() || s != late.Mended().Summary() {
		t.Errorf("got %+v and %+v", s, late.Summary())
	}
	if _, news := rising.With(slices.Values(entries)); len(news) > 0 {
		t.Errorf("%d entries that it cannot keep are news", len(news))
	}
}

func TestJunkIsNeverGivenOutAndCostsOnlyWhatItTouches(t *testing.T) {
	table := tableOf(anyEntries(rand.New(rand.NewPCG(1, 0)), 1000)...)
	want := slices.Collect(table.All())[2:]
	first := table.pieces[0]
	first[0].Version, first[1].Key = 1<<63, skipplus.MaxID/2
	first[5], first[6] = first[6], first[5]
	table.pieces, table.summary.Weight = append(table.pieces, nil), 7
	if e := table.Get(first[0].Key); e.Version != 0 {
		t.Errorf("got %+v", e)
	}
	if mended := table.Mended(); !slices.Equal(slices.Collect(mended.All()), want) || mended.Summary() != tableOf(want...).Summary() {
		t.Errorf("got %+v, want %d entries", mended.Summary(), len(want))
	}
}

func TestADecisionOutranksAllThatItsMakerKnew(t *testing.T) {
	for _, version := range []uint64{0, 1, 2, firstDecision - 1, firstDecision + 1, firstDecision + 2} {
		if next := Reversed(version); next <= version || IsRetired(next) == IsRetired(version) || next <= firstDecision {
			t.Errorf("%#x is followed by %#x", version, next)
		}
	}
	if date := int64(1799246691519); DateOf(Retirement(1, 1, date)) != date || DateOf(Retirement(1, 2, date)) != date {
		t.Error("a decision loses its date")
	}
}
