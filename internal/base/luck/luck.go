// Package luck lets a test run on other seeds than its own, to show that it does not pass by chance.
//
// Every test program that uses the simulator takes the flag -shift, as in `make test-shifted SHIFT=1000`.
package luck

import (
	"flag"
	"testing"
)

var shift uint64

func init() {
	if testing.Testing() {
		flag.Uint64Var(&shift, "shift", 0, "add this to the seed of every simulation")
	}
}

// Shifted returns the seed to use in place of a test's own. Outside tests they are the same.
func Shifted(seed uint64) uint64 { return seed + shift }
