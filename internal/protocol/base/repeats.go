package base

import (
	"maps"
	"time"
)

const (
	// Tries are not held back for freeTries, which outlasts any repair. Then the gap is a quarter of the time since.
	freeTries, gapShare = 2 * time.Minute, 4
	maxRepeats          = 256
)

// Slowing says how far a kind of try is slowed down.
type Slowing struct {
	LongestGap Time
	// A peer that has not been asked about for Rest starts over.
	Rest Time
}

// Repeats slows down something that is tried again and again for one peer, and so gets nowhere. The zero value is ready.
type Repeats[K comparable] struct{ of map[K]repeat }

type repeat struct{ firstAt, askedAt, madeAt Time }

// Allow reports whether a try may be made now, and counts it if so. A full table holds back no further peer.
func (r *Repeats[K]) Allow(to K, now Time, how Slowing) bool {
	last, known := r.of[to]
	if !known && len(r.of) >= maxRepeats {
		return true
	}
	if !known {
		last = repeat{firstAt: now, madeAt: now}
	}
	gap := min((now-last.firstAt-freeTries)/gapShare, how.LongestGap)
	due := (now - last.madeAt).Abs() >= gap
	if due {
		last.madeAt = now
	}
	last.askedAt = now
	if r.of == nil {
		r.of = map[K]repeat{}
	}
	r.of[to] = last
	return due
}

// Slows reports whether the tries of a peer are being spaced out.
func (r *Repeats[K]) Slows(to K) bool {
	last := r.of[to]
	return last.askedAt-last.firstAt > freeTries
}

// Forget has a peer start over, since it has got somewhere.
func (r *Repeats[K]) Forget(to K) { delete(r.of, to) }

// Audit drops the peers that have rested, and those with times that only junk can have.
func (r *Repeats[K]) Audit(now Time, how Slowing) {
	maps.DeleteFunc(r.of, func(_ K, last repeat) bool {
		possible := last.firstAt <= last.madeAt && last.madeAt <= last.askedAt && last.askedAt <= now
		return !possible || last.askedAt < now-how.Rest
	})
	if len(r.of) == 0 {
		r.of = nil
	}
}
