package base

import (
	"math"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// Time is a reading of the driver's monotonic clock, from any fixed origin.
// It must never go back, and must keep running while the process is paused.
type Time = time.Duration

// Never is later than every deadline, and LongAgo earlier than every event.
// Both leave room for arithmetic.
const (
	Never   Time = math.MaxInt64 / 4
	LongAgo Time = -Never
)

// Side is a direction on the line.
type Side uint8

// The two sides.
const (
	Left Side = iota
	Right
)

// BothSides lists them.
var BothSides = [...]Side{Left, Right}

// SideOf returns where an id lies, seen from another. That id itself counts as right.
func SideOf(from, id skipplus.ID) Side {
	if id < from {
		return Left
	}
	return Right
}

// Step is the change of index that moves outward on this side of a sorted slice.
func (s Side) Step() int { return int(s)*2 - 1 }

// Surely shortens a time that another gateway will rely on, since clocks may differ in speed.
func Surely(elapsed Time) Time { return elapsed * 15 / 16 }
