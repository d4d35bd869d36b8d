// Package outlet is a gateway's socket, and its way out of the machine: it replaces a socket that is stuck,
// tries other uplinks while nobody is reached, and gets past a router's stale translations.
package outlet

import (
	"errors"
	"log/slog"
	"net/netip"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/gateway"
	"fernmoor.example/fernmoor/internal/runtime/clock"
	"fernmoor.example/fernmoor/internal/runtime/seat"
	"fernmoor.example/fernmoor/internal/runtime/transport"
)

// Gateway is the outlet's owner, under whose mutex all methods of both are called.
type Gateway interface {
	// Now is the time of this turn.
	Now() base.Time
	Role() gateway.Role
	Core() *gateway.Gateway
	// Stir readies those two for calls that may give them work.
	Stir()
	// Receive takes in what the socket has.
	Receive()
	// Arrive takes in a datagram of another socket.
	Arrive(from netip.AddrPort, datagram []byte, waited time.Duration)
	Seeds() []netip.AddrPort
}

// Outlet has one socket at a time.
type Outlet struct {
	// SendErrors counts datagrams that the system would not take, and Failing says that the last was one.
	SendErrors uint64
	Failing    bool

	gateway Gateway
	seat    seat.Seat
	log     *slog.Logger
	socket  *transport.Socket
	paused  bool
	routes  transport.Outlet

	// reachedAt is the last sign that another machine is reached, and triedAt when the uplink was last chosen.
	reachedAt, triedAt base.Time
	// backup is the uplink to go back to, while the usual one is on trial. Through that, the gateway's address would be usual.
	backup transport.Way
	usual  netip.Addr
	// logged is the uplink that the log last named.
	logged int
	// peer is the last other machine that was sent to in this turn.
	peer netip.AddrPort

	// full says that the socket has had no room in this turn.
	full      bool
	renewedAt base.Time

	flows transport.StaleFlows
	// aside, unless nil, is sent from in place of the gateway's own socket.
	aside sender

	// inTurn runs work under the gateway's mutex.
	inTurn func(work func()) bool
	// notesArrivals: the gateway is a host or a leaf, and needs to know where datagrams come to.
	notesArrivals bool
	arrival       arrival
	served        served
	// These are a leaf's. wayChanged says that it is to speak again.
	ways                     map[netip.AddrPort]*hostWays
	readingSpare, wayChanged bool
}

// New returns one that has yet to be bound. The seat will serve its sockets.
func New(g Gateway, s seat.Seat, log *slog.Logger) *Outlet {
	now := clock.Now()
	return &Outlet{
		gateway: g, seat: s, log: log, routes: transport.NewOutlet(new(transport.Network)),
		triedAt: now, renewedAt: base.LongAgo, flows: transport.NewStaleFlows(now),
	}
}

// FollowNetwork keeps up with the machine's interfaces, which mean nothing to a socket on loopback.
// inTurn must run its work under the gateway's mutex.
func (o *Outlet) FollowNetwork(inTurn func(work func()) bool) (stop func()) {
	o.inTurn = inTurn
	if o.socket.Address().Addr().IsLoopback() {
		return func() {}
	}
	network, stop := transport.FollowNetwork(func(changed *transport.Network) {
		inTurn(func() {
			o.gateway.Stir()
			opened := o.routes.SetNetwork(o.gateway.Now(), changed)
			if o.isLeaf() {
				opened = o.reviewWays(opened)
			}
			if opened && !o.paused {
				o.gateway.Role().Reconnect(o.gateway.Now())
			}
			if core := o.gateway.Core(); core != nil {
				core.SetSteady(o.gateway.Now(), o.Steady())
			}
		})
	})
	o.routes = transport.NewOutlet(network)
	return stop
}

// Socket returns the present one.
func (o *Outlet) Socket() *transport.Socket { return o.socket }

// Bind replaces the socket, unless it fails.
func (o *Outlet) Bind(address netip.AddrPort) error {
	socket, err := transport.Listen(address)
	if err != nil {
		return err
	}
	return o.adopt(socket)
}

