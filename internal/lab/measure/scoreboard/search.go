package scoreboard

import (
	"context"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"fernmoor.example/fernmoor/internal/lab/judge/chaos"
)

const (
	casesName = "cases"
	// scriptsPerSeed keeps the scripts of different seeds apart.
	scriptsPerSeed = 100_000
	// runsPerReplay is how many wide runs a plan has for each replay of a saved case.
	runsPerReplay = 25
)

// MaxRuns is the most wide runs for each seed.
const MaxRuns = scriptsPerSeed / 10

// search draws scripts as fernlab chaos does.
type search struct {
	name      string
	shapes    []chaos.Shape
	varieties []chaos.Variety
	// share is its number of runs for each wide one. Cheap searches get more.
	share float64
}

var (
	usual    = []chaos.Variety{chaos.Links, chaos.Budgets, chaos.Pairs, chaos.Watchers}
	searches = []search{
		{"bridges", []chaos.Shape{chaos.Bridges}, usual, 0.6},
		{"ties", []chaos.Shape{chaos.Ties}, usual, 0.3},
		{"walls", chaos.Shapes(), []chaos.Variety{chaos.Walls}, 2},
		{"lifelines", chaos.Shapes(), []chaos.Variety{chaos.Lifelines}, 0.8},
		{"districts", chaos.Shapes(), []chaos.Variety{chaos.Districts}, 0.5},
		{"merges", []chaos.Shape{chaos.Merges}, usual, 1},
		{"wide", chaos.Shapes(), usual, 1},
	}
)

// script is a chaos run as text. Its name is its seed, after its file if it has one.
type script struct{ name, text string }

type scripts []script

func (s search) draw(seed uint64, runs int) (drawn scripts) {
	modes := []chaos.Mode{chaos.Garbage, chaos.Clean}
	for i := range uint64(max(1, float64(runs)*s.share)) {
		own := seed*scriptsPerSeed + i
		text := chaos.ShapeOf(own, s.shapes).Generate(modes[own%2], own, s.varieties...).String()
		drawn = append(drawn, script{strconv.FormatUint(own, 10), text})
	}
	return drawn
}

// savedCases returns a few replays of each script in a folder, at any depth.
func savedCases(folder string, seed uint64, runs int) (replays scripts, err error) {
	err = filepath.WalkDir(folder, func(path string, _ fs.DirEntry, err error) error {
		if err != nil || filepath.Ext(path) != ".txt" {
			return err
		}
		text, err := os.ReadFile(path) //nolint:gosec // The user names the folder, and it is only read.
		if err != nil {
			return err
		}
		saved, err := chaos.Parse(string(text))
		if err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
		for i := range uint64(max(1, runs/runsPerReplay)) {
			own := seed*scriptsPerSeed + i
			replays = append(replays, script{fmt.Sprintf("%s:%d", strings.TrimSuffix(filepath.Base(path), ".txt"), own), saved.WithSeed(own).String()})
		}
		return nil
	})
	if err != nil {
		return nil, invalidf("cannot read the saved cases: %w", err)
	}
	return replays, nil
}

func (all scripts) input() ([]byte, error) { return fmt.Append(nil, all), nil }

func (all scripts) play(ctx context.Context, program, dir string, cores pool) (Score, error) {
	score := Score{Runs: len(all), Failed: map[string][]string{}}
	var scoring sync.Mutex
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(cap(cores))
	for i, s := range all {
		group.Go(func() error {
			path := filepath.Join(dir, strconv.Itoa(i))
			if err := os.WriteFile(path, []byte(s.text), 0o600); err != nil {
				return err
			}
			out, err := cores.run(ctx, program, "chaos", "--script", path)
			if err != nil {
				return fmt.Errorf("script %s: %w", s.name, err)
			}
			scoring.Lock()
			defer scoring.Unlock()
			for _, kind := range kindsIn(out) {
				score.Failed[kind] = append(score.Failed[kind], s.name)
				slices.Sort(score.Failed[kind])
			}
			return nil
		})
	}
	return score, group.Wait()
}

// kindsIn reads the kinds of finding from what fernlab chaos printed for one run.
func kindsIn(out string) []string {
	_, failure, failed := strings.Cut(out, "FAILED: ")
	if !failed {
		return nil
	}
	kinds, _, _ := strings.Cut(failure, ":")
	return strings.Split(kinds, ", ")
}
