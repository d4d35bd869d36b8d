// Package resolve reads settings of the form HOST:PORT, and keeps up with what the names of seeds stand for.
package resolve

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"regexp"
	"slices"
	"strconv"

	"fernmoor.example/fernmoor/internal/base/hostname"
	"fernmoor.example/fernmoor/internal/base/invalid"
)

// lookupHost is replaced in tests.
var lookupHost = hostname.Lookup

// hostName wants a letter in the last label, so that a mistyped IPv4 address is not taken for a name.
var hostName = regexp.MustCompile(`^([\w-]+\.)*[\w-]*[A-Za-z][\w-]*\.?$`)

// endpoint is a HOST:PORT setting. It has either a name or an IP address.
type endpoint struct {
	name string
	ip   netip.Addr
	port uint16
}

// parseEndpoint's errors read on from the quoted setting.
func parseEndpoint(text string) (endpoint, error) {
	host, portText, err := net.SplitHostPort(text)
	if err != nil {
		return endpoint{}, errors.New("is not HOST:PORT, such as 10.1.2.3:7470 or [fd00::3]:7470")
	}
	port, err := strconv.ParseUint(portText, 10, 16)
	if err != nil {
		return endpoint{}, errors.New("has a port that is not a number up to 65535")
	}
	if ip, err := netip.ParseAddr(cmp.Or(host, "::")); err == nil {
		return endpoint{ip: ip.Unmap(), port: uint16(port)}, nil
	}
	if !hostName.MatchString(host) {
		return endpoint{}, errors.New("has a host that is neither an IP address nor a DNS name")
	}
	return endpoint{name: host, port: uint16(port)}, nil
}

// parsePeerEndpoint reads the address of one gateway, for use with a socket bound to local.
func parsePeerEndpoint(text string, local netip.Addr) (endpoint, error) {
	e, err := parseEndpoint(text)
	switch {
	case err != nil:
		return e, err
	case e.port == 0:
		return e, errors.New("has port 0, which nobody can send to")
	case e.name != "":
		return e, nil
	case !canReach(local, e.ip):
		return e, fmt.Errorf("is of another IP version than the listen address %s: listen on [::] to use both", local)
	}
	return e, checkPeerIP(e.ip)
}

func checkPeerIP(ip netip.Addr) error {
	switch {
	case ip.IsUnspecified():
		return errors.New("names no machine: give an address that other gateways can reach")
	case ip.IsMulticast(), ip == netip.AddrFrom4([4]byte{255, 255, 255, 255}):
		return errors.New("is multicast or broadcast: give the address of one gateway")
	case ip.Is6() && ip.IsLinkLocalUnicast(), ip.Zone() != "":
		return errors.New("is link-local, so it means nothing to other gateways: give a routable address")
	}
	return nil
}

func canReach(local, peer netip.Addr) bool {
	return local == netip.IPv6Unspecified() || local.Is4() == peer.Is4()
}

// resolve returns at least one address that a socket bound to local can reach.
// Those of the IP version that the system prefers come first.
func (e endpoint) resolve(ctx context.Context, local netip.Addr) ([]netip.AddrPort, error) {
	if e.name == "" {
		return []netip.AddrPort{netip.AddrPortFrom(e.ip, e.port)}, nil
	}
	network := "ip"
	if local.Is4() {
		network = "ip4" // Some name servers never answer for the other version.
	}
	ips, err := lookupHost(ctx, network, e.name)
	if err != nil {
		return nil, err
	}
	var addresses []netip.AddrPort
	for _, ip := range ips {
		if ip = ip.Unmap(); canReach(local, ip) {
			addresses = append(addresses, netip.AddrPortFrom(ip, e.port))
		}
	}
	if len(addresses) == 0 {
		return nil, fmt.Errorf("%s has no address of the same IP version as %s", e.name, local)
	}
	preferred := addresses[0].Addr()
	slices.SortFunc(addresses, netip.AddrPort.Compare)
	same, other := splitByVersion(addresses, preferred)
	return append(same, other...), nil
}

func splitByVersion(addresses []netip.AddrPort, like netip.Addr) (same, other []netip.AddrPort) {
	for _, address := range addresses {
		if address.Addr().Is4() == like.Is4() {
			same = append(same, address)
		} else {
			other = append(other, address)
		}
	}
	return same, other
}

// resolvePeers is resolve for a name that must stand for gateways.
func (e endpoint) resolvePeers(ctx context.Context, local netip.Addr) ([]netip.AddrPort, error) {
	addresses, err := e.resolve(ctx, local)
	if err != nil {
		return nil, err
	}
	addresses = slices.DeleteFunc(addresses, func(a netip.AddrPort) bool { return checkPeerIP(a.Addr()) != nil })
	if len(addresses) == 0 {
		return nil, fmt.Errorf("%s has only addresses that no gateway can have", e.name)
	}
	return addresses, nil
}

// ListenAddress returns the one to bind to. Like AdvertisedAddress, it does not count a name that fails to
// resolve as bad input: DNS may be down, and then a restart can help.
func ListenAddress(text string) (netip.AddrPort, error) {
	listen, err := parseEndpoint(text)
	if err != nil {
		return netip.AddrPort{}, invalid.Errorf("listen address %.80q %w", text, err)
	}
	addresses, err := listen.resolve(context.Background(), netip.IPv6Unspecified())
	if err != nil {
		return netip.AddrPort{}, fmt.Errorf("listen address %.80q: %w", text, err)
	}
	if addresses[0].Addr().IsMulticast() {
		return netip.AddrPort{}, invalid.Errorf("listen address %.80q is multicast: give one of this machine's own addresses", text)
	}
	return addresses[0], nil
}

// AdvertisedAddress returns the one that a gateway gives to others.
func AdvertisedAddress(text string, listen netip.AddrPort) (netip.AddrPort, error) {
	advertise, err := parsePeerEndpoint(text, listen.Addr())
	if err != nil {
		return netip.AddrPort{}, invalid.Errorf("advertised address %.80q %w", text, err)
	}
	addresses, err := advertise.resolvePeers(context.Background(), listen.Addr())
	if err != nil {
		return netip.AddrPort{}, fmt.Errorf("advertised address %.80q: %w", text, err)
	}
	return addresses[0], nil
}
