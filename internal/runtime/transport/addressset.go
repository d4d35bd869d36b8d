package transport

import (
	"fmt"
	"math"
	"net/netip"
	"slices"
	"strings"

	"go4.org/netipx"
)

// AddressSet is a fixed set of UDP addresses. Looking one up takes logarithmic time.
type AddressSet struct{ spans []span }

// span includes both ends, in the order of address and then port.
type span struct{ first, last netip.AddrPort }

// ParseAddressSet reads entries of the forms IP, IP/BITS, IP:PORT and IP:PORT-IP:PORT.
func ParseAddressSet(entries []string) (AddressSet, error) {
	spans := make([]span, len(entries))
	for i, entry := range entries {
		var ok bool
		if spans[i], ok = parseSpan(entry); !ok {
			return AddressSet{}, fmt.Errorf("%.100q is not IP, IP/BITS, IP:PORT or a rising IP:PORT-IP:PORT", entry)
		}
	}
	slices.SortFunc(spans, func(a, b span) int { return a.first.Compare(b.first) })
	merged := spans[:0]
	for _, s := range spans {
		if n := len(merged); n == 0 || merged[n-1].last.Compare(s.first) < 0 {
			merged = append(merged, s)
		} else if merged[n-1].last.Compare(s.last) < 0 {
			merged[n-1].last = s.last
		}
	}
	return AddressSet{merged}, nil
}

func parseSpan(entry string) (span, bool) {
	if host, err := netip.ParseAddr(entry); err == nil {
		return allPorts(host, host), true
	}
	if prefix, err := netip.ParsePrefix(entry); err == nil {
		hosts := netipx.RangeOfPrefix(prefix)
		return allPorts(hosts.From(), hosts.To()), true
	}
	firstText, lastText, isRange := strings.Cut(entry, "-")
	if !isRange {
		lastText = firstText
	}
	first, firstErr := netip.ParseAddrPort(firstText)
	last, lastErr := netip.ParseAddrPort(lastText)
	return span{first, last}, firstErr == nil && lastErr == nil && first.Compare(last) <= 0
}

func allPorts(first, last netip.Addr) span {
	return span{netip.AddrPortFrom(first, 0), netip.AddrPortFrom(last, math.MaxUint16)}
}

// Contains reports whether the address is in the set.
func (s AddressSet) Contains(address netip.AddrPort) bool {
	i, _ := slices.BinarySearchFunc(s.spans, address, func(s span, a netip.AddrPort) int { return s.last.Compare(a) })
	return i < len(s.spans) && s.spans[i].first.Compare(address) <= 0
}
