// Package scoreboard plays the same storms and searches for denials on two builds, and sets the results side by side.
//
// A build is a fernlab program of any release. This build writes the scenarios and scripts, and judges the storms' records,
// so a change to a generator or to the checker cannot pass for a change to the gateways.
package scoreboard

import (
	"context"
	"fmt"
	"io"
	"os"
	"runtime"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"
)

// attempt is HTTP's default timeout, which is the harder of the two clients that the promises cover.
const attempt = "3s"

// Plan says what to play.
type Plan struct {
	// Programs are the builds to compare, oldest first.
	Programs []string
	// Only names the rows to play, or is empty for all.
	Only     []string
	Gateways int
	// Runs scales the searches: it is the number of wide runs for each seed.
	Runs      int
	FirstSeed uint64
	Seeds     int
	// Cases is the folder of saved scripts, and Keep the one in which results are kept for later plans.
	Cases, Keep string
	Progress    io.Writer
}

// Row is one storm or search, with a score for each program and seed.
type Row struct {
	Name   string
	Search bool
	Scores [][]Score
}

// Score is what one build made of one storm or search. Lower is better in each.
type Score struct {
	// Runs counts a search's scripts, and Failed lists those that failed, under each kind of finding.
	Runs   int                 `json:",omitzero"`
	Failed map[string][]string `json:",omitzero"`

	GaveUp, Violations, FalseDenials, ExcusedDenials, Marked int
	StormP99S, DeadP99S, DamagedP99S, JoinP99S, SentMB       float64
	// RepairS is nil if a repair that was due never ended.
	RepairS *float64
	// Holds counts those that were begun, by their reason.
	Holds map[string]int `json:",omitempty"`
}

// contest is a storm or search on one seed, ready to be played.
type contest interface {
	// input returns all that the result depends on, besides the program.
	input() ([]byte, error)
	// play runs in a folder of its own, and takes a core from the pool for each process.
	play(ctx context.Context, program, dir string, cores pool) (Score, error)
}

// Names returns the names of all rows.
func Names() []string {
	names := slices.Clone(storms)
	for _, s := range searches {
		names = append(names, s.name)
	}
	return append(names, casesName)
}

// Play plays all that has no kept result.
func (p Plan) Play(ctx context.Context) ([]Row, error) {
	for _, name := range p.Only {
		if !slices.Contains(Names(), name) {
			return nil, invalidf("the scoreboard has no row %.40q: choose from %s", name, strings.Join(Names(), ", "))
		}
	}
	kept, err := openShelf(p.Keep, p.Programs)
	if err != nil {
		return nil, err
	}
	var rows []Row
	cores := make(pool, runtime.GOMAXPROCS(0))
	group, ctx := errgroup.WithContext(ctx)
	// A contest that waits for a core holds its scenario in memory.
	group.SetLimit(2 * cap(cores))
	for _, name := range Names() {
		if len(p.Only) > 0 && !slices.Contains(p.Only, name) {
			continue
		}
		row := Row{Name: name, Search: !slices.Contains(storms, name)}
		for _, program := range p.Programs {
			scores := make([]Score, p.Seeds)
			row.Scores = append(row.Scores, scores)
			for i := range scores {
				group.Go(func() (err error) {
					seed := p.FirstSeed + uint64(i)
					if scores[i], err = p.score(ctx, name, seed, program, kept, cores); err != nil {
						return fmt.Errorf("%s, seed %d, on %s: %w", name, seed, program, err)
					}
					return nil
				})
			}
		}
		rows = append(rows, row)
	}
	return rows, group.Wait()
}

func (p Plan) score(ctx context.Context, name string, seed uint64, program string, kept shelf, cores pool) (Score, error) {
	dir, err := os.MkdirTemp("", "scoreboard-")
	if err != nil {
		return Score{}, err
	}
	defer func() { _ = os.RemoveAll(dir) }() // It holds only scratch files.
	c, err := p.contest(name, seed, dir)
	if err != nil {
		return Score{}, err
	}
	input, err := c.input()
	if err != nil {
		return Score{}, err
	}
	return kept.get(program, input, func() (Score, error) {
		score, err := c.play(ctx, program, dir, cores)
		if err == nil {
			fmt.Fprintf(p.Progress, "played %s, seed %d, on %s\n", name, seed, program)
		}
		return score, err
	})
}

func (p Plan) contest(name string, seed uint64, dir string) (contest, error) {
	if name == casesName {
		return savedCases(p.Cases, seed, p.Runs)
	}
	if i := slices.IndexFunc(searches, func(s search) bool { return s.name == name }); i >= 0 {
		return searches[i].draw(seed, p.Runs), nil
	}
	return newStorm(name, p.Gateways, seed, dir)
}
