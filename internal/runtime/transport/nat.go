package transport

import (
	"net/netip"
	"time"
)

// maxMappings is more than a leaf has hosts. A NAT that is full forgets them all.
const maxMappings = 256

// PrivateAddress is the one that a machine behind a modeled NAT takes for its own. Nothing is sent there.
var PrivateAddress = netip.MustParseAddr("192.0.2.1")

// NAT models one that keeps the port, and lets in only peers that have lately been sent to. The zero value is none.
type NAT struct {
	// TimeoutMs is how long a mapping lasts after the last datagram out.
	TimeoutMs int64 `json:"timeout_ms"`
	// Resets counts the times that it has lost all mappings.
	Resets int `json:"resets"`
}

// SetNAT replaces the NAT. Any change loses the mappings.
func (s *Shaper) SetNAT(nat NAT) {
	if nat != s.nat {
		s.nat, s.mappings = nat, map[netip.AddrPort]time.Duration{}
	}
}

// Translates reports whether there is a NAT. A nil Shaper has none.
func (s *Shaper) Translates() bool { return s != nil && s.nat.TimeoutMs > 0 }

func (s *Shaper) passesNAT(now time.Duration, direction Direction, peer netip.AddrPort) bool {
	if !s.Translates() {
		return true
	}
	if direction == In {
		usedAt, mapped := s.mappings[peer]
		return mapped && (now-usedAt).Milliseconds() <= s.nat.TimeoutMs
	}
	if len(s.mappings) >= maxMappings {
		clear(s.mappings)
	}
	s.mappings[peer] = now
	return true
}
