package oracle_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"fernmoor.example/fernmoor/internal/base/knownbug"
	"fernmoor.example/fernmoor/internal/lab/judge/oracle"
)

func TestExactSkipPlusKeepsToTheBoundOnNeighbors(t *testing.T) {
	// This is the first seed from 0 up whose fleet shows it.
	const size, seed = 1000, 1435
	most := int(6 * math.Log2(size))
	var shown error
	for _, neighbors := range oracle.Neighbors(randomBits(rand.New(rand.NewPCG(seed, 0)), size, math.MaxUint64)) {
		if len(neighbors) > most {
			shown = fmt.Errorf("a gateway has %d neighbors, and the bound is %d", len(neighbors), most)
		}
	}
	knownbug.Always(t, "n-exact-skip-plus-passes-two-bounds", shown)
}
