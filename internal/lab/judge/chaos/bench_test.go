package chaos

import "testing"

func BenchmarkRun(b *testing.B) {
	for seed := uint64(70_000_000); b.Loop(); seed++ {
		Generate([]Mode{Garbage, Clean}[seed%2], seed, Links, Pairs, Watchers).Run(Log{})
	}
}
