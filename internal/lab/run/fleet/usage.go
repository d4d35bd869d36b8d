package fleet

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"

	"fernmoor.example/fernmoor/internal/lab/run/scenario"
	"fernmoor.example/fernmoor/internal/lab/run/vitals"
)

// Usage is what a real run cost, from t=0 to its end. With many gateways in a
// process, their figures include their clients' and the record's.
type Usage struct {
	Gateways int `json:"gateways"`
	// CPUPercent is a gateway's mean share of one core.
	CPUPercent float64 `json:"cpu_percent_a_gateway"`
	// ResidentKiB is a gateway's mean memory at the end. Agents each count the program that they share.
	ResidentKiB float64 `json:"resident_kib_a_gateway"`
	// Cores is how many the gateways and the lab kept busy in all.
	Cores float64 `json:"cores"`
	// WorstLagMS is the longest that a request left after its time. If it is
	// large, the machine was overloaded or paused, and waits include that.
	WorstLagMS float64 `json:"worst_lag_ms"`
	// Machines has each second of a run on many machines.
	Machines []vitals.Summary `json:"machines,omitempty"`
}

// UsageOf sums the players' notes.
func UsageOf(all []Notes) (u Usage) {
	for _, notes := range all {
		cpu, resident := notes.AgentCPU, notes.AgentResidentBytes
		if embedded := resident == 0; embedded {
			cpu, resident = notes.OwnCPU, notes.OwnResidentBytes
		}
		u.Gateways += notes.Gateways
		u.CPUPercent += 100 * cpu.Seconds() / notes.Watched.Seconds()
		u.ResidentKiB += float64(resident) / 1024
		u.Cores += (notes.AgentCPU + notes.OwnCPU).Seconds() / notes.Watched.Seconds()
		u.WorstLagMS = max(u.WorstLagMS, scenario.Millis(notes.WorstLag))
	}
	u.CPUPercent /= float64(max(u.Gateways, 1))
	u.ResidentKiB /= float64(max(u.Gateways, 1))
	return u
}

func (u Usage) String() string {
	return fmt.Sprintf("each gateway used %.3f%% of a core and %.0f KiB; %.1f cores in all; requests left at most %.0f ms late",
		u.CPUPercent, u.ResidentKiB, u.Cores, u.WorstLagMS)
}

// Save writes usage.json in dir.
func (u Usage) Save(dir string) error {
	content, err := json.MarshalIndent(u, "", "  ")
	if err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(dir, "usage.json"), append(content, '\n'), 0o644)
}
