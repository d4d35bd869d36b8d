package upgrade

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	// sampled gateways are tried, and one in removedShare must lack the new agent. Fewer could be restarting.
	sampled, removedShare = 32, 4
	// refusalTakes is the longest round trip that is promised.
	refusalTakes = 3 * time.Second
)

// manyRemoved reports whether the new fleet may be ending, given the old one's addresses. A machine that refuses a datagram
// is in reach, and runs no such agent. But a firewall can refuse in its place, so this counts only beside goodbyes.
func (g *Gateway) manyRemoved(ctx context.Context, old []netip.AddrPort) bool {
	var tries sync.WaitGroup
	var closed atomic.Int32
	count := min(len(old), sampled)
	for i := range count {
		address := old[i*len(old)/count]
		tries.Go(func() {
			if g.PortIsClosed(ctx, netip.AddrPortFrom(address.Addr(), address.Port()+PortShift)) {
				closed.Add(1)
			}
		})
	}
	tries.Wait()
	return count > 0 && int(closed.Load())*removedShare >= count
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
