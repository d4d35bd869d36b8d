package transport

import (
	"net/netip"
	"slices"
	"time"
)

const (
	// holdFor is how long nothing is sent through an interface that has lost its carrier. That outlasts any fade.
	// After it the kernel decides, so a driver that misreports its carrier mutes nobody.
	holdFor = 5 * time.Second
	// A sign that a peer is reached confirms the next hop for confirmFor. A few are kept, as any off the link will do for a router.
	confirmFor, signsKept = 5 * time.Second, 8
	// Routes are asked for again after routesLast, or once so many peers are known.
	routesLast, maxRoutes = 5 * time.Second, 1024
)

// Outlet chooses how each datagram leaves the machine, and whether it does. It is not safe for concurrent use.
type Outlet struct {
	network *Network
	// dark are the interfaces that have lost their carrier, the last of them shortly before darkUntil.
	dark      []int
	darkUntil time.Duration
	// uplink is used in place of the routing table's choice, unless it is zero. It has a source only if it is on the usual interface.
	uplink Way

	signs    [signsKept]sign
	nextSign int

	routes   map[netip.Addr]route
	routesAt time.Duration
	// lookUp is replaced in tests.
	lookUp func(netip.Addr, Way) int
}

type sign struct {
	peer  netip.AddrPort
	until time.Duration
}

// route is a way, the interface that it comes to, and the routing table's source address if that has been asked for.
type route struct {
	way    Way
	index  int
	source netip.Addr
}

// NewOutlet returns one that follows the routing table.
func NewOutlet(network *Network) Outlet { return Outlet{network: network, lookUp: Route} }

// Network returns the last that it was given.
func (o *Outlet) Network() *Network { return o.network }

// SetNetwork takes in a change, and reports whether an interface has come up or changed, so that there may be a new way.
func (o *Outlet) SetNetwork(now time.Duration, network *Network) (opened bool) {
	if now >= o.darkUntil {
		o.dark = nil
	}
	for _, i := range network.Interfaces {
		switch before := o.network.Interface(i.Index); {
		case i.Carrier:
			o.dark, opened = slices.DeleteFunc(o.dark, func(index int) bool { return index == i.Index }), opened || !i.same(before)
		case before.Carrier:
			o.dark, o.darkUntil = append(o.dark, i.Index), now+holdFor
		}
	}
	if o.network, o.routes = network, nil; network.Interface(o.uplink.Index).Index == 0 || o.uplink.Source.IsValid() && !network.Has(o.uplink.Source) {
		o.uplink = Way{}
	}
	return opened
}

// Reached notes a sign that datagrams get through to a peer.
func (o *Outlet) Reached(now time.Duration, peer netip.AddrPort) {
	o.signs[o.nextSign], o.nextSign = sign{peer, now + confirmFor}, (o.nextSign+1)%signsKept
}

// Plan returns how to send a datagram. One that would find no carrier is not to be sent: the kernel would ask for
// the next hop's link-layer address in vain, and then hold all others until it asks again, up to a second after the carrier is back.
func (o *Outlet) Plan(now time.Duration, to netip.AddrPort) (options Options, send bool) {
	for i := range o.signs {
		if s := &o.signs[i]; now < s.until && s.peer == to {
			options.Confirm, s.until = true, 0
		}
	}
	holding := now < o.darkUntil && len(o.dark) > 0
	if !holding && o.uplink.Index == 0 {
		return options, true
	}
	r := o.routeTo(now, to.Addr())
	options.Way = r.way
	return options, !holding || !slices.Contains(o.dark, r.index)
}

func (o *Outlet) routeTo(now time.Duration, peer netip.Addr) route {
	if o.routes == nil || now-o.routesAt > routesLast || len(o.routes) >= maxRoutes {
		o.routes, o.routesAt = map[netip.Addr]route{}, now
	}
	r, known := o.routes[peer]
	if !known {
		if r = o.through(o.Uplink(), peer); r.index == 0 {
			r = route{index: o.lookUp(peer, Way{})}
		}
		o.routes[peer] = r
	}
	return r
}

