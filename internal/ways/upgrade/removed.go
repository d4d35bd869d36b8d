package upgrade

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"slices"
	"sync"
	"syscall"
	"time"

	"fernmoor.example/fernmoor"
)

const (
	// sampled gateways, evenly spread, are tried at each listing.
	sampled = 32
	// unusedShift leads from the old agent's port to one that neither agent has.
	unusedShift = 2 * PortShift
	// refusalTakes is the longest round trip that is promised.
	refusalTakes = 3 * time.Second
)

// notShownRemoved tries the gateways that run in the old fleet alone, and returns those that may have a new agent out of its reach.
// A machine that refuses a datagram runs none. But a firewall can refuse in its place, so a fleet that has dwindled needs goodbyes too.
func (g *Gateway) notShownRemoved(ctx context.Context, c Comparison) []straggler {
	missing := slices.DeleteFunc(slices.Clone(c.oldPeers), func(peer fernmoor.Peer) bool {
		_, found := slices.BinarySearch(c.New.Running, peer.ID)
		return found || peer.ID == c.Old.id // The last one lists nobody, not even itself.
	})
	var tries sync.WaitGroup
	open := make([]straggler, min(len(missing), sampled))
	for i := range open {
		peer := missing[i*len(missing)/len(open)]
		tries.Go(func() {
			closed := func(shift uint16) bool {
				return g.PortIsClosed(ctx, netip.AddrPortFrom(peer.Address.Addr(), peer.Address.Port()+shift))
			}
			// If a port that nothing uses is silent too, ICMP is blocked. Then word of a removal must do: that gateway found nobody switched.
			if !closed(PortShift) && (len(c.New.removedAt) == 0 || closed(unusedShift)) {
				open[i] = straggler{peer.ID, "is out of the new fleet's reach, and may not have gone back (FERNMOOR_FORCE=1 goes on)"}
			}
		})
	}
	tries.Wait()
	return slices.DeleteFunc(open, func(s straggler) bool { return s.why == "" })
}

// PortIsClosed is [Gateway.PortIsClosed] on a real network. An agent drops the empty datagram that it sends.
func PortIsClosed(ctx context.Context, address netip.AddrPort) bool {
	conn, err := new(net.Dialer).DialContext(ctx, "udp", address.String())
	if err != nil {
		return false
	}
	defer conn.Close()
	_ = conn.SetDeadline(time.Now().Add(refusalTakes)) // If it fails, so does the write.
	if _, err = conn.Write(nil); err == nil {
		_, err = conn.Read(make([]byte, 1))
	}
	return errors.Is(err, syscall.ECONNREFUSED)
}
