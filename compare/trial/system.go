// Package trial puts one directory through the comparison's steps. It knows
// nothing about any of them beyond [System]: addresses, faults, load, checking
// and metering are the same for all.
package trial

import (
	"context"
	"errors"
	"net/netip"
)

// ErrAbsent matches the error of a lookup that a system answered with its own "there is no such node".
var ErrAbsent = errors.New("no such node")

// System is a fleet of one kind of directory, whose nodes are numbered from 0.
type System interface {
	// Start runs a node at [Address], with node 0 as its only seed. It does not wait for the join.
	Start(node int) error
	// Lookup asks one node for another's address. Any error means that it gave none, and [ErrAbsent] that it was sure.
	Lookup(ctx context.Context, from, target int) (netip.AddrPort, error)
	// Stop ends a node. Its packets are being dropped by then, so no goodbye arrives.
	Stop(node int)
}

// Served is a System that also runs server processes, whose cost counts too.
type Served interface {
	ServerPIDs() []int
}
