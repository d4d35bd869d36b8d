package base

import (
	"math"
	"net/netip"
	"time"
)

const (
	// A lag under leastLag is the noise of any machine, and one over MaxLag is an outage.
	leastLag, MaxLag = 50 * time.Millisecond, 2 * time.Second
	// From laggingFrom, a late answer says more of the processor than of the link.
	laggingFrom = 120 * time.Millisecond
	// lagHalfLife is long, since a starved process is run promptly now and then.
	lagHalfLife = 4 * time.Second
)

// NoteLag takes in how long some work has just waited for the processor.
func (s *Self) NoteLag(lag Time) {
	if lag >= laggingFrom && s.Lagging() && s.Now-s.lateAt >= DefaultRound {
		s.Warn(WarnShortOfCPU, netip.AddrPort{}) // a single pause is not worth an operator's time
	}
	if lag >= laggingFrom {
		s.lateAt = s.Now
	}
	if lag >= leastLag {
		s.Lag = min(max(s.Lag, lag), MaxLag)
	}
}

// Lagging reports whether this gateway is so short of CPU that more datagrams can only do harm.
func (s *Self) Lagging() bool { return s.Lag >= laggingFrom }

// SetClock begins a call, and lets the lag fade.
func (s *Self) SetClock(now Time) {
	if s.Lag != 0 {
		s.Lag = s.LagAt(now)
	}
	s.Now = now
}

// LagAt returns what Lag will be at a later time, if no more work is late.
func (s *Self) LagAt(now Time) Time {
	lag := Time(float64(min(s.Lag, MaxLag)) * math.Exp2(-float64((now-s.Now).Abs())/float64(lagHalfLife)))
	if lag < leastLag {
		return 0
	}
	return lag
}
