package node

import (
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"

	"fernmoor.example/fernmoor/internal/protocol/contact"
	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/protocol/wire"
	"fernmoor.example/fernmoor/internal/runtime/link"
	"fernmoor.example/fernmoor/internal/runtime/outlet"
	"fernmoor.example/fernmoor/internal/runtime/transport"
)

const reasonPaused search.Reason = "this gateway is paused"

// Faults are the conditions of a node's network. The zero value is none.
type Faults struct {
	// Link applies both to what the node sends and to what it receives.
	Link   link.Profile
	Blocks transport.Blocks
	NAT    transport.NAT
}

func (f Faults) none() bool {
	return f.Link == link.Profile{} && f.Blocks.To == nil && f.Blocks.From == nil && f.NAT == transport.NAT{}
}

func newShaper(f Faults) *transport.Shaper {
	shaper := transport.NewShaper(f.Link, f.Blocks, rand.Uint64())
	shaper.SetNAT(f.NAT)
	return shaper
}

// machine is the outlet, but for the address that a modeled NAT gives it.
type machine struct {
	*outlet.Outlet
	node *Node
}

func (m machine) SourceFor(peer netip.AddrPort) netip.AddrPort {
	source := m.Outlet.SourceFor(peer)
	if m.node.shaper.Translates() {
		return netip.AddrPortFrom(transport.PrivateAddress, source.Port())
	}
	return source
}

// SetFaults replaces the link, the blocks and the NAT. Datagrams under way keep their times.
func (n *Node) SetFaults(f Faults) {
	n.call(func() {
		if n.shaper == nil {
			n.shaper = newShaper(f)
		}
		n.shaper.Link.Profile, n.shaper.Blocks = f.Link, f.Blocks
		n.shaper.SetNAT(f.NAT)
	})
}

// Plant stores pointers unchecked, as proved neighbors. See gateway.Gateway.Plant.
func (n *Node) Plant(pointers []contact.Planted, replace bool) {
	if replace {
		// Otherwise the next resolution would bring an erased seed back.
		n.hold(func() { n.seeds.stop() })
	}
	n.call(func() { n.core.Plant(n.now, pointers, replace) })
}

// Introduce adds pointers as hearsay, to be proved before use.
func (n *Node) Introduce(pointers []wire.Pointer) {
	n.call(func() { n.core.Introduce(n.now, pointers) })
}

// Readdress moves the socket to another address, and does not tell the core.
func (n *Node) Readdress(address netip.AddrPort) error {
	if address == n.Address() {
		return nil
	}
	err := fmt.Errorf("the gateway has stopped: %w", net.ErrClosed)
	n.turn(func() { err = n.outlet.Bind(address) })
	return err
}

// Pause freezes the node as SIGSTOP does a process, except that new requests are refused at once.
func (n *Node) Pause() {
	n.turn(func() {
		n.paused = true
		n.outlet.Pause()
	})
}

// Resume ends a pause.
func (n *Node) Resume() {
	n.call(func() {
		if !n.paused {
			return
		}
		n.paused = false
		if err := n.outlet.Resume(); err != nil {
			n.log.Error("cannot receive again after a pause", "error", err)
		}
	})
}

// Kill stops the node as a power cut does: with no goodbye, and without saving.
func (n *Node) Kill() error {
	n.stopOnce.Do(func() { n.stopErr = n.release(func() {}) })
	return n.stopErr
}
