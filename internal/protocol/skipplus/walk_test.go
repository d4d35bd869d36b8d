package skipplus

import (
	"math/rand/v2"
	"slices"
	"testing"
)

// byDefinition marks the neighbors among the gateways on one side, level by level.
func byDefinition(self Bits, others []Bits) []bool {
	neighbors := make([]bool, len(others))
	for level := range 64 {
		var seen [2]bool
		for i, other := range others {
			if (other^self)>>(64-level) == 0 && (!seen[0] || !seen[1]) {
				neighbors[i], seen[other>>(63-level)&1] = true, true
			}
		}
	}
	return neighbors
}

func TestAWalkSelectsWhatTheDefinitionDoes(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 2000 {
		// Long shared prefixes reach the high levels, which honest hashes seldom do.
		self, others := Bits(random.Uint64()), make([]Bits, 1+random.IntN(40))
		spread := 1 + random.IntN(64)
		for i := range others {
			others[i] = self ^ Bits(random.Uint64()|1<<63)>>random.IntN(spread)
		}
		walk, got := NewWalk(self), make([]bool, len(others))
		for i, other := range others {
			got[i] = walk.Pass(other)
		}
		if want := byDefinition(self, others); !slices.Equal(got, want) {
			t.Fatalf("%v selects %v of %v, want %v", self, got, others, want)
		}
	}
}

// Gateways of all versions must derive the same bits. The value is from sha256sum.
func TestBitsAreTheStartOfTheHashOfNetworkAndID(t *testing.T) {
	if text, _ := BitsOf(DefaultNetwork, 0x0102030405060708).MarshalText(); string(text) != "6685fbeaa5bdfda3" {
		t.Errorf("the bits are %s", text)
	}
}
