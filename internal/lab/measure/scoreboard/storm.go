package scoreboard

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strconv"

	"fernmoor.example/fernmoor/internal/lab/judge/check"
	"fernmoor.example/fernmoor/internal/lab/judge/record"
	"fernmoor.example/fernmoor/internal/lab/run/generate"
	"fernmoor.example/fernmoor/internal/lab/run/scenario"
)

// storms are the scenarios that are played, dearest first.
var storms = []string{
	"fades", "sites", "cuts", "storm-weather", "mixed-storm", "storm-random", "reclosers", "black-start", "partition", "storm-scattered", "storm",
}

// storm is a scenario, saved in a folder.
type storm struct {
	*scenario.Scenario
	folder string
}

func newStorm(name string, gateways int, seed uint64, dir string) (contest, error) {
	s, err := generate.New(name, gateways, seed)
	if err != nil {
		return nil, invalidf("%w", err)
	}
	folder := filepath.Join(dir, name)
	return storm{s, folder}, s.Save(folder)
}

func (s storm) input() ([]byte, error) {
	all := fmt.Appendln(nil, s.Seed, attempt)
	files, err := os.ReadDir(s.folder)
	if err != nil {
		return nil, err
	}
	for _, file := range files {
		content, err := os.ReadFile(filepath.Join(s.folder, file.Name()))
		if err != nil {
			return nil, err
		}
		all = append(all, content...)
	}
	return all, nil
}

func (s storm) play(ctx context.Context, program, dir string, cores pool) (Score, error) {
	out := filepath.Join(dir, "out")
	printed, err := cores.run(ctx, program, "run", s.folder, "--out", out, "--sim", "--attempt", attempt, "--seed", strconv.FormatUint(s.Seed, 10))
	if err != nil {
		return Score{}, err
	}
	parts, err := record.Open(filepath.Join(out, "record"))
	if err != nil {
		return Score{}, err
	}
	verdict, err := check.Run(s.Scenario, parts...)
	if err != nil {
		return Score{}, err
	}
	const msPerS, bytesPerMB = 1000, 1e6
	h := verdict.Headline()
	score := Score{
		GaveUp: h.GaveUp, Violations: h.Violations, FalseDenials: h.FalseDenials,
		ExcusedDenials: h.ExcusedDenials + verdict.LeftOut.ExcusedDenials(),
		StormP99S:      h.StormP99MS / msPerS, DeadP99S: verdict.Answers.Dead.StormP99MS / msPerS, DamagedP99S: h.DamagedP99MS / msPerS,
		JoinP99S: h.JoinP99MS / msPerS, SentMB: float64(verdict.BytesSent) / bytesPerMB, Holds: holdsIn(printed),
	}
	if h.RepairMS != nil {
		score.RepairS = new(*h.RepairMS / msPerS)
	}
	score.Marked, err = countMarked(parts)
	return score, err
}

var holdsLine = regexp.MustCompile(`(?m)^holds for ([a-z-]+): (\d+)$`)

// holdsIn reads the holds of each reason from what the simulator printed. Earlier builds print none.
func holdsIn(printed string) map[string]int {
	holds := map[string]int{}
	for _, line := range holdsLine.FindAllStringSubmatch(printed, -1) {
		holds[line[1]], _ = strconv.Atoi(line[2])
	}
	return holds
}

// countMarked counts the requests whose last answer was marked partitioned.
func countMarked(parts []*record.Part) (marked int, err error) {
	for _, part := range parts {
		err := part.EachRequest(func(r record.Request) {
			if len(r.Attempts) > 0 && r.Attempts[len(r.Attempts)-1].Partitioned {
				marked++
			}
		})
		if err != nil {
			return 0, err
		}
	}
	return marked, nil
}
