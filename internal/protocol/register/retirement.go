package register

import (
	"time"

	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// In the register of retirements, a key is a gateway's id, and an odd version says that it is retired.
// Each decision adds one, so it outranks all that its maker knew of. Its note says when it was made, which orders those that cross: see order.go.

const retirementTopic wire.Topic = 0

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

// Retirement returns the entry for an operator's decision that is being made. The date is in Unix milliseconds.
func Retirement(id skipplus.ID, version uint64, date int64) Entry {
	return Decision{ID: id, Version: version, Form: Fresh, Date: date}.Entry()
}

// Return is [Retirement] for an undoing that no operator has made: the gateway has run.
func Return(id skipplus.ID, version uint64, date int64) Entry {
	return Decision{ID: id, Version: version, Kind: Returned, Form: Fresh, Date: date}.Entry()
}

// Unproven is [Retirement] for a decision about an id that only an inventory has named.
func Unproven(id skipplus.ID, version uint64, date int64) Entry {
	return Decision{ID: id, Version: version, Form: Fresh, Date: date, Unproven: true}.Entry()
}

// Inherited returns the entry for a decision under release 0.5.0.
func Inherited(id skipplus.ID, version uint64, date int64, run uint32) Entry {
	return Decision{ID: id, Version: version, Form: Imported, Date: date, Run: run}.Entry()
}

// Copied returns an entry from a disk in a form that cannot pass for a decision that is being made.
func Copied(e Entry) Entry {
	d := Read(e)
	if d.Form != Fresh {
		return e
	}
	d.Form = Unplaced
	return d.Entry()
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

// StillUnproven returns such an entry for an id that only an inventory has named.
func StillUnproven(e Entry) Entry {
	d := Read(e)
	d.Form, d.Unproven = Unplaced, true
	return d.Entry()
}

// DateOf returns a decision's date, or zero.
func DateOf(e Entry) int64 { return Read(e).Date }

// RankDate returns the date by which release 0.5.0 has numbered a decision, or zero if the version is a count.
func RankDate(version uint64) int64 {
	if version < firstRank || version >= firstDecision {
		return 0
	}
	return time.Unix(int64(version-1)&^1, 0).UnixMilli()
}

// withMoment places a decision that is being made.
func withMoment(e Entry, m Moment) Entry {
	d := Read(e)
	d.Form, d.Moment = Placed, m
	return d.Entry()
}

func momentOf(e Entry) (m Moment, known bool) {
	d := Read(e)
	return d.Moment, d.Form == Placed
}

// unordered returns an undoing in the form that says so.
func unordered(e Entry) Entry {
	d := Read(e)
	d.Form, d.Unordered = Placed, true
	return d.Entry()
}
