package base

import (
	"math"
	"time"
)

// RateMemory is short, so that a rate follows a crowd within a few rounds.
const RateMemory = 250 * time.Millisecond

// Rate is a moving average of events.
type Rate struct {
	Level float64
	At    Time
}

// Add counts events.
func (r *Rate) Add(now Time, events float64) {
	r.Level, r.At = r.LevelAt(now)+events, now
}

// LevelAt returns about how many events the last RateMemory held.
func (r *Rate) LevelAt(now Time) float64 {
	elapsed := now - r.At
	switch plausible := r.Level > 0 && r.Level < math.MaxUint32; {
	case !plausible || elapsed < 0 || elapsed >= 16*RateMemory:
		return 0
	case elapsed == 0:
		return r.Level
	}
	return r.Level * math.Exp(-float64(elapsed)/float64(RateMemory))
}

// Share returns the part of all time that the events take, if each takes so long.
func (r *Rate) Share(now, each Time) float64 {
	return r.LevelAt(now) * float64(each) / float64(RateMemory)
}
