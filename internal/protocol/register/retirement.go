package register

import (
	"encoding/binary"

	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// In the register of retirements, a key is a gateway's id, and an odd version says that it is retired.
// Each decision adds one. So it outranks all that its maker knew of, and yields only to one who has made the same decision and then reversed it.

const retirementTopic wire.Topic = 0

const (
	// A note has the date, and then either a run or a moment.
	dateBytes, runBytes, momentBytes = 6, 4, 8

	// Decisions count from firstDecision. Below it lie those of release 0.5.0, which numbered them by the Unix time.
	// After a rollback that release finds numbers far beyond its clock in its file, and counts on from them.
	firstDecision = 0xf000_0000
)

// IsRetired reports whether a version is that of a retirement that stands.
func IsRetired(version uint64) bool { return version%2 == 1 }

// Reversed returns the version that retires a gateway which is not retired, or undoes its retirement.
func Reversed(version uint64) uint64 { return max(version, firstDecision+version%2) + 1 }

// Overruling is Reversed for a copy that may be far behind, as a backup's is. It also outranks the last thousand decisions that the copy has missed.
func Overruling(version uint64) uint64 { return Reversed(version) + 1000 }

// Ceiling is the highest version that may be admitted under a group key which was made after so many revocations. It is an undoing, and it rises.
// So a member that uses up an id's versions keeps no gateway retired, and those above are free again once it is shut out.
func Ceiling(revocations uint32) uint64 { return (uint64(min(revocations, MaxEntries)) + 1) << 36 }

// Retirement returns a gateway's entry. The date, in Unix milliseconds or zero, is only ever shown, and only while it is retired.
func Retirement(id skipplus.ID, version uint64, date int64) Entry {
	e := Entry{Key: id, Version: version}
	if IsRetired(version) && date > 0 {
		e.Note = wire.Note(binary.BigEndian.AppendUint64(nil, uint64(date))[8-dateBytes:])
	}
	return e
}

// WithRun adds to a retirement of an earlier release the run that it came after. Such a one did not spread, so a return may have failed to undo it.
func WithRun(e Entry, run uint32) Entry {
	if e.Version < firstDecision && len(e.Note) == dateBytes {
		e.Note += wire.Note(binary.BigEndian.AppendUint32(nil, run))
	}
	return e
}

// withMoment adds to a retirement a moment by which it was made.
func withMoment(e Entry, m Moment) Entry {
	e.Note += wire.Note(binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(nil, m.Timeline), m.Seconds))
	return e
}

func momentOf(e Entry) (m Moment, known bool) {
	if len(e.Note) != dateBytes+momentBytes {
		return m, false
	}
	both := binary.BigEndian.Uint64([]byte(e.Note[dateBytes:]))
	return Moment{uint32(both >> 32), uint32(both)}, true
}

// DateOf returns the date that [Retirement] was given.
func DateOf(e Entry) (date int64) {
	for _, next := range []byte(e.Note[:min(len(e.Note), dateBytes)]) {
		date = date<<8 | int64(next)
	}
	return date
}

// RunOf returns the run that [WithRun] has added, if any.
func RunOf(e Entry) (run uint32, known bool) {
	if len(e.Note) != dateBytes+runBytes {
		return 0, false
	}
	return binary.BigEndian.Uint32([]byte(e.Note[dateBytes:])), true
}
