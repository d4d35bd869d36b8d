package register

import (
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

const noName = 0

// nameOf returns that of an operator's decision, which is the end of its date. Any other entry has none.
func nameOf(e Entry) uint32 {
	d := Read(e)
	if d.Kind == Returned || d.Date == 0 || d.Form == Imported {
		return noName
	}
	if d.Kind == Retired {
		d.Date = ^d.Date // A doubt has the date of the retirement that it undoes.
	}
	return uint32(d.Date)
}

// ancestry is an entry's names, read.
type ancestry struct {
	// names are the latest first.
	names []uint32
	// cutAt, unless zero, is the version of an entry that had lost its names. Nothing shows what came before that.
	cutAt uint64
}

// cutMark is no name, and is followed by cutAt. The preview of 0.7.0 passes both on as names.
const cutMark = noName

func ancestryOf(e Entry) (a ancestry) {
	if e.Follows == "" && isCounted(e.Version) && e.Version != Reversed(0) {
		return ancestry{cutAt: e.Version}
	}
	return readAncestry(e.Follows)
}

func readAncestry(follows wire.Note) (a ancestry) {
	marked := false
	for rest := []byte(follows); len(rest) >= nameBytes; rest = rest[nameBytes:] {
		word := binary.BigEndian.Uint32(rest)
		if marked {
			a.cutAt = uint64(word)
		} else if word != cutMark {
			a.names = append(a.names, word)
		}
		marked = word == cutMark
	}
	return a
}

// note drops the oldest of too many. What they stood for then seems to have crossed the entry, which hides no outage.
func (a ancestry) note() wire.Note {
	words := slices.Clone(a.names)
	if a.cutAt != 0 {
		words = append(words, cutMark, uint32(a.cutAt))
	}
	if len(words) > mostNames {
		words = a.names[:min(len(a.names), mostNames)]
	}
	var note []byte
	for _, word := range words {
		note = binary.BigEndian.AppendUint32(note, word)
	}
	return wire.Note(note)
}

// with adds an entry, and all that came before it.
func (a ancestry) with(earlier Entry) ancestry {
	theirs := ancestryOf(earlier)
	all := ancestry{cutAt: max(a.cutAt, theirs.cutAt)}
	for _, name := range slices.Concat([]uint32{nameOf(earlier)}, a.names, theirs.names) {
		if name != noName && !slices.Contains(all.names, name) {
			all.names = append(all.names, name)
		}
	}
	return all
}

// mayHave reports whether a decision is named, or may lie before the cut.
func (a ancestry) mayHave(name uint32, version uint64) bool {
	beforeCut := version&^allMarks <= a.cutAt&^allMarks && !lacksMarks(a.cutAt, version)
	return slices.Contains(a.names, name) || beforeCut
}

// after returns a new entry that also names another, and what that names as far as there is room.
func after(earlier, e Entry) Entry {
	e.Follows = readAncestry(e.Follows).with(earlier).note()
	return e
}

// overruling is [after] for an entry that is not new, and so may have lost its own names.
func overruling(other, e Entry) Entry {
	e.Follows = ancestryOf(e).with(other).note()
	return e
}

// hasCrossed reports whether the higher of two entries may have been made with no knowledge of the lower.
func hasCrossed(lower, higher Entry) bool {
	name := nameOf(lower)
	if _, placed := momentOf(lower); !placed && IsRetired(lower.Version) {
		name = noName // It may be a copy from an outage file, whose dates follow that agent's clock.
	}
	canTell := higher.Follows != "" && name != noName
	unnamed := canTell && name != nameOf(higher) && !readAncestry(higher.Follows).mayHave(name, lower.Version)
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
