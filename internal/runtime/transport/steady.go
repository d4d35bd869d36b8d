package transport

import (
	"errors"
	"io/fs"
	"net"
	"net/netip"
	"os"
	"strings"
)

// Steady reports whether a socket at this address never has to wait for its next hop's link-layer address again, once an Outlet confirms that.
// The loopback and links without ARP need none, and Linux keeps one through a lost carrier if it is told to.
func (n *Network) Steady(bound netip.Addr) bool {
	return bound.IsLoopback() || n.withoutARP || keepsNextHops(os.DirFS("/proc/sys/net"))
}

// noneUsesARP goes by all interfaces that are switched on, since a tunnel may run over any.
func noneUsesARP(all []net.Interface, usesARP func(name string) bool) (none bool) {
	for _, i := range all {
		if i.Flags&(net.FlagUp|net.FlagLoopback) != net.FlagUp {
			continue
		}
		if usesARP(i.Name) {
			return false
		}
		none = true
	}
	return none
}

// keepsNextHops reads the sysctls. Those for all interfaces outrank each one's own.
func keepsNextHops(sysctls fs.FS) bool {
	off := func(name string) bool {
		value, err := fs.ReadFile(sysctls, name)
		return err == nil && strings.TrimSpace(string(value)) == "0"
	}
	_, err := fs.Stat(sysctls, "ipv6")
	return off("ipv4/conf/all/arp_evict_nocarrier") && (errors.Is(err, fs.ErrNotExist) || off("ipv6/conf/all/ndisc_evict_nocarrier"))
}
