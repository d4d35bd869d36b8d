package node

import (
	"errors"
	"log/slog"
	"net/netip"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/runtime/transport"
)

const (
	// renewEvery is the least time between new sockets.
	renewEvery = time.Second
	// A gateway whose neighbors are silent tries each uplink for uplinkTrial, which outlasts the slowest round trip.
	// One that has some on its own machine begins after longQuiet.
	uplinkTrial, longQuiet = 4 * time.Second, 30 * time.Second
	// returnTrial is how long the usual uplink is tried while another works. It is less than a fade, so it gets nobody denied.
	returnTrial, returnEvery = time.Second, 5 * time.Minute
)

// outlet is the state of the node's way out of its machine. It is under the node's mutex.
type outlet struct {
	transport.Outlet
	stopFollowing func()

	// reachedAt is the last sign that another machine is reached, and triedAt when the uplink was last chosen.
	reachedAt, triedAt base.Time
	// backup is the uplink to go back to, while the usual one is on trial. Through that, the gateway's address would be usual.
	backup int
	usual  netip.Addr
	// logged is the uplink that the log last named.
	logged int
	// peer is the last other machine that was sent to in this turn.
	peer netip.AddrPort

	// full says that the socket has had no room in this turn.
	full      bool
	renewedAt base.Time

	flows transport.StaleFlows
	// aside, unless nil, is sent from in place of the node's own socket.
	aside *transport.Socket
}

// machine is the node as its core's port sees it. The core calls it with the mutex held.
type machine Node

func (m *machine) Links() []netip.Prefix { return m.outlet.Network().Links }

func (m *machine) Owns(address netip.AddrPort) bool {
	bound := m.socket.Address()
	return address == bound || bound.Addr().IsUnspecified() && address.Port() == bound.Port() && m.outlet.Network().Has(address.Addr())
}

func (m *machine) SourceFor(peer netip.AddrPort) netip.AddrPort {
	bound := m.socket.Address()
	if bound.Addr().IsUnspecified() {
		return netip.AddrPortFrom(m.outlet.SourceFor(m.now, peer), bound.Port())
	}
	return bound
}

func (m *machine) Reached(peer netip.AddrPort) {
	if !m.outlet.Network().Has(peer.Addr()) {
		m.outlet.Reached(m.now, peer)
		m.outlet.reachedAt = m.now
		m.outlet.noteUplink(m.log)
	}
}

// noteUplink logs a change of uplink once that has been seen to work.
func (o *outlet) noteUplink(log *slog.Logger) {
	switch uplink := o.Uplink(); {
	case uplink.Index == o.logged || o.backup != 0:
		return
	case uplink.Index == 0:
		log.Info("the usual uplink works again")
	default:
		log.Warn("the usual uplink reaches nobody: using another", "interface", uplink.Name)
	}
	o.logged = o.Uplink().Index
}

// followNetwork begins to keep up with the machine's interfaces, which mean nothing to a socket on loopback.
func (n *Node) followNetwork(listen netip.Addr) {
	network, stop := new(transport.Network), func() {}
	if !listen.IsLoopback() {
		network, stop = transport.FollowNetwork(n.networkChanged)
	}
	n.outlet = outlet{Outlet: transport.NewOutlet(network), stopFollowing: stop, triedAt: Clock(), renewedAt: base.LongAgo}
	n.outlet.flows = transport.NewStaleFlows(Clock())
}

func (n *Node) networkChanged(network *transport.Network) {
	n.call(func() {
		if n.outlet.SetNetwork(n.now, network) && !n.paused {
			n.role.Reconnect(n.now)
		}
	})
}

// transmit only counts a failure: to the protocol it is one more lost datagram.
func (n *Node) transmit(to netip.AddrPort, datagram []byte) {
	o := &n.outlet
	if !o.Network().Has(to.Addr()) {
		o.peer = to
	}
	options, send := o.Plan(n.now, to)
	if send && o.aside != nil {
		_ = o.aside.SendWith(to, datagram, options) // Its trial then shows nothing.
		return
	}
	if !send || !o.flows.Passes(n.now, to) {
		return
	}
	err := n.socket.SendWith(to, datagram, options)
	if n.sendFailing = err != nil; n.sendFailing {
		o.full = o.full || errors.Is(err, transport.ErrFull)
		// Logging the 1st, 2nd, 4th... keeps a dead link from filling the disk.
		if n.sendErrors++; n.sendErrors&(n.sendErrors-1) == 0 {
			n.log.Warn("cannot send", "to", to, "error", err, "failures", n.sendErrors)
		}
	}
}

// tendOutlet follows a turn's sending, and reports whether the core has been given more to do.
func (n *Node) tendOutlet() (stirred bool) {
	o := &n.outlet
	if o.full && n.now-o.renewedAt >= renewEvery {
		o.renewedAt, stirred = n.now, true
		n.renewSocket()
	}
	if o.peer.IsValid() && n.socket.Address().Addr().IsUnspecified() && n.chooseUplink(o.peer) {
		n.stir()
		n.role.Reconnect(n.now)
		stirred = true
	}
	o.full, o.peer = false, netip.AddrPort{}
	return n.tendStaleFlows() || stirred
}

// renewSocket leaves behind the datagrams that wait in a hung modem, or for ARP. They count against their socket, whichever way the next would go.
func (n *Node) renewSocket() {
	next, err := n.socket.Successor()
	if err == nil {
		n.receive()
		err = n.adopt(next)
	}
	if err != nil {
		n.log.Debug("cannot replace a full socket", "error", err)
	}
}

// chooseUplink tries the machine's other ways to a peer while nobody is reached, and the usual one now and then after that.
// It reports whether the way has changed.
func (n *Node) chooseUplink(peer netip.AddrPort) bool {
	o := &n.outlet
	tried, quiet := n.now-o.triedAt, n.now-o.reachedAt
	if tried < returnTrial {
		return false
	}
	before := o.Uplink().Index
	cutOff := quiet >= uplinkTrial && n.role.Isolated()
	// A leaf is quiet between its keep-alives.
	tooQuiet := quiet >= longQuiet && !n.isLeaf()
	lost := cutOff || tooQuiet
	switch {
	case o.backup != 0:
		if n.role.OwnLink().Address.Addr() != o.usual {
			o.SetUplink(o.backup)
		}
		o.backup = 0
	case tried >= uplinkTrial && lost:
		o.NextUplink(peer.Addr())
	case tried >= returnEvery && before != 0:
		o.SetUplink(0)
		o.backup, o.usual = before, o.SourceFor(n.now, peer)
	default:
		return false
	}
	o.triedAt = n.now
	return o.Uplink().Index != before
}
