package verdict

import (
	"os"
	"path/filepath"
	"strings"

	"fernmoor.example/fernmoor/internal/lab/judge/record"
	"fernmoor.example/fernmoor/internal/lab/measure/timing"
	"fernmoor.example/fernmoor/internal/lab/run/fleet"
	"fernmoor.example/fernmoor/internal/lab/run/layout"
	"fernmoor.example/fernmoor/internal/lab/run/scenario"
	"fernmoor.example/fernmoor/internal/lab/run/vitals"
)

const timingFile = "time.md"

// saveTiming writes where the machines' time went. Each chart is from the path at the same place.
func saveTiming(s *scenario.Scenario, plan Plan, parts []*record.Part, charts []vitals.Chart, paths []string, out string) error {
	l, err := layout.New(s, plan.Site)
	if err != nil {
		return err
	}
	var machines []*timing.Machine
	for number, name := range plan.Names {
		m, prefix := &timing.Machine{Name: name, Gateways: l.Machines[number].IDs()}, fleet.WriterPrefix(number)
		for _, part := range parts {
			if strings.HasPrefix(part.Writer, prefix) {
				m.Parts = append(m.Parts, part)
			}
		}
		for i, path := range paths {
			if strings.HasPrefix(filepath.Base(path), prefix) {
				m.Chart = charts[i]
			}
		}
		machines = append(machines, m)
	}
	table, err := timing.Measure(s.Phases, machines)
	if err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(out, timingFile), []byte(table.String()), 0o644)
}
