package register

import (
	"cmp"
	"encoding/binary"

	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// This file is the only one that knows how a note is laid out. Release 0.6.1 must read each, and admits none over 14 bytes, so the newer facts lie in idle bits.

// Kind is what an entry of the retirements says.
type Kind uint8

// An operator has retired the gateway, or undone that. Or it has run, which undoes it too.
const (
	Retired Kind = iota + 1
	Unretired
	Returned
)

// Form is how much a note has.
type Form uint8

const (
	// Bare has nothing, not even a date.
	Bare Form = iota
	// Fresh has only a date. It has just been made, and [Retirements.Write] will place it.
	Fresh
	// Placed also has a moment.
	Placed
	// Unplaced is a copy that lacks one.
	Unplaced
	// Imported was made under release 0.5.0. An undoing's date is then the latest that it can have.
	Imported
)

// Decision is an entry of the retirements, read.
type Decision struct {
	ID skipplus.ID
	// Version is odd for a retirement. See [Reversed] and marks.go.
	Version uint64
	Kind    Kind
	Form    Form
	// Date is in Unix milliseconds, by its maker's clock.
	Date int64
	// Unproven says that only an inventory has named the id. A return never is.
	Unproven bool
	// Moment and Unordered are only for one that is placed. The latter says that an undoing stands only because
	// no clock shows that a retirement was later than it, or than a run.
	Moment    Moment
	Unordered bool
	// Unseen is only for a placed retirement. Its maker was cut off, and could not see the gateway.
	Unseen bool
	// Run is only for an imported retirement, which came after it. That did not spread, so a return may have failed to undo it.
	Run uint32
	// Follows is the entry's: see marks.go.
	Follows wire.Note
}

// A note begins with a date. Its length says what follows: a moment, one zero, two zeros or a run.
const (
	dateBytes                                   = 6
	freshNote, placedNote, unplacedNote         = dateBytes, dateBytes + 8, dateBytes + 1
	importedUndoingNote, importedRetirementNote = dateBytes + 2, dateBytes + 4

	// A return has the complements of its date and seconds, which sets returnBit.
	// Since the lower note stands, the latest of its witnesses' entries then needs no higher version.
	lastDate, returnBit = 1<<(8*dateBytes) - 1, 1 << (8*dateBytes - 1)
	unprovenBit         = returnBit >> 1

	// The names of timelines are odd, and an unordered undoing or an unseen retirement has that bit cleared.
	// noTimeline stands in where it had none.
	orderedBit, noTimeline = 1, 3
)

// Read takes any entry. A note of an unknown length counts as unplaced.
func Read(e Entry) Decision {
	d := Decision{ID: e.Key, Version: e.Version, Kind: Unretired, Follows: e.Follows}
	if IsRetired(e.Version) {
		d.Kind = Retired
	}
	if len(e.Note) < dateBytes {
		return d
	}
	for i := range dateBytes {
		d.Date = d.Date<<8 | int64(e.Note[i])
	}
	if d.Date&returnBit == 0 {
		d.Date, d.Unproven = d.Date&^unprovenBit, d.Date&unprovenBit != 0
	} else {
		d.Date = lastDate - d.Date
		if d.Kind == Unretired {
			d.Kind = Returned
		}
	}
	rest := []byte(e.Note[dateBytes:])
	switch len(e.Note) {
	case freshNote:
		d.Form = Fresh
	case placedNote:
		d.Form = Placed
		d.readMoment(binary.BigEndian.Uint32(rest), binary.BigEndian.Uint32(rest[4:]))
	case importedUndoingNote:
		d.Form = Imported
	case importedRetirementNote:
		d.Form, d.Run = Imported, binary.BigEndian.Uint32(rest)
	default:
		d.Form = Unplaced
	}
	return d
}

func (d *Decision) readMoment(timeline, seconds uint32) {
	if d.Kind == Returned {
		seconds = ^seconds
	}
	if timeline != 0 {
		cleared := timeline&orderedBit == 0
		d.Unordered, d.Unseen = cleared && d.Kind != Retired, cleared && d.Kind == Retired
		timeline |= orderedBit
	}
	d.Moment = Moment{timeline, seconds}
}

// Entry is the inverse of [Read]. A date before 1970 becomes zero.
func (d Decision) Entry() Entry {
	e := Entry{Key: d.ID, Version: d.Version, Follows: d.Follows}
	if d.Form == Bare {
		return e
	}
	date, moment := max(d.Date, 0), d.Moment
	if d.Kind == Returned {
		date, moment.Seconds = lastDate-date, ^moment.Seconds
	} else if d.Unproven {
		date |= unprovenBit
	}
	if d.Unordered || d.Unseen {
		moment.Timeline = cmp.Or(moment.Timeline, noTimeline) &^ orderedBit
	}
	note := binary.BigEndian.AppendUint64(nil, uint64(date))[8-dateBytes:]
	switch {
	case d.Form == Placed:
		note = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(note, moment.Timeline), moment.Seconds)
	case d.Form == Unplaced:
		note = append(note, 0)
	case d.Form == Imported && IsRetired(d.Version):
		note = binary.BigEndian.AppendUint32(note, d.Run)
	case d.Form == Imported:
		note = append(note, 0, 0)
	}
	e.Note = wire.Note(note)
	return e
}
