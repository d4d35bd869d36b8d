package chaos

import "testing"

func TestRunsWithLeavesCanBeSavedAsText(t *testing.T) {
	for seed := range uint64(40) {
		script := Leaves.Generate([]Mode{Garbage, Clean}[seed%2], seed)
		read, err := Parse(script.String())
		if err != nil || read.String() != script.String() {
			t.Fatalf("seed %d: %v in\n%v", seed, err, script)
		}
	}
}

func TestRunsWithLeavesKeepThePromises(t *testing.T) {
	const seeds = 4
	searchSeeds(t, seeds, func(seed int) Findings {
		return Leaves.Generate([]Mode{Garbage, Clean}[seed%2], uint64(seed)).Run(Log{})
	})
}
