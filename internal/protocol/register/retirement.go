package register

import (
	"cmp"
	"encoding/binary"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// In the register of retirements, a key is a gateway's id, and an odd version says that it is retired.
// Each decision adds one, so it outranks all that its maker knew of. Its note says when it was made, which orders those that cross: see order.go.

const retirementTopic wire.Topic = 0

// A note begins with a date. Its length says what follows.
const (
	dateBytes = 6
	// A decision that has just been made has only the date, until [Retirements.Write] adds its moment. A copy that lacks one has a zero.
	freshNote, momentNote = dateBytes, dateBytes + 8
	// Of those made under release 0.5.0, an undoing has two zeros, and a retirement the run that it came after.
	earlierUndoingNote, earlierRetirementNote = dateBytes + 2, dateBytes + 4
)

// Decisions count from firstDecision. Below it lie those of release 0.5.0, which numbered them by the Unix time, and so from firstRank on.
// After a rollback that release finds numbers far beyond its clock in its file, and counts on from them.
const firstRank, firstDecision = 1 << 30, 0xf000_0000

// IsRetired reports whether a version is that of a retirement that stands.
func IsRetired(version uint64) bool { return version%2 == 1 }

// Reversed returns the version that retires a gateway which is not retired, or undoes its retirement.
func Reversed(version uint64) uint64 {
	return withMarks(max(version, firstDecision+version%2)+1, version)
}

// Ceiling is the highest version that may be admitted under a group key which was made after so many revocations. It is an undoing, and it rises.
// So a member that uses up an id's versions keeps no gateway retired, and those above are free again once it is shut out.
func Ceiling(revocations uint32) uint64 { return (uint64(min(revocations, MaxEntries)) + 1) << 36 }

// MaxVersion is the ceiling at its highest, and that of a fleet that cannot revoke.
const MaxVersion = (MaxEntries + 1) << 36

// Retirement returns the entry for a decision that is being made. The date is in Unix milliseconds.
func Retirement(id skipplus.ID, version uint64, date int64) Entry {
	return Entry{Key: id, Version: version, Note: wire.Note(binary.BigEndian.AppendUint64(nil, uint64(max(date, 0)))[8-dateBytes:])}
}

// Copied returns an entry from a disk in a form that cannot pass for a decision that is being made.
func Copied(e Entry) Entry {
	if len(e.Note) == freshNote {
		e.Note += "\x00"
	}
	return e
}

// Recalled returns the entry for a decision of which only an outage file knows. That dates no undoing.
func Recalled(id skipplus.ID, version uint64, date int64, run uint32) Entry {
	switch {
	case !IsRetired(version) || date <= 0:
		return Entry{Key: id, Version: version}
	case version < firstDecision:
		return Inherited(id, version, date, run)
	}
	return Copied(Retirement(id, version, date))
}

// Inherited returns the entry for a decision under release 0.5.0. An undoing's date is the latest that it can have.
// A retirement names the run that it came after: it did not spread, so a return may have failed to undo it.
func Inherited(id skipplus.ID, version uint64, date int64, run uint32) Entry {
	e := Retirement(id, version, date)
	if IsRetired(version) {
		e.Note += wire.Note(binary.BigEndian.AppendUint32(nil, run))
	} else {
		e.Note += "\x00\x00"
	}
	return e
}

// IsInherited reports whether an entry has come from [Inherited].
func IsInherited(e Entry) bool {
	return len(e.Note) == earlierUndoingNote || len(e.Note) == earlierRetirementNote
}

// RankDate returns the date by which release 0.5.0 has numbered a decision, or zero if the version is a count.
func RankDate(version uint64) int64 {
	if version < firstRank || version >= firstDecision {
		return 0
	}
	return time.Unix(int64(version-1)&^1, 0).UnixMilli()
}

// withMoment adds its moment to a decision that is being made.
func withMoment(e Entry, m Moment) Entry {
	if IsReturn(e) {
		m.Seconds = ^m.Seconds
	}
	e.Note += wire.Note(binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(nil, m.Timeline), m.Seconds))
	return e
}

func momentOf(e Entry) (m Moment, known bool) {
	if len(e.Note) != momentNote {
		return m, false
	}
	both := binary.BigEndian.Uint64([]byte(e.Note[dateBytes:]))
	m = Moment{uint32(both >> 32), uint32(both)}
	if IsReturn(e) {
		m.Seconds = ^m.Seconds
	}
	if m.Timeline != 0 {
		m.Timeline |= 1
	}
	return m, true
}

// The names of timelines are odd. An even one in an undoing's note is that with its last bit cleared, and says that it is unordered.
const (
	lastByteOfName = dateBytes + 3
	// noTimeline stands in where the undoing had none.
	noTimeline = 3
)

// unordered returns an undoing in the form that says so.
func unordered(e Entry) Entry {
	m, _ := momentOf(e)
	if len(e.Note) < dateBytes {
		e.Note = Retirement(0, 0, 0).Note
	}
	e.Note, m.Timeline = e.Note[:dateBytes], cmp.Or(m.Timeline, noTimeline)&^1
	return withMoment(e, m)
}

// IsUnordered reports whether an undoing stands only because no clock shows that a retirement was later than it, or than a run.
func IsUnordered(e Entry) bool {
	m, _ := momentOf(e)
	return m.Timeline != 0 && e.Note[lastByteOfName]%2 == 0
}

// DateOf returns the date that [Retirement] was given, or zero.
func DateOf(e Entry) (date int64) {
	for _, next := range []byte(e.Note[:min(len(e.Note), dateBytes)]) {
		date = date<<8 | int64(next)
	}
	if date&byRunBit != 0 {
		return lastDate - date
	}
	return date &^ unprovenBit
}

// A return has the complements of its date and seconds, which release 0.6.0 does not read. That sets byRunBit.
// And since the lower note stands, the latest of its witnesses' entries then needs no higher version.
const byRunBit, lastDate = 1 << (8*dateBytes - 1), 1<<(8*dateBytes) - 1

// Return is [Retirement] for an undoing that no operator has made: the gateway has run.
func Return(id skipplus.ID, version uint64, date int64) Entry {
	return Retirement(id, version, lastDate-max(date, 0))
}

// IsReturn reports whether an entry has come from [Return].
func IsReturn(e Entry) bool {
	return !IsRetired(e.Version) && len(e.Note) >= dateBytes && e.Note[:dateBytes] == Return(0, 0, DateOf(e)).Note
}

const unprovenBit = byRunBit >> 1

// Unproven is [Retirement] for a decision about an id that only an inventory has named.
func Unproven(id skipplus.ID, version uint64, date int64) Entry {
	return Retirement(id, version, max(date, 0)|unprovenBit)
}

// IsUnproven reports whether an entry has come from [Unproven].
func IsUnproven(e Entry) bool {
	return len(e.Note) >= dateBytes && e.Note[:dateBytes] == Unproven(0, 0, DateOf(e)).Note
}

// RunOf returns the run that [Inherited] has added, if any.
func RunOf(e Entry) (run uint32, known bool) {
	if len(e.Note) != earlierRetirementNote {
		return 0, false
	}
	return binary.BigEndian.Uint32([]byte(e.Note[dateBytes:])), true
}
