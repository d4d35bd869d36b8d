package sim

import (
	"math/rand/v2"
	"net/netip"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/contact"
	"fernmoor.example/fernmoor/internal/protocol/coretest/scramble"
	"fernmoor.example/fernmoor/internal/protocol/gateway"
	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/protocol/watch"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// core is what the simulator calls on a gateway of any release. Node.current has the methods that only this release has.
//
//nolint:interfacebloat // It is the gateway's API.
type core interface {
	Advance(now base.Time) base.Time
	Receive(now base.Time, source netip.AddrPort, datagram []byte)
	Lagged(now, lag base.Time)
	Leave(now base.Time)
	LastGasp(now base.Time)
	Left() bool

	Lookup(now base.Time, request search.LookupRequest)
	Range(now base.Time, request search.RangeRequest)
	Watch(now base.Time, request watch.Request) error
	Inquire(now base.Time, request gateway.InquiryRequest)
	Fulfill(now base.Time, c gateway.Commission, findings wire.Findings)

	SetKeys(keys []wire.Key)
	Introduce(now base.Time, pointers []wire.Pointer)
	Plant(now base.Time, pointers []contact.Planted, replace bool)

	Status(now base.Time) gateway.Status
	TableSize() (stable, temporary int)
	Remembered() []wire.Pointer
	Fleet() gateway.FleetMemory
	Roster() gateway.Roster
	RosterTrusted() bool
	OwnLink() gateway.OwnLink
}

// releasedCore is the core of the last release, which has types of its own, and so scrambles itself.
type releasedCore interface {
	core
	scramble(random *rand.Rand, now base.Time, junk []wire.Pointer)
}

// released starts the last release's core on the nodes that run it, and returns nil for the others.
// It is nil itself, except in the programs that scripts/build-mixed.sh makes.
var released func(n *Node, config gateway.Config) releasedCore

func (n *Node) newCore(config gateway.Config) core { //nolint:ireturn // The release decides the type.
	if n.IsLeaf() {
		return n.newLeaf(config)
	}
	if released != nil && config.Host == nil && !n.upgraded {
		if old := released(n, config); old != nil {
			return old
		}
	}
	return gateway.New(n.clock(), config, driver{n})
}

// current returns the gateway if it is on and runs this release, and otherwise nil.
func (n *Node) current() *gateway.Gateway {
	g, _ := n.core.(*gateway.Gateway)
	return g
}

func (n *Node) scramble(junk []wire.Pointer) {
	if g := n.current(); g != nil {
		scramble.Scrambler{Rand: n.random, Now: n.clock(), Junk: junk}.Scramble(g)
	} else if core, ok := n.core.(leafCore); ok {
		scramble.Scrambler{Rand: n.random, Now: n.clock(), Junk: junk}.Scramble(core.Leaf.Leaf)
	} else if old, ok := n.core.(releasedCore); ok {
		old.scramble(n.random, n.clock(), junk)
	}
}
