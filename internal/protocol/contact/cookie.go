package contact

import (
	"net/netip"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// A cookie is a nonce for a stranger that can be checked without having been kept, so that an echo
// counts even if it comes after the stranger was given up. It holds the tick at which it was made,
// and a digest of that tick, the address and this run's boot number.
const (
	cookieTick = 64 * time.Millisecond
	// cookieTicks is how many ticks the top bits tell apart: more than pacer.MaxRoundTrip and all tries.
	cookieTicks     = 128
	cookieTickShift = 25
)

// openChallenge returns a challenge for an address, with a cookie as its nonce.
func (p *parts) openChallenge(address netip.AddrPort) base.Challenge {
	return base.Challenge{Nonce: p.cookieAt(address, p.self.Now/cookieTick), FirstAt: p.self.Now}
}

func (p *parts) cookieAt(address netip.AddrPort, tick base.Time) uint32 {
	digest := base.Fingerprint(wire.Pointer{ID: skipplus.ID(p.port.Boot() + uint64(tick)), Address: address})
	return uint32(tick)<<cookieTickShift | max(digest&(1<<cookieTickShift-1)&^base.TryMask, base.TryMask+1)
}

// cookieAge returns at most how long ago an echoed nonce was made for an address, or zero if it was not.
func (p *parts) cookieAge(address netip.AddrPort, echo uint32) base.Time {
	tick := p.self.Now / cookieTick
	tick -= (tick - base.Time(echo>>cookieTickShift)) & (cookieTicks - 1)
	if p.cookieAt(address, tick) != echo&^base.TryMask {
		return 0
	}
	return max(p.self.Now-tick*cookieTick, 1)
}
