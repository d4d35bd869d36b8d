package join_test

import (
	"testing"

	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// fleet has never been counted.
type fleet struct{ short bool }

func (*fleet) Whole() bool   { return false }
func (f *fleet) Short() bool { return f.short }

// A neighbor of 0.4.0 never repeats the word, whether it is of the site or of the fleet that the site has missed.
func TestAFleetThatKnowsNothingOfTheWordEndsItByItsIDs(t *testing.T) {
	for _, short := range []bool{false, true} {
		r := tenured(t, near, edge)
		r.Says[near] = wire.Standing{Drift: wire.Drift{Turn: 1, Source: silentSeed}}
		r.Pass(long)
		r.fleet.short = short
		if r.Pass(long); r.join.Adrift() == short {
			t.Errorf("with a sign of other ids (%v), it is adrift: %v", short, r.join.Adrift())
		}
	}
}