// through returns the zero value unless an interface has a route to a peer on another machine.
func (o *Outlet) through(i Interface, peer netip.Addr) route {
	source := i.addressFor(peer)
	if !source.IsValid() || o.network.Has(peer) {
		return route{}
	}
	// Rules of routing go by the source. But IPv6 keeps to the interface only if none is given.
	for _, way := range [...]Way{{i.Index, source}, {Index: i.Index}} {
		if o.lookUp(peer, way) == i.Index {
			return route{way: way, index: i.Index}
		}
	}
	return route{}
}

// Uplink returns the interface that is used in place of the routing table's choice, or the zero value. If a source is chosen too, it has only that address.
func (o *Outlet) Uplink() Interface {
	i := o.network.Interface(o.uplink.Index)
	if source := o.uplink.Source; source.IsValid() {
		i.Addresses = []netip.Prefix{netip.PrefixFrom(source, source.BitLen())}
	}
	return i
}

// Choice returns what SetUplink was last given.
func (o *Outlet) Choice() Way { return o.uplink }

// SetUplink takes zero for the routing table's choice.
func (o *Outlet) SetUplink(uplink Way) { o.uplink, o.routes = uplink, nil }

// NextUplink goes on to the next interface that has a route to a peer, and after the last back to the routing table's choice.
// But first it sends from the gateway's own address, if the routing table has come to prefer another on the same interface.
func (o *Outlet) NextUplink(peer netip.AddrPort, own netip.Addr) {
	after := o.uplink.Index
	if o.uplink.Source.IsValid() {
		after = 0
	} else if usual := o.network.Interface(o.lookUp(peer.Addr(), Way{})); after == 0 && usual.has(own) && isPassedOver(own, peer) {
		o.SetUplink(Way{usual.Index, own})
		return
	}
	next := 0
	for _, uplink := range o.Uplinks(peer.Addr()) {
		if index := uplink.Way.Index; index > after && (next == 0 || index < next) {
			next = index
		}
	}
	o.SetUplink(Way{Index: next})
}

func isPassedOver(own netip.Addr, peer netip.AddrPort) bool {
	return own.Is4() == peer.Addr().Is4() && own != sourceFor(peer)
}

func (i Interface) has(ip netip.Addr) bool {
	return slices.ContainsFunc(i.Addresses, func(address netip.Prefix) bool { return address.Addr() == ip })
}

// Uplinks returns the ways to a peer through each other interface than the routing table's choice.
func (o *Outlet) Uplinks(peer netip.Addr) (uplinks []Uplink) {
	usual := o.lookUp(peer, Way{})
	for _, i := range o.network.Interfaces {
		if i.Index == usual || !i.Carrier {
			continue
		}
		if r := o.through(i, peer); r.index != 0 {
			uplinks = append(uplinks, Uplink{r.way, i.addressFor(peer)})
		}
	}
	return uplinks
}

// Uplink is such a way, and the address that it leaves from.
type Uplink struct {
	Way     Way
	Address netip.Addr
}

// InterfaceFor returns the one that a datagram to a peer leaves by, or the zero value.
func (o *Outlet) InterfaceFor(now time.Duration, peer netip.Addr) Interface {
	return o.network.Interface(o.routeTo(now, peer).index)
}

// SourceFor returns the address that a datagram to a peer leaves from. It is not valid if there is no route.
func (o *Outlet) SourceFor(now time.Duration, peer netip.AddrPort) netip.Addr {
	r := o.routeTo(now, peer.Addr())
	if r.way != (Way{}) {
		return o.Uplink().addressFor(peer.Addr())
	}
	if !r.source.IsValid() {
		r.source = sourceFor(peer)
		o.routes[peer.Addr()] = r
	}
	return r.source
}
