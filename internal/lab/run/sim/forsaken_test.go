package sim

import (
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// The last two of the six lose all their neighbors, and only the last but one can find the last.
func TestSurvivorsThatLoseAllTheirNeighborsAreNotDenied(t *testing.T) {
	t.Parallel()
	const seeds, shift = 8, 24
	ids, cutOff := []skipplus.ID{
		0x100000c, 0x100001c, 0x100003d, 0x100007c, 0x100008f, 0x100009c, 0x10000a9, 0x10000b8, 0x10000f1, 0x1000131, 0x2000012, 0x200002b, 0x2000045,
		0x200004c, 0x2000058, 0x200006b, 0x2000073, 0x2000095, 0x20000b3, 0x20000b9, 0x3000002, 0x3000037, 0x300005e, 0x3000087, 0x30000b4, 0x30000bd,
		0x30000d7, 0x30000ed, 0x3000117, 0x300014a, 0x400000f, 0x400004c, 0x4000069, 0x40000a4, 0x40000d7, 0x40000dd, 0x4000102, 0x400012f, 0x4000155,
		0x4000190, 0x5000003, 0x5000018, 0x5000042, 0x5000065, 0x5000084, 0x50000a7, 0x50000d2, 0x5000106, 0x5000110, 0x5000144, 0x600002a, 0x6000033,
	}, []int{2, 5, 6, 25, 31, 50}
	for seed := range uint64(seeds) {
		f := fleet{NewWorld(Settings{Seed: seed}), t}
		var few []*Node
		for i, id := range ids {
			if n := f.Add(id<<shift, FieldLink); slices.Contains(cutOff, i) {
				few = append(few, n)
			}
		}
		f.must(f.Converge(f.Nodes()))
		f.RunFor(30 * time.Second)
		f.Partition(few)
		last := few[len(few)-1]
		f.mustNeverGet(search.NotFound, f.keepAsking(15*time.Second, except(few, last), last.ID()))
	}
}
