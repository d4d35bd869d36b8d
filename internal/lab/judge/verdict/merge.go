package verdict

import (
	"fmt"
	"time"

	"fernmoor.example/fernmoor/internal/base/invalid"
	"fernmoor.example/fernmoor/internal/lab/judge/record"
	"fernmoor.example/fernmoor/internal/lab/run/fleet"
	"fernmoor.example/fernmoor/internal/lab/run/layout"
	"fernmoor.example/fernmoor/internal/lab/run/scenario"
	"fernmoor.example/fernmoor/internal/lab/run/vitals"
)

// Merge says what to merge.
type Merge struct {
	// Dirs hold the machines' records, at any depth. Some may be missing or cut short.
	Dirs []string
	// Outside, if set, is the file that declares faults applied from outside the lab.
	Outside string
	// ClockError bounds how far each machine's clock was from the true time.
	ClockError time.Duration
}

// Judge checks the records of a run on many machines as one, and writes the report in out.
func (m Merge) Judge(s *scenario.Scenario, out string) (Result, error) {
	amended, parts, notes, err := m.read(s)
	if err != nil {
		return Result{}, invalid.Mark(err)
	}
	charts, chartPaths, err := readAll[vitals.Chart](fleet.ChartExtension, m.Dirs...)
	if err != nil {
		return Result{}, invalid.Mark(err)
	}
	result, err := checkParts(amended, parts, notes)
	if err != nil {
		return Result{}, err
	}
	if result.Usage != nil {
		result.Usage.Machines = vitals.Summarize(charts)
	}
	result.Report.Run.Runner = "real processes on many machines"
	if err := result.save(out); err != nil {
		return result, err
	}
	plan, _, err := m.readPlan(s)
	if err != nil {
		return result, err
	}
	return result, saveTiming(s, plan, parts, charts, chartPaths, out)
}

func (m Merge) read(s *scenario.Scenario) (*scenario.Scenario, []*record.Part, []fleet.Notes, error) {
	plan, outside, err := m.readPlan(s)
	if err != nil {
		return nil, nil, nil, err
	}
	l, err := layout.New(s, plan.Site)
	if err != nil {
		return nil, nil, nil, err
	}
	notes, _, err := readAll[fleet.Notes](fleet.NotesExtension, m.Dirs...)
	if err != nil {
		return nil, nil, nil, err
	}
	parts, err := openParts(s, m.Dirs)
	if err != nil {
		return nil, nil, nil, err
	}
	for _, part := range parts {
		part.ClockError = m.ClockError
	}
	amended, operator, err := amend(s, plan, l, outside, rejoinsOf(parts, notes), m.ClockError)
	return amended, append(parts, operator), notes, err
}

func (m Merge) readPlan(s *scenario.Scenario) (plan Plan, outside []outsideFault, err error) {
	plan, found, err := readPlan(m.Dirs...)
	switch {
	case err != nil:
	case !found:
		err = fmt.Errorf("nothing that 'fernlab play' wrote is in %v", m.Dirs)
	case !plan.isOf(s):
		err = fmt.Errorf("the records in %v are of another scenario", m.Dirs)
	case m.Outside != "":
		outside, err = readOutside(m.Outside, plan, s.Length)
	}
	return plan, outside, err
}

// rejoin is a player that started after t=0, with its part of the record.
type rejoin struct {
	*fleet.Rejoined

	part *record.Part
}

func rejoinsOf(parts []*record.Part, all []fleet.Notes) (rejoins []rejoin) {
	rejoined := map[string]*fleet.Rejoined{}
	for _, notes := range all {
		rejoined[notes.Writer] = notes.Rejoined
	}
	for _, part := range parts {
		if r := rejoined[part.Writer]; r != nil {
			rejoins = append(rejoins, rejoin{r, part})
		}
	}
	return rejoins
}
