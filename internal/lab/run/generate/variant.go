package generate

import "fernmoor.example/fernmoor/internal/lab/run/scenario"

// Variant changes any scenario in ways that leave its fleet, the times of its faults and its requests alone.
type Variant struct {
	// Watchers is for AddWatchers.
	Watchers string
	// LastGasp gives each power cut one.
	LastGasp bool
}

// Apply changes s.
func (v Variant) Apply(s *scenario.Scenario) error {
	for i, fault := range s.Faults {
		if v.LastGasp && fault.Op == scenario.OpStop && !fault.Clean {
			s.Faults[i].LastGasp = true
		}
	}
	return AddWatchers(s, v.Watchers)
}