func (o *Outlet) adopt(socket *transport.Socket) error {
	if !o.paused {
		if err := o.seat.Watch(socket); err != nil {
			return errors.Join(err, socket.Close())
		}
	}
	if o.notesArrivals {
		socket.NoteArrivals()
	}
	err := o.unbind()
	o.socket = socket
	return err
}

func (o *Outlet) noteArrivals() {
	o.notesArrivals = true
	o.socket.NoteArrivals()
}

func (o *Outlet) isLeaf() bool {
	_, is := o.gateway.Role().(*gateway.Leaf)
	return is
}

func (o *Outlet) unbind() error {
	if o.socket == nil {
		return nil
	}
	o.seat.Forget(o.socket)
	return o.socket.Close()
}

// Pause lets datagrams pile up in the kernel.
func (o *Outlet) Pause() {
	o.paused = true
	o.seat.Forget(o.socket)
}

// Resume undoes that.
func (o *Outlet) Resume() error {
	o.paused = false
	return o.seat.Watch(o.socket)
}

// Close closes all sockets.
func (o *Outlet) Close() error {
	o.flows.Close()
	o.closeSpares()
	return o.unbind()
}

// Heard notes where a datagram has come from.
func (o *Outlet) Heard(from netip.AddrPort) {
	o.flows.Heard(from)
	o.arrival = arrival{from, o.socket.ArrivedAt(), o.readingSpare}
}

// Transmit only counts a failure: to the protocol it is one more lost datagram.
func (o *Outlet) Transmit(to netip.AddrPort, datagram []byte) {
	if !o.routes.Network().Has(to.Addr()) {
		o.peer = to
	}
	options, send := o.routes.Plan(o.gateway.Now(), to)
	if send && o.aside != nil {
		_ = o.aside.SendWith(to, datagram, options) // Its trial then shows nothing.
		return
	}
	socket := o.socket
	if source := o.sourceForLeaf(to); source.IsValid() {
		options.Way.Source = source
	} else if way := o.wayTo(to); way.spare && o.ways[to].spare != nil {
		socket = o.ways[to].spare.socket
	} else if way.Address.IsValid() {
		options.Way, send = way.Way, true
	}
	if !send || !o.flows.Passes(o.gateway.Now(), to) {
		return
	}
	err := socket.SendWith(to, datagram, options)
	o.Failing = err != nil
	if o.Failing {
		o.full = o.full || errors.Is(err, transport.ErrFull)
		// Logging the 1st, 2nd, 4th... keeps a dead link from filling the disk.
		o.SendErrors++
		if o.SendErrors&(o.SendErrors-1) == 0 {
			o.log.Warn("cannot send", "to", to, "error", err, "failures", o.SendErrors)
		}
	}
}

// Tend follows a turn's sending, and reports whether the core has been given more to do.
func (o *Outlet) Tend() (stirred bool) {
	if o.full && o.gateway.Now()-o.renewedAt >= renewEvery {
		o.renewedAt, stirred = o.gateway.Now(), true
		o.renewSocket()
	}
	mayChoose := o.peer.IsValid() && o.socket.Address().Addr().IsUnspecified() && !o.isLeaf()
	if o.wayChanged || mayChoose && o.chooseUplink(o.peer) {
		o.gateway.Stir()
		o.gateway.Role().Reconnect(o.gateway.Now())
		stirred = true
	}
	o.full, o.peer, o.wayChanged, o.arrival = false, netip.AddrPort{}, false, arrival{}
	return o.tendStaleFlows() || stirred
}

// renewSocket leaves behind the datagrams that wait in a hung modem, or for ARP. They count against their socket, whichever way the next would go.
func (o *Outlet) renewSocket() {
	next, err := o.socket.Successor()
	if err == nil {
		o.gateway.Receive()
		err = o.adopt(next)
	}
	if err != nil {
		o.log.Debug("cannot replace a full socket", "error", err)
	}
}
