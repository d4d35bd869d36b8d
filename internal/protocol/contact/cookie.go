package contact

import (
	"net/netip"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/session"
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

type cookies struct {
	self *base.Self
	port *session.Port
}

// challenge returns a challenge for an address, with a cookie as its nonce.
func (c cookies) challenge(address netip.AddrPort) base.Challenge {
	return base.Challenge{Nonce: c.at(address, c.self.Now/cookieTick), FirstAt: c.self.Now}
}

func (c cookies) at(address netip.AddrPort, tick base.Time) uint32 {
	digest := base.Fingerprint(wire.Pointer{ID: skipplus.ID(c.port.Boot() + uint64(tick)), Address: address})
	return uint32(tick)<<cookieTickShift | max(digest&(1<<cookieTickShift-1)&^base.TryMask, base.TryMask+1)
}

// age returns at most how long ago an echoed nonce was made for an address, or zero if it was not.
func (c cookies) age(address netip.AddrPort, echo uint32) base.Time {
	tick := c.self.Now / cookieTick
	tick -= (tick - base.Time(echo>>cookieTickShift)) & (cookieTicks - 1)
	if c.at(address, tick) != echo&^base.TryMask {
		return 0
	}
	return max(c.self.Now-tick*cookieTick, 1)
}
