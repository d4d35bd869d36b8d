// Package vitals watches the machines of a run, apart from the gateways on them: how busy each one is, and
// how its paths to the others behave. That tells a slow rig from a slow fleet, and times faults from outside.
package vitals

import (
	"sync"
	"time"
)

// Second is one machine's second of a run.
type Second struct {
	// Busy and Stolen are percentages of its cores' time: spent, and withheld by a virtual machine's host.
	Busy, Stolen int
	// Computing and InKernel are the workers' part of Busy: their own code, and their system calls, which mostly send and receive.
	Computing, InKernel int
	// OnDisk is the percentage for which the cores idled until a disk answered.
	OnDisk int
	// Sent counts its UDP datagrams, and Dropped those that found a socket's buffer full.
	Sent, Dropped int
	// Probes were sent in this second. Answered and Slow count their echoes, whenever those came.
	Probes, Answered, Slow int
	WorstMS                int
}

// Chart is one machine's seconds from t=0. Those in which it was not watched have no probes.
type Chart []Second

// chart is a Chart that is being written.
type chart struct {
	start time.Time

	mu      sync.Mutex
	seconds Chart
}

// update ignores a moment outside the run.
func (c *chart) update(at time.Time, change func(*Second)) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if since := at.Sub(c.start); since >= 0 && int(since/time.Second) < len(c.seconds) {
		change(&c.seconds[since/time.Second])
	}
}

// Summary is one second of a run, over all machines that were watched in it.
type Summary struct {
	Second   int `json:"t_s"`
	Machines int `json:"machines"`
	// BusyPercent and StolenPercent are means. Full counts the machines where those came to nine tenths.
	BusyPercent   float64 `json:"busy_percent"`
	StolenPercent float64 `json:"stolen_percent"`
	Full          int     `json:"full"`
	Probes        int     `json:"probes"`
	Lost          int     `json:"lost"`
	Slow          int     `json:"slow"`
	WorstMS       int     `json:"worst_ms"`
}

// Summarize lays the machines' charts over one another.
func Summarize(charts []Chart) (summaries []Summary) {
	const fullPercent = 90
	for _, chart := range charts {
		for t, second := range chart {
			if t == len(summaries) {
				summaries = append(summaries, Summary{Second: t})
			}
			if second.Probes == 0 {
				continue
			}
			s := &summaries[t]
			s.Machines++
			s.BusyPercent += (float64(second.Busy) - s.BusyPercent) / float64(s.Machines)
			s.StolenPercent += (float64(second.Stolen) - s.StolenPercent) / float64(s.Machines)
			if second.Busy+second.Stolen >= fullPercent {
				s.Full++
			}
			s.Probes += second.Probes
			s.Lost += second.Probes - second.Answered
			s.Slow += second.Slow
			s.WorstMS = max(s.WorstMS, second.WorstMS)
		}
	}
	return summaries
}
