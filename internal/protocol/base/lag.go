package base

import (
	"math"
	"net/netip"
	"time"
)

const (
	// leastLag is the noise of any machine.
	leastLag = 50 * time.Millisecond
	// MaxLag is the most that is allowed for. More is an outage.
	MaxLag = 2 * time.Second
	// From laggingFrom, a late answer says more of the processor than of the link.
	laggingFrom = 120 * time.Millisecond
	// LongPause is one after which others are well on their way to a verdict.
	LongPause = 500 * time.Millisecond
	// LongPass is a round of turns among the gateways of a process at which they say so beforehand.
	LongPass = 2 * LongPause
	// StaleAfter so long unread, a datagram's sender has asked again or elsewhere.
	StaleAfter = MaxLag / 2
	// A lag that recurs within lagMemory fades slowly, since a starved process is run promptly now and then.
	lagMemory = 4 * time.Second
	calmAfter = 2 * lagMemory
)

// NoteLag takes in how long some work has just waited for the processor.
func (s *Self) NoteLag(lag Time) {
	if lag < leastLag {
		return
	}
	// What waited out the same pause is not late a second time.
	if since := s.Now - s.lateAt; since >= lag/2 {
		s.lateAgain = since-lag < lagMemory
	}
	s.Lag, s.lateAt, s.behind = min(max(s.Lag, lag), MaxLag), s.Now, lag >= StaleAfter
	s.lagCheck = ^s.Lag
	if s.lateAgain && lag >= laggingFrom {
		s.Warn(WarnShortOfCPU, netip.AddrPort{})
	}
}

// ForeseeLag takes in how long the next turn will be in coming. This one may be the last in which to say so before the verdicts.
func (s *Self) ForeseeLag(lag Time) {
	if lag = min(lag, MaxLag); lag > s.Lag {
		s.Lag, s.lagCheck, s.lateAgain = lag, ^lag, true
	}
}

// Lagging reports whether this gateway is so short of CPU that more datagrams can only do harm.
func (s *Self) Lagging() bool { return s.Lag >= laggingFrom }

// Calm reports whether a lag has been over for so long that news of that is unlikely to bring it back, as it would on a core that many share.
func (s *Self) Calm() bool { return !s.lateAgain || (s.Now-s.lateAt).Abs() >= calmAfter }

// Starved reports whether this turn may be the last before others give this gateway up.
func (s *Self) Starved() bool { return s.Lag >= LongPause }

// Behind reports whether the datagrams in hand have waited so long that their senders have asked elsewhere.
func (s *Self) Behind() bool { return s.behind && s.lateAt == s.Now }

// SteadyLag is the lag that others should expect. A single pause foretells little.
func (s *Self) SteadyLag() Time {
	if s.lateAgain {
		return s.Lag
	}
	return min(s.Lag, laggingFrom)
}

// SetClock begins a call, and lets the lag fade.
func (s *Self) SetClock(now Time) {
	if s.Lag != 0 {
		s.Lag = s.LagAt(now)
		s.lagCheck = ^s.Lag
	}
	s.Now = now
}

// LagAt returns what Lag will be at a later time, if no more work is late.
func (s *Self) LagAt(now Time) Time {
	halfLife := lagMemory / 2
	if !s.lateAgain {
		halfLife /= 4
	}
	lag := Time(float64(min(s.Lag, MaxLag)) * math.Exp2(-float64((now-s.Now).Abs())/float64(halfLife)))
	if lag < leastLag || s.lagCheck != ^s.Lag {
		return 0
	}
	return lag
}
