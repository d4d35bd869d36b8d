package check

import "fernmoor.example/fernmoor/internal/lab/scenario"

// findSteals has each steal name the gateways on its machines for as long as it stands. That excuses their refusals, and no denial.
func (c *checker) findSteals() {
	for i, steal := range c.faults {
		if steal.Op != scenario.OpSteal {
			continue
		}
		held := span{steal.span.from, forever}
		for _, later := range c.faults[i:] {
			if later.Op == scenario.OpUnsteal && later.Group == steal.Group {
				held.to = later.span.to
				break
			}
		}
		for _, id := range c.scenario.OnMachinesOf(steal.Group) {
			c.lives[c.places[id]].named(held)
		}
	}
}
