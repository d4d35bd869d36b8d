// Package roofline sets a run's waits and bytes beside their floors, and says where the excess went.
//
// The floors come from the scenario alone, and the waits from the checker. The steps of a wait and the purposes
// of the bytes come from a tap on the simulator. journal/rooflines.md derives the floors.
package roofline

import (
	"fernmoor.example/fernmoor/internal/lab/judge/check"
	"fernmoor.example/fernmoor/internal/lab/judge/record"
	"fernmoor.example/fernmoor/internal/lab/judge/report"
	"fernmoor.example/fernmoor/internal/lab/run/scenario"
	"fernmoor.example/fernmoor/internal/lab/run/sim"
)

// Gauge measures one run of a scenario.
type Gauge struct {
	fleet *fleet
	// tap is nil unless the run is simulated.
	tap *tap
}

// New returns a gauge that has seen nothing.
func New(s *scenario.Scenario) *Gauge { return &Gauge{fleet: newFleet(s)} }

// Tap returns what the simulator must be given, if it plays the run.
func (g *Gauge) Tap() sim.Tap {
	g.tap = newTap(g.fleet)
	return g.tap
}

// Check is check.Run, with a roofline in the report.
func (g *Gauge) Check(parts ...*record.Part) (*report.Report, error) {
	waits, work := newWaits(g.fleet), newWork(g.fleet)
	r, err := check.Observe(g.fleet.Scenario, func(request check.Judged) {
		waits.add(request)
		work.add(request.Request)
	}, parts...)
	if err != nil {
		return nil, err
	}
	r.Roofline = &report.Roofline{Simulated: g.tap != nil, Waits: waits.figures(r, g.tap)}
	if g.tap != nil {
		r.Roofline.Jobs, r.Roofline.Links = work.figures(r, g.tap.totals()), g.tap.links.figures()
		return r, nil
	}
	r.Roofline.Jobs = work.figures(r, nil)
	r.Roofline.Links, err = uplinks(g.fleet, parts)
	return r, err
}
