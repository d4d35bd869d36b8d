package gateway

import (
	"math/rand/v2"
	"slices"
	"testing"

	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// accountedFor is the definition of a proof, id by id.
func accountedFor(witnesses []witness, id skipplus.ID) bool {
	return slices.ContainsFunc(witnesses, func(a witness) bool {
		return a.ID == id || a.ID > id && a.left.Kind == wire.BoundEnd || a.ID < id && a.right.Kind == wire.BoundEnd ||
			slices.ContainsFunc(witnesses, func(b witness) bool {
				return a.ID < id && id < b.ID && a.right == wire.BoundAt(b.ID) && b.left == wire.BoundAt(a.ID)
			})
	})
}

func TestHolesAreExactlyTheIDsNotAccountedFor(t *testing.T) {
	const span = 24
	random := rand.New(rand.NewPCG(3, 4))
	for range 5000 {
		ids := random.Perm(span)[:1+random.IntN(10)]
		slices.Sort(ids)
		claim := func(i int) wire.Bound {
			switch {
			case random.IntN(6) == 0:
				return wire.Bound{}
			case i < 0 || i == len(ids):
				return wire.Bound{Kind: wire.BoundEnd}
			}
			return wire.BoundAt(skipplus.ID(ids[i]))
		}
		var p proof
		for _, i := range random.Perm(len(ids))[random.IntN(2):] {
			p.add(witness{Pointer: wire.Pointer{ID: skipplus.ID(ids[i])}, left: claim(i - 1), right: claim(i + 1)})
		}
		from := skipplus.ID(random.IntN(span))
		want := skipplus.Range{From: from, To: from + skipplus.ID(random.IntN(span))}
		holes := slices.Collect(p.holes(want))
		for id := range skipplus.ID(2 * span) {
			inHole := slices.ContainsFunc(holes, func(hole skipplus.Range) bool { return hole.Contains(id) })
			if inHole != (want.Contains(id) && !accountedFor(p, id)) {
				t.Fatalf("id %d of %v: holes %v from %+v", id, want, holes, p)
			}
		}
	}
}
