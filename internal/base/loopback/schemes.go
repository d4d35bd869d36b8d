package loopback

import (
	"net/url"
	"slices"
	"strings"
)

// Schemes returns "http" or "https" for each of an API's addresses, so that an agent
// and a client that are given the same ones agree. An address may begin with its scheme.
// Without one it is https off loopback. On loopback it is https only if there is a
// certificate and no other address that this could be meant for.
func Schemes(addresses []string, hasCertificate bool) []string {
	schemes := make([]string, len(addresses))
	for i, address := range addresses {
		if scheme, _, found := strings.Cut(address, "://"); found {
			schemes[i] = strings.ToLower(scheme)
		} else if !IsHost((&url.URL{Host: address}).Hostname()) {
			schemes[i] = "https"
		}
	}
	local := "http"
	if hasCertificate && !slices.Contains(schemes, "https") {
		local = "https"
	}
	for i := range schemes {
		if schemes[i] == "" {
			schemes[i] = local
		}
	}
	return schemes
}
