// Package instance runs one gateway from a start to the next stop, either as a
// "fernmoor agent" process behind its HTTP API or inside the lab's own process.
package instance

import (
	"context"
	"net/netip"
	"time"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/internal/lab/judge/record"
	"fernmoor.example/fernmoor/internal/lab/run/scenario"
	"fernmoor.example/fernmoor/internal/protocol/contact"
	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
	"fernmoor.example/fernmoor/internal/runtime/link"
	"fernmoor.example/fernmoor/internal/runtime/node"
	"fernmoor.example/fernmoor/internal/runtime/transport"
)

// Instance is a running gateway. While it is paused, only Ask, Resume, LastGasp and Stop may be called.
type Instance interface {
	// Ask starts an attempt, and does not wait for it.
	Ask(attempt Attempt)
	// Watch passes on the events of a watch, and returns when that ends.
	Watch(ctx context.Context, ranges []fernmoor.Range, told func(fernmoor.Event))
	// Sent returns what the gateway has sent since it started.
	Sent(ctx context.Context) (Sent, error)
	// Listening reports whether the gateway is a host that is sure of its leaves.
	Listening(ctx context.Context) (bool, error)
	// Save writes the gateway's peers to its disk.
	Save(ctx context.Context) error

	SetConditions(ctx context.Context, conditions Conditions) error
	Plant(ctx context.Context, pointers []contact.Planted, replace bool) error
	Introduce(ctx context.Context, pointers []wire.Pointer) error
	Readdress(ctx context.Context, address netip.AddrPort) error
	Pause() error
	Resume() error
	// LastGasp tells the gateway that its power is failing, and does not wait.
	LastGasp() error
	// Stop returns once the gateway is gone and its last observation is delivered.
	// Unless it is clean, it is a power cut. It reports a gateway that had crashed.
	Stop(clean bool) error

	// PID is the gateway's own process, or 0 if it has none.
	PID() int
}

// DeadlineSlack is how long past an attempt's timeout its client still waits.
// It covers HTTP, and the scheduling of a thousand processes on a few cores.
const DeadlineSlack = 500 * time.Millisecond

// Attempt is one try at a request.
type Attempt struct {
	record.Ask

	IsRange bool
	MaxAge  time.Duration
	// Due is when its timeout ends.
	Due time.Time
	// Heard is given each partial answer of a stream, before Done.
	Heard func(search.Answer)
	// Done is called once, and must be quick. An error means that no answer came.
	Done func(search.Answer, error)
}

func (a Attempt) deadline() time.Time { return a.Due.Add(DeadlineSlack) }

// Launcher starts instances of one kind.
type Launcher interface {
	// Launch returns once the gateway listens.
	Launch(ctx context.Context, spec Spec) (Instance, error)
}

// Spec is how a gateway starts. All other settings are the defaults.
type Spec struct {
	ID           skipplus.ID
	Address, API netip.AddrPort
	Seeds        []netip.AddrPort
	DataDir      string
	Budget       scenario.Budget
	Leaves       node.Leaves
	// DNS is where a process answers DNS, if it is set.
	DNS netip.AddrPort
	// Conditions hold from the first datagram.
	Conditions Conditions
	// Observe is told of each change, in order. It must be quick, and must not call the instance. For a process it may be nil.
	Observe func(node.Observation)
}

// Sent counts datagrams. Bytes leaves out IP and UDP headers.
type Sent struct {
	Datagrams, Bytes uint64
	// Used is what a leaf's plan counts: both ways, with those headers.
	Used uint64
}

// Conditions are the state of a gateway's network. They can be compared.
type Conditions struct {
	Link link.Profile
	NAT  transport.NAT
	// Blocks is nil if there are none.
	Blocks *Blocks
}

// Blocks names the addresses that a gateway cannot reach, and those that it
// cannot hear. Thousands of gateways may share one.
type Blocks struct {
	spec   node.FaultSpec
	parsed transport.Blocks
}

// NewBlocks takes entries for transport.ParseAddressSet.
func NewBlocks(to, from []string) (*Blocks, error) {
	spec := node.FaultSpec{BlockTo: to, BlockFrom: from}
	faults, err := spec.Faults()
	return &Blocks{spec: spec, parsed: faults.Blocks}, err
}

func (c Conditions) spec() (spec node.FaultSpec) {
	if c.Blocks != nil {
		spec = c.Blocks.spec
	}
	spec.Link, spec.NAT = c.Link, c.NAT
	return spec
}

func (c Conditions) faults() node.Faults {
	if c.Blocks == nil {
		return node.Faults{Link: c.Link, NAT: c.NAT}
	}
	return node.Faults{Link: c.Link, NAT: c.NAT, Blocks: c.Blocks.parsed}
}
