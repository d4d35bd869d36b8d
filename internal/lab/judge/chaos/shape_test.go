package chaos

import (
	"crypto/sha256"
	"fmt"
	"testing"
)

// A seed that has found a fault must go on giving its run. The digests are those of the scripts that these seeds first gave.
func TestSeedsKeepTheirRuns(t *testing.T) {
	for _, c := range []struct {
		varieties []Variety
		want      string
	}{
		{[]Variety{Links, Pairs, Watchers}, "6d6734e94a45a243"},
		{[]Variety{Walls}, "0087df50cb557efd"},
	} {
		digest := sha256.New()
		for seed := range uint64(40) {
			fmt.Fprint(digest, Faults.Generate([]Mode{Garbage, Clean}[seed%2], seed, c.varieties...))
		}
		if got := fmt.Sprintf("%x", digest.Sum(nil)[:8]); got != c.want {
			t.Errorf("%v: the scripts' digest is %s, want %s", c.varieties, got, c.want)
		}
	}
}

func TestEachShapeGetsItsShare(t *testing.T) {
	counts := map[Shape]int{}
	for seed := range uint64(1000) {
		counts[ShapeOf(seed, Shapes())]++
		if AddsTie(seed, Shapes()) {
			counts[Ties]++
		}
		if before := ShapeOf(seed, []Shape{Faults, Merges, Heals, ColdStarts, Bridges}); ShapeOf(seed, Shapes()) != before {
			t.Fatalf("seed %d has lost its run of %s to a tie", seed, before)
		}
		if got := ShapeOf(seed, []Shape{Heals}); got != Heals {
			t.Fatalf("seed %d has the shape %s, which was not allowed", seed, got)
		}
	}
	for shape, want := range map[Shape]int{Faults: 700, Merges: 100, Heals: 100, ColdStarts: 100, Ties: 41} {
		if got := counts[shape]; got < want-40 || got > want+40 {
			t.Errorf("%d runs in 1,000 are %s, want about %d", got, shape, want)
		}
	}
}

func TestEveryShapeCanBeSavedAsText(t *testing.T) {
	for _, shape := range Shapes() {
		for seed := range uint64(100) {
			script := shape.Generate([]Mode{Garbage, Clean}[seed%2], seed, Varieties()...)
			read, err := Parse(script.String())
			if err != nil || fmt.Sprint(read.rosters) != fmt.Sprint(script.rosters) {
				t.Fatalf("%s, seed %d: %v in\n%v", shape, seed, err, script)
			}
		}
	}
}

func TestMergesHealsAndColdStartsKeepThePromises(t *testing.T) {
	const seeds = 8
	for _, shape := range []Shape{Merges, Heals, ColdStarts} {
		t.Run(string(shape), func(t *testing.T) {
			searchSeeds(t, seeds, func(seed int) Findings { return shape.Generate(Clean, uint64(seed), Watchers).Run(Log{}) })
		})
	}
}
