package exchange

import (
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/overlay"
)

// Audit checks the address against the neighbors' views.
func (e *Exchange) Audit() {
	own := e.table.Hints.WithID(e.self.ID)
	agrees := slices.ContainsFunc(own, func(h overlay.Hint) bool { return e.table.Hints.Pointer(h).Address == e.port.Address() })
	if !agrees {
		e.port.UnpinAddress()
	}
	if !agrees && len(own) > 0 {
		e.detector.LearnAddress(e.table.Hints.Pointer(own[0]).Address)
	}
}
