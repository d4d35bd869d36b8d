// Package earlier imports the decisions in outage files of releases 0.3.0 to 0.5.0, which had no register of retirements.
//
// It only reads: it is given what such a file says, and returns versions and entries for the register. Dates are Unix milliseconds.
package earlier

import "fernmoor.example/fernmoor/internal/protocol/skipplus"

// Gateway is what a file says of one.
type Gateway struct {
	ID skipplus.ID
	// Version is zero unless release 0.5.0 or a later one has had a decision about it.
	Version         uint64
	Retired, Living bool
	// Run is zero if it was never seen to run.
	Run uint32
	// RanAt is the latest time at which it was known to run. DiedAt is zero unless it is dark, and its death was witnessed.
	RetiredAt, RanAt, DiedAt int64
}

// Release 0.5.0 stored ranks as ranges, which it alone knew to be none. The end of rankRange's watching is half the highest rank.
var (
	rankRange    = skipplus.Range{From: skipplus.MaxID - 2, To: skipplus.MaxID - 1}
	carriedRange = skipplus.Range{From: skipplus.MaxID - 4, To: skipplus.MaxID - 3}
)

// ReadRanks reports whether a stored range is one of those, and returns the highest rank if it has that. A true one was not watched in 1970.
func ReadRanks(ids skipplus.Range, watchedUntil int64) (topRank uint64, is bool) {
	switch {
	case watchedUntil >= 1<<31:
		return 0, false
	case ids == rankRange:
		return 2 * uint64(watchedUntil), true
	}
	return 0, ids == carriedRange
}
