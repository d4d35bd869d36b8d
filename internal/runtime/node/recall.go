package node

import (
	"context"
	"net/netip"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/gateway"
	"fernmoor.example/fernmoor/internal/protocol/proof"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
	"fernmoor.example/fernmoor/internal/runtime/clock"
	"fernmoor.example/fernmoor/internal/runtime/outlet"
)

const (
	// maxRecalling searches for witnesses run at once. Together they leave some of [gateway.MaxInquiries] to others.
	maxRecalling = 3
	// Up to maxSilentSeeds that have left one unanswered are remembered, each for silenceLasts.
	maxSilentSeeds, silenceLasts = 32, time.Minute
)

type recalling struct {
	// turns has an element for each search.
	turns       chan struct{}
	silentSeeds proof.Cache[netip.AddrPort, base.Time]
}

// NoteSilentSeed takes one that has not said what it remembers.
func (n *Node) NoteSilentSeed(seed netip.AddrPort) {
	n.hold(func() { n.recalling.silentSeeds.Put(seed, clock.Now(), maxSilentSeeds) })
}

// SilentSeed reports whether that was lately.
func (n *Node) SilentSeed(seed netip.AddrPort) (silent bool) {
	n.hold(func() {
		at, found := n.recalling.silentSeeds.Get(seed, maxSilentSeeds)
		silent = found && clock.Now()-at < silenceLasts
	})
	return silent
}

// Acquaintance is what a node knows of its fleet's ids, and of one of them.
type Acquaintance struct {
	// Asks says that it can ask other gateways, which a leaf cannot.
	Asks    bool
	Roster  gateway.Roster
	Leaves  gateway.LeafList
	Keyring gateway.Keyring
	// Whole says that the roster and the list of leaves have caught up. Certified says that the node has a certificate.
	Whole, Certified bool
	// Hosts are those that the id would have as a leaf.
	Hosts []wire.Pointer
}

// Acquaintance costs little, since the lists are shared.
func (n *Node) Acquaintance(id skipplus.ID) (a Acquaintance) {
	n.hold(func() {
		if a.Asks, a.Certified = !n.isLeaf(), n.coreConfig.Credentials != nil; a.Asks {
			a.Roster, a.Leaves, a.Keyring, a.Hosts = n.core.Roster(), n.core.LeafList(), n.core.Keyring(), n.core.HostsOf(id)
			a.Whole = n.core.RosterTrusted() && n.core.LeafListWhole()
		}
	})
	return a
}

// Recall is [gateway.Gateway.Recall], for a node that is no leaf.
func (n *Node) Recall(id skipplus.ID, with skipplus.Range) (r wire.Recollection) {
	n.call(func() { r = n.core.Recall(n.now, id, with) })
	return r
}

// AwaitTurnToRecall reports false if the context ends first. Otherwise the caller may ask witnesses, until it calls done.
func (n *Node) AwaitTurnToRecall(ctx context.Context) (done func(), ok bool) {
	done = func() { <-n.recalling.turns }
	select { // A free turn is taken however little time is left.
	case n.recalling.turns <- struct{}{}:
		return done, true
	default:
	}
	select {
	case n.recalling.turns <- struct{}{}:
		return done, true
	case <-ctx.Done():
		return nil, false
	}
}

// PortClosed reports whether a datagram to an address is turned back by a time. The node must be no leaf.
func (n *Node) PortClosed(address netip.AddrPort, until time.Time) bool {
	var knock *outlet.Knock
	n.call(func() {
		if !n.paused {
			knock = n.outlet.Knock(address)
		}
	})
	return knock != nil && knock.Await(until)
}
