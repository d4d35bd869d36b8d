package known_test

import (
	"testing"

	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// Two gateways could each take the other for closer kin, and hand a query back and forth.
func TestJunkInStoredBitsMakesNobodyCloserKin(t *testing.T) {
	eachFixture(func(f fixture, target skipplus.ID) {
		bits := f.Self.BitsOf(target)
		f.Self.Bits = ^bits
		for _, n := range f.Table.Neighbors {
			n.Bits = bits
		}
		closer := f.CloserKin(nil, f.Subject(target), 3)
		for _, n := range f.Table.Neighbors {
			n.Bits = f.Self.BitsOf(n.ID)
		}
		for _, kin := range closer {
			if f.rank(kin.ID, target) <= f.rank(own, target) {
				t.Fatalf("%d passes for closer kin of %d", kin.ID, target)
			}
		}
	})
}
