package base

import (
	"cmp"
	"encoding/binary"
	"net/netip"

	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// Usable reports whether an address could be one gateway's. A link-local one of IPv6 cannot, as it means nothing
// without an interface. A machine sends from that one for a second or two after each new address.
func Usable(address netip.AddrPort) bool {
	ip := address.Addr()
	return ip.IsValid() && !ip.IsUnspecified() && !ip.IsMulticast() && (ip.Is4() || !ip.IsLinkLocalUnicast()) && address.Port() != 0
}

// Local reports whether an address holds only on one machine or one link.
func Local(address netip.AddrPort) bool {
	return address.Addr().IsLoopback() || address.Addr().IsLinkLocalUnicast()
}

// Routable reports whether an address could be one gateway's, as all other machines see it.
func Routable(address netip.AddrPort) bool { return Usable(address) && !Local(address) }

// Unmapped gives an IPv4 address its one spelling.
func Unmapped(address netip.AddrPort) netip.AddrPort {
	return netip.AddrPortFrom(address.Addr().Unmap(), address.Port())
}

// Fingerprint is a pointer's part of a digest. Digests are sums, so a change costs one addition.
func Fingerprint(pointer wire.Pointer) uint32 {
	ip := pointer.Address.Addr().As16()
	sum := cmp.Or(uint64(pointer.Address.Port()), 1<<16) // or id 0 with no address would add nothing, and that junk never show
	for _, word := range [...]uint64{uint64(pointer.ID), binary.BigEndian.Uint64(ip[:]), binary.BigEndian.Uint64(ip[8:])} {
		sum = (sum ^ word) * 0x9e3779b97f4a7c15
		sum ^= sum >> 29
	}
	return uint32(sum * 0x9e3779b97f4a7c15 >> 32)
}

// ComparePointers orders pointers by id, and then by address.
func ComparePointers(a, b wire.Pointer) int {
	if a.ID != b.ID {
		return cmp.Compare(a.ID, b.ID)
	}
	return a.Address.Compare(b.Address)
}
