package outlet

import (
	"net/netip"
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/safety"
	"fernmoor.example/fernmoor/internal/runtime/transport"
)

// A leaf speaks seldom and pays for each byte, so its search for a way adds no datagram. While a host is silent, each second try
// goes by another uplink or from a fresh port, and the leaf keeps to the way by which an answer comes.

const (
	// The usual way gets the first try of the next renewal, and then of fewer, down to one in mostWaited.
	mostWaited = 16
	// mostHosts is more than a leaf has hosts and seeds. Names may stand for ever new addresses.
	mostHosts = 256
)

// way is one to a host. Its zero value is the usual one.
type way struct {
	transport.Uplink
	// spare: it leaves from another port, which gets past a router's stale translation.
	spare bool
}

// hostWays are those to one host.
type hostWays struct {
	// proved is the last by which an answer has come, and taken the one that is sent by.
	proved, taken way
	// tried are the others that an answer may come by, and turn counts the tries that have gone unanswered.
	tried []way
	turn  int
	// The usual way is next tried after so many renewals, of a gap.
	wait, gap int
	usual     usualRoute
	spare     *spare
}

// Choose is [leaf.Ways.Choose].
func (o *Outlet) Choose(host netip.AddrPort, unanswered base.Time, direct bool) {
	if o.routes.Network().Has(host.Addr()) {
		return
	}
	w := o.waysTo(host)
	if unanswered == 0 && !w.proved.spare {
		w.closeSpare() // The host is about to learn of another way.
	}
	switch w.taken = w.proved; {
	case unanswered >= uplinkTrial:
		o.explore(w, o.otherWays(host, direct), unanswered)
	case unanswered > 0 || w.proved == way{}:
		w.turn = 0
	case w.wait > 0:
		w.wait--
	default:
		w.gap = min(2*w.gap+1, mostWaited)
		w.taken, w.wait = way{}, w.gap-1
	}
}

func (o *Outlet) waysTo(host netip.AddrPort) *hostWays {
	if o.ways == nil || len(o.ways) >= mostHosts {
		o.closeSpares()
		o.ways = map[netip.AddrPort]*hostWays{}
		o.noteArrivals()
	}
	if o.ways[host] == nil {
		o.ways[host] = &hostWays{usual: o.usualRouteTo(host)}
	}
	return o.ways[host]
}

// explore takes turns between the way that has worked and each of the others.
func (o *Outlet) explore(w *hostWays, ways []way, unanswered base.Time) {
	if unanswered >= safety.Grace || w.proved.spare {
		w.proved, w.taken, w.wait, w.gap = way{}, way{}, 0, 0
	}
	if w.turn++; w.turn%2 == 0 {
		return
	}
	if w.tried = ways; !slices.Contains(ways, w.proved) {
		w.tried = slices.Concat(ways, []way{w.proved})
	}
	others := slices.DeleteFunc(append([]way{{}}, ways...), func(other way) bool { return other == w.proved })
	if len(others) == 0 {
		return
	}
	if next := others[w.turn/2%len(others)]; !next.spare || o.freshenSpare(w) {
		w.taken = next
	}
}

// otherWays has no other port where there is no translation, since a firewall may admit only the usual one.
func (o *Outlet) otherWays(host netip.AddrPort, direct bool) (ways []way) {
	if o.socket.Address().Addr().IsUnspecified() {
		for _, uplink := range o.routes.Uplinks(host.Addr()) {
			ways = append(ways, way{Uplink: uplink})
		}
	}
	if !direct && o.routes.Network().IsRouted(host.Addr()) {
		ways = append(ways, way{spare: true})
	}
	return ways
}

// Taken is [leaf.Ways.Taken].
func (o *Outlet) Taken(host netip.AddrPort) (uplink netip.Addr, otherPort bool) {
	taken := o.wayTo(host)
	return taken.Address, taken.spare
}

func (o *Outlet) wayTo(peer netip.AddrPort) way {
	if w := o.ways[peer]; w != nil {
		return w.taken
	}
	return way{}
}

// Answered is [leaf.Ways.Answered]. It keeps to the way by which that has come.
func (o *Outlet) Answered(host netip.AddrPort) {
	w := o.ways[host]
	if w == nil {
		return
	}
	// A datagram that has been held back is no longer known to have come by any.
	came := w.taken
	if o.arrival.from == host && (o.arrival.at.IsValid() || o.arrival.spare || came.spare) {
		came = way{}
		if i := slices.IndexFunc(w.tried, o.arrival.cameBy); i >= 0 {
			came = w.tried[i]
		}
	}
	before := w.proved
	if w.proved, w.taken = came, came; came == before {
		return
	}
	w.wait, w.gap = 0, 0
	// The usual way may have returned at the same moment.
	o.wayChanged = o.wayChanged || came != way{}
	switch {
	case came.spare:
		o.log.Info("a host answers another port than this gateway's: using that", "host", host)
	case came != way{}:
		o.log.Warn("the usual uplink does not reach a host: using another", "host", host, "interface", o.routes.Network().Interface(came.Way.Index).Name)
	default:
		o.log.Info("the usual way to a host works again", "host", host)
	}
}

// arrival is the last datagram's.
type arrival struct {
	from netip.AddrPort
	// at is the machine's address that it was sent to, if that is known. spare: it has come to that port.
	at    netip.Addr
	spare bool
}

func (a arrival) cameBy(w way) bool {
	if a.spare {
		return w.spare
	}
	return !w.spare && w.Address == a.at
}

// usualRoute is what the routing table has for a host.
type usualRoute struct {
	source  netip.Addr
	index   int
	carrier bool
}

func (o *Outlet) usualRouteTo(host netip.AddrPort) usualRoute {
	by := o.routes.InterfaceFor(o.gateway.Now(), host.Addr())
	return usualRoute{o.routes.SourceFor(o.gateway.Now(), host), by.Index, by.Carrier}
}

// reviewWays follows a change of the network, and reports whether that has brought a new way to some host.
func (o *Outlet) reviewWays(opened bool) (changed bool) {
	network := o.routes.Network()
	gone := func(w way) bool {
		return w.Address.IsValid() && (!network.Has(w.Address) || !network.Interface(w.Way.Index).Carrier)
	}
	for host, w := range o.ways {
		if gone(w.proved) || gone(w.taken) {
			w.proved, w.taken, w.tried, changed = way{}, way{}, nil, true
		}
		before := w.usual
		if w.usual = o.usualRouteTo(host); w.usual != before && w.usual.carrier {
			w.wait, changed = 0, true
		}
	}
	return changed || opened && o.gateway.Role().Isolated()
}
