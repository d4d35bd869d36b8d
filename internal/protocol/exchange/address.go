package exchange

import (
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/overlay"
)

// Audit checks the address against the neighbors' views.
func (e *Exchange) Audit() {
	if len(e.table.Neighbors) == 0 {
		e.port.ForgetAddress()
		return
	}
	own := e.table.Hints.WithID(e.self.ID)
	agrees := slices.ContainsFunc(own, func(h overlay.Hint) bool { return e.table.Hints.Pointer(h).Address == e.port.Address() })
	if !agrees {
		e.port.UnpinAddress()
	}
	if !agrees && len(own) > 0 {
		// The views may only be behind a move. Going back to that address is no sign of having two, and must not pin it.
		e.port.ForgetAddress()
		e.detector.LearnAddress(e.table.Hints.Pointer(own[0]).Address)
	}
}
