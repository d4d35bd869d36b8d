package ledger

import (
	"math/rand/v2"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/watch"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

func TestDistrictsAreBoundedAndAddUpWhateverTheIDs(t *testing.T) {
	random, all := rand.New(rand.NewPCG(1, 0)), []skipplus.Range{skipplus.WholeLine}
	for range 20 {
		l, ids, mask := New(), map[skipplus.ID]bool{}, random.Uint64()&random.Uint64()
		w := l.Open(all)
		for range random.IntN(3000) {
			id := skipplus.ID(random.Uint64() & mask)
			ids[id] = true
			w.Note(watch.Event{Kind: watch.Up, Gateway: wire.Pointer{ID: id}, Run: 1}, time.Unix(1, 0))
		}
		for _, bits := range []int{0, 1 + random.IntN(64)} {
			districts, up := l.Districts(all, bits), 0
			for _, d := range districts {
				up += d.Up
			}
			if len(districts) > MaxDistricts || up != len(ids) {
				t.Errorf("with mask %x and %d bits, %d districts have %d of %d", mask, bits, len(districts), up, len(ids))
			}
		}
	}
}
