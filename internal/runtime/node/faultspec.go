package node

import (
	"cmp"

	"fernmoor.example/fernmoor/internal/base/invalid"
	"fernmoor.example/fernmoor/internal/runtime/link"
	"fernmoor.example/fernmoor/internal/runtime/transport"
)

// FaultSpec is Faults as JSON, for the agent's --faults file and its PUT /v1/debug/faults.
type FaultSpec struct {
	Link link.Profile `json:"link"`
	// BlockTo and BlockFrom hold entries for transport.ParseAddressSet.
	BlockTo   []string      `json:"block_to,omitempty"`
	BlockFrom []string      `json:"block_from,omitempty"`
	NAT       transport.NAT `json:"nat,omitzero"`
}

// Faults checks the spec and converts it.
func (s FaultSpec) Faults() (Faults, error) {
	to, toErr := transport.ParseAddressSet(s.BlockTo)
	from, fromErr := transport.ParseAddressSet(s.BlockFrom)
	faults := Faults{Link: s.Link, NAT: s.NAT, Blocks: transport.Blocks{To: to.Contains, From: from.Contains}}
	return faults, invalid.Mark(cmp.Or(s.Link.Validate(), toErr, fromErr))
}
