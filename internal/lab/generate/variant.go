package generate

import "fernmoor.example/fernmoor/internal/lab/scenario"

// Variant changes any scenario in ways that leave its fleet, the times of its faults and its requests alone.
type Variant struct {
	// Watchers is for AddWatchers.
	Watchers string
}

// Apply changes s.
func (v Variant) Apply(s *scenario.Scenario) error {
	return AddWatchers(s, v.Watchers)
}
