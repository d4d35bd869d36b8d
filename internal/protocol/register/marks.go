package register

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// A retirement that follows an undoing must stand, however old the disk that brings that undoing back. One that has only crossed it must not,
// unless a clock shows it to be the later. Their counts do not tell the two apart, and a note has no room left.
//
// So each entry names the last decisions that came before it, beside its note. One that does not name another may have crossed it.
//
// Release 0.6.1 drops those names. For entries that it has handled, each undoing by an operator also sets a few bits of its version, its marks,
// and every later version keeps them. A retirement that lacks any has surely crossed that undoing, but one may have them all by chance.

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

// An entry has up to mostNames. A disk that has missed more decisions about one id, and a blackout, has that gateway listed.
const nameBytes, mostNames = 4, 32

// nameOf returns that of an operator's decision, which is the end of its date. Any other entry has none.
func nameOf(e Entry) []byte {
	d := Read(e)
	if d.Kind == Returned || d.Date == 0 || d.Form == Imported {
		return nil
	}
	if d.Kind == Retired {
		d.Date = ^d.Date // A doubt has the date of the retirement that it undoes.
	}
	return binary.BigEndian.AppendUint32(nil, uint32(d.Date))
}

func hasName(names, name []byte) bool {
	return slices.ContainsFunc(slices.Collect(slices.Chunk(names, nameBytes)), func(other []byte) bool { return bytes.Equal(other, name) })
}

// after returns an entry that also names another, and what that names as far as there is room.
func after(earlier, e Entry) Entry {
	var names []byte
	for name := range slices.Chunk(slices.Concat(nameOf(earlier), []byte(e.Follows), []byte(earlier.Follows)), nameBytes) {
		if len(names) < mostNames*nameBytes && !hasName(names, name) {
			names = append(names, name...)
		}
	}
	e.Follows = wire.Note(names)
	return e
}

// hasCrossed reports whether the higher of two entries may have been made with no knowledge of the lower.
func hasCrossed(lower, higher Entry) bool {
	name := nameOf(lower)
	if _, placed := momentOf(lower); !placed && IsRetired(lower.Version) {
		name = nil // It may be a copy from an outage file, whose dates follow that agent's clock.
	}
	unnamed := higher.Follows != "" && name != nil && !hasName(append(nameOf(higher), higher.Follows...), name)
	return unnamed || lacksMarks(higher.Version, lower.Version)
}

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
