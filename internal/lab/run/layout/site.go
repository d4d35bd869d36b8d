package layout

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"syscall"
)

// DefaultBasePort lies below the ports that kernels hand out to clients.
const DefaultBasePort = 10000

// Runs on one machine take /14 blocks from 127.64.0.0 up, away from the low
// loopback addresses that other software uses.
const (
	blockBits  = 14
	firstOctet = 64
	octetStep  = 1 << (16 - blockBits)
)

// ClaimLoopback takes a block of loopback addresses that no other run has.
// The claim is a listening socket, so it ends with Close or with the process.
func ClaimLoopback() (Site, io.Closer, error) {
	for octet := firstOctet; octet+octetStep < 256; octet += octetStep {
		first := netip.AddrFrom4([4]byte{127, byte(octet)})
		claim, err := net.ListenTCP("tcp4", net.TCPAddrFromAddrPort(netip.AddrPortFrom(first, DefaultBasePort)))
		if err == nil {
			return Site{Block: netip.PrefixFrom(first, blockBits), BasePort: DefaultBasePort}, claim, nil
		}
		if !errors.Is(err, syscall.EADDRINUSE) {
			return Site{}, nil, fmt.Errorf("the lab needs all of 127.0.0.0/8 on loopback, as Linux has it: %w", err)
		}
	}
	return Site{}, nil, fmt.Errorf("no block of loopback addresses is free: too many runs at once, "+
		"or another program listens on TCP port %d of every address", DefaultBasePort)
}

// Resolve turns host names and addresses into addresses. Of several it takes
// the lowest, so that every machine picks the same.
func Resolve(ctx context.Context, names []string) ([]netip.Addr, error) {
	hosts := make([]netip.Addr, len(names))
	for i, name := range names {
		addresses, err := net.DefaultResolver.LookupNetIP(ctx, "ip", name)
		if err != nil {
			return nil, fmt.Errorf("host %q: %w", name, err)
		}
		for _, address := range addresses {
			if address = address.Unmap(); !hosts[i].IsValid() || preferred(address, hosts[i]) {
				hosts[i] = address
			}
		}
	}
	return hosts, nil
}

// preferred puts loopback last: a machine often lists its own name there too.
func preferred(a, b netip.Addr) bool {
	if a.IsLoopback() != b.IsLoopback() {
		return b.IsLoopback()
	}
	return a.Less(b)
}
