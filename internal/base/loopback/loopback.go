// Package loopback decides which hosts are this machine, for the API and its
// client alike: only those may be used without a token and TLS.
package loopback

import (
	"net/netip"
	"strings"
)

// IsHost judges a name or IP address by its spelling. Resolving it would put trust in DNS.
// No host at all is this machine too, in an address to dial and in an HTTP/1.0 request.
func IsHost(host string) bool {
	if ip, err := netip.ParseAddr(host); err == nil {
		return ip.IsLoopback()
	}
	return host == "" || strings.EqualFold(strings.TrimSuffix(host, "."), "localhost")
}
