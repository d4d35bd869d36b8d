package base

import "time"

// Stamp returns a time as a message carries it, in microseconds. It wraps after about an hour.
func Stamp(at Time) uint32 { return uint32(at / time.Microsecond) }

// StampedAt returns the latest time, up to now, that has a stamp.
func StampedAt(now Time, stamp uint32) Time {
	return now.Truncate(time.Microsecond) - Time(Stamp(now)-stamp)*time.Microsecond
}
