package exchange

import (
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/overlay"
)

const (
	// lastingSplit is how many audits outlast the views that are only behind a move.
	lastingSplit = 4
	// fleetsLink: so many neighbors on one link take some hundreds of gateways there, which is no site's LAN.
	fleetsLink = 20
)

// Audit checks the address against the neighbors' views.
func (e *Exchange) Audit() {
	if len(e.table.Neighbors) == 0 {
		e.port.ForgetAddress()
		return
	}
	e.trustCrowdedLink()
	own := e.table.Hints.WithID(e.self.ID)
	agrees := slices.ContainsFunc(own, func(h overlay.Hint) bool { return e.table.Hints.Pointer(h).Address == e.port.Address() })
	differs := slices.ContainsFunc(own, func(h overlay.Hint) bool { return e.table.Hints.Pointer(h).Address != e.port.Address() })
	e.settle(agrees && differs)
	if !agrees {
		e.port.UnpinAddress()
	}
	if !agrees && len(own) > 0 {
		// The views may only be behind a move. Going back to that address is no sign of having two, and must not pin it.
		e.port.ForgetAddress()
		e.detector.LearnAddress(e.table.Hints.Pointer(own[0]).Address)
	}
}

// settle has all neighbors use one address, if they go on holding two. Each would otherwise keep the one that its datagrams come from.
func (e *Exchange) settle(split bool) {
	if !split || e.splitAudits >= lastingSplit {
		e.splitAudits = 0
		return
	}
	if e.splitAudits++; e.splitAudits == lastingSplit {
		e.port.PinAddress()
		for _, n := range e.table.Neighbors {
			e.detector.Probe(n)
		}
	}
}

// trustCrowdedLink keeps a stray gateway on another link from making a side link of the one that the fleet is on.
func (e *Exchange) trustCrowdedLink() {
	beside := 0
	for _, n := range e.table.Neighbors {
		if e.port.SameLink(e.port.Address(), n.Address) {
			beside++
		}
	}
	if beside >= fleetsLink {
		e.port.TrustLinkOf(e.port.Address())
	}
}
