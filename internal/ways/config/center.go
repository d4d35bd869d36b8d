package config

import "fernmoor.example/fernmoor/internal/base/invalid"

const (
	// centerBudget carries about 34,000 lookups a second, so 20,000 leave room for a watch and for repair.
	centerBudget = 4096
	wholeFleet   = "0/0"
)

// applyRole fills in the defaults that depend on what the gateway is.
func (s *Settings) applyRole() error {
	budget := s.Leaves.DefaultBudget()
	switch {
	case !s.Center:
	case s.Leaves.Leaf:
		return invalid.Errorf("a leaf cannot be a control center, since it cannot watch: leave out --leaf or --center")
	case s.GatewaysFile != "":
		return invalid.Errorf("a control center is one gateway: leave out --gateways or --center")
	default:
		budget = max(budget, centerBudget)
		if !s.flags.Changed("picture") {
			s.Picture = []string{wholeFleet}
		}
	}
	if !s.flags.Changed("budget") {
		s.Budget = budget
	}
	return nil
}
