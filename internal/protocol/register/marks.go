package register

import (
	"math/bits"

	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// A retirement that follows an undoing must stand, however old the disk that brings that undoing back. One that has only crossed it must not,
// unless a clock shows it to be the later. Their counts do not tell the two apart, and a note has no room left.
//
// So each undoing by an operator sets a few bits of its version, its marks, and every later version keeps them.
// A retirement that lacks any has surely crossed that undoing. One that has them all by chance passes for its successor: see journal/bugs/n-marks-agree-by-chance.md.

const (
	// The marks lie between the count and the bit that begins beyondDates.
	firstMark, markCount = 12, 15
	marksEach            = 3
	allMarks             = (1<<markCount - 1) << firstMark
)

// isCounted reports whether a version has marks. Those of release 0.5.0 are lower, and only a member that lies makes higher ones.
func isCounted(version uint64) bool { return firstDecision <= version && version < 1<<32 }

func marksOf(version uint64) uint64 {
	if !isCounted(version) {
		return 0
	}
	return version & allMarks
}

// withMarks returns a version that also has another's marks, if it can have any.
func withMarks(version, other uint64) uint64 {
	if !isCounted(version) {
		return version
	}
	return version | marksOf(other)
}

func lacksMarks(version, other uint64) bool { return withMarks(version, other) != version }

// Undone is [Reversed] for an operator who undoes a retirement. It adds marks that the version lacks, while there are any.
// The date only draws them, so that all of one request are alike.
func Undone(version uint64, date int64) uint64 {
	version = Reversed(version)
	draws := hashOf(Entry{Key: skipplus.ID(date)})
	for range marksEach {
		free := allMarks &^ version
		count := uint32(bits.OnesCount64(free))
		if !isCounted(version) || count == 0 {
			break
		}
		for range draws % count {
			free &= free - 1
		}
		version, draws = version|free&-free, draws/count
	}
	return version
}
