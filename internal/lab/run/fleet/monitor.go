package fleet

import (
	"path/filepath"

	"fernmoor.example/fernmoor/internal/lab/run/vitals"
)

// ChartExtension is that of a file with a machine's vitals.Chart as JSON.
const ChartExtension = ".chart.json"

// monitor saves its machine's chart when it is closed.
type monitor struct {
	*vitals.Monitor

	path string
}

func (m monitor) Close() error { return saveJSON(m.path, m.Stop()) }

func (m *Machine) addMonitor() error {
	var workers []int
	for _, player := range m.players {
		if w, isWorker := player.(*worker); isWorker {
			workers = append(workers, w.process.Pid)
		}
	}
	started, err := vitals.Start(m.Layout.Monitors, m.settings.Machine, m.settings.Start, m.scenario.Length, workers...)
	if err == nil {
		m.resources = append(m.resources, monitor{started, filepath.Join(m.settings.RecordDir, m.writerName(0)+ChartExtension)})
	}
	return err
}
