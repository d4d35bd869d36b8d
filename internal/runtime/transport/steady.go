package transport

import (
	"errors"
	"io/fs"
	"net/netip"
	"os"
	"strings"
)

// Steady reports whether a socket at this address never has to wait for its next hop's link-layer address again, once an Outlet confirms that.
// The loopback has no next hop, and Linux keeps one through a lost carrier if it is told to.
func Steady(bound netip.Addr) bool {
	return bound.IsLoopback() || keepsNextHops(os.DirFS("/proc/sys/net"))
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
