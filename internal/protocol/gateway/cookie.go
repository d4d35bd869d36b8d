package gateway

import (
	"net/netip"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// A cookie is a nonce for a stranger that can be checked without having been kept, so that an echo
// counts even if it comes after the stranger was given up. It holds the tick at which it was made,
// and a digest of that tick, the address and this run's boot number.
const (
	cookieTick = 64 * time.Millisecond
	// cookieTicks is how many ticks the top bits tell apart: more than maxRoundTrip and all tries.
	cookieTicks     = 128
	cookieTickShift = 25
)

func (g *Gateway) cookie(address netip.AddrPort) uint32 { return g.cookieAt(address, g.now/cookieTick) }

func (g *Gateway) cookieAt(address netip.AddrPort, tick Time) uint32 {
	digest := fingerprint(wire.Pointer{ID: skipplus.ID(g.port.header.Boot + uint64(tick)), Address: address})
	return uint32(tick)<<cookieTickShift | max(digest&(1<<cookieTickShift-1)&^tryMask, tryMask+1)
}

// cookieAge returns at most how long ago an echoed nonce was made for an address, or zero if it was not.
func (g *Gateway) cookieAge(address netip.AddrPort, echo uint32) Time {
	tick := g.now / cookieTick
	tick -= (tick - Time(echo>>cookieTickShift)) & (cookieTicks - 1)
	if g.cookieAt(address, tick) != echo&^tryMask {
		return 0
	}
	return max(g.now-tick*cookieTick, 1)
}
