package store

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"sort"
	"strconv"
	"time"

	"fernmoor.example/fernmoor/internal/base/files"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/runtime/ledger"
)

// markEvery bounds how many entries a read passes over.
const markEvery = 128

// headEndField is that of the first line. Release 0.6.0 wrote none.
const headEndField = 5

// index is what is known of a history's file.
type index struct {
	// The entries come after trimmed, and end with last.
	trimmed, last Cursor
	// headEnd is the number of the last entry that has been trimmed, or stands in for such.
	headEnd uint64
	// profiles is nil unless some entries have only the key of theirs.
	profiles profiles
	// lapses are the ranges that were not being recorded at its end.
	lapses []ledger.Lapse
	marks  []mark
	told   ledger.Told
	// until is the time of the last sound line, or zero if the last events are damaged.
	until time.Time
	// torn: it ends with a line that is not sound, and may lack its newline.
	torn bool
}

// mark says where an entry is. Those up to the next mark have the same tag, and no number is missing among them.
type mark struct {
	Cursor
	// previous is the entry before it in the file.
	previous Cursor
	offset   int64
}

func newIndex() index {
	return index{told: ledger.Told{}, lapses: neverRecorded()}
}

func (x *index) note(c Cursor, offset int64) {
	if len(x.marks) == 0 || c.Tag != x.last.Tag || c.Number != x.last.Number+1 || c.Number-x.marks[len(x.marks)-1].Number >= markEvery {
		x.marks = append(x.marks, mark{c, x.last, offset})
	}
	x.last = c
}

// markOf returns the last mark up to a number, or else the first.
func (x *index) markOf(number uint64) int {
	return max(sort.Search(len(x.marks), func(i int) bool { return x.marks[i].Number > number })-1, 0)
}

var errLaterHistory = errors.New("the history's file is of a later release")

// read passes over what is damaged or out of order, which then shows as missing numbers.
func (x *index) read(content io.Reader) (failure error) {
	damaged := false // since the last event, where no missing number would show it
	long := profiles{}
	err := readLines(content, 0, func(l line) bool {
		x.torn = l.fields == nil
		damaged = damaged || x.torn
		switch e, sound := parseEvent(l.fields); {
		case sound && e.Cursor.Number > x.last.Number:
			x.inferLapses(&e)
			x.note(e.Cursor, l.start)
			long.note(e.Profile, l.start)
			if hasKey(l.fields) {
				x.profiles = long
			}
			x.told.Add(&e.Entry)
			x.until, damaged = e.Noted, false
		case len(l.fields) == 2 && l.fields[0] == untilWord:
			if x.until = parseTime(l.fields[1]); damaged {
				x.until = time.Time{}
			}
		case len(l.fields) > 0 && l.fields[0] == lapsedWord:
			x.lapses = parseLapses(l.fields[1:])
		case l.start == 0 && len(l.fields) > 2 && l.fields[0] == "fernmoor":
			if x.trimmed, sound = parseCursor(l.fields[3:]); !sound || l.fields[2] != "3" {
				failure = errLaterHistory
			}
			x.last, x.headEnd = x.trimmed, x.trimmed.Number
			if len(l.fields) > headEndField {
				x.headEnd, _ = strconv.ParseUint(l.fields[headEndField], 10, 64) // Zero only brings the next trimming forward.
			}
		}
		return failure == nil
	})
	return cmp.Or(failure, err)
}

func parseCursor(fields []string) (Cursor, bool) {
	if len(fields) < 2 {
		return Cursor{}, false
	}
	number, numberErr := strconv.ParseUint(fields[0], 10, 64)
	tag, tagErr := strconv.ParseUint(fields[1], 16, 32)
	return Cursor{number, uint32(tag)}, numberErr == nil && tagErr == nil
}

func parseEvent(fields []string) (e Event, sound bool) {
	if e.Cursor, sound = parseCursor(fields); sound {
		e.Entry, sound = ledger.ParseEntry(fields[2:])
	}
	return e, sound
}

// admit fails unless the history has, or has just trimmed, the very entry that a cursor names.
func (x *index) admit(c Cursor) error {
	if c == (Cursor{}) || c == x.trimmed {
		return nil
	}
	if c.Number < x.trimmed.Number {
		return ErrCursorTooOld
	}
	if len(x.marks) == 0 {
		return ErrCursorRestored
	}
	i, end := x.markOf(c.Number), x.last
	if i+1 < len(x.marks) {
		end = x.marks[i+1].previous
	}
	has := x.marks[i].Number <= c.Number && c.Number <= end.Number && c.Tag == x.marks[i].Tag
	// A gap that stands for lost entries has the cursor of the last of those, with the tag of the next.
	next := x.marks[x.markOf(c.Number+1)]
	if has || next.Cursor == (Cursor{c.Number + 1, c.Tag}) && next.previous.Number < c.Number {
		return nil
	}
	if c.Number <= x.headEnd {
		return ErrCursorTooOld
	}
	return ErrCursorRestored
}

// Read returns up to limit events after a cursor, oldest first. All are synced. Where damage has taken some, a gap stands in for them.
// It fails with [ErrCursorTooOld] or [ErrCursorRestored] rather than skip any.
func (h *History) Read(after Cursor, limit int, now time.Time) ([]Event, error) {
	events, err := h.readAfter(after, limit, now)
	return events, h.mend(err, now)
}

func (h *History) readAfter(after Cursor, limit int, now time.Time) (events []Event, err error) {
	if err = h.open(now); err != nil {
		return nil, err
	}
	if err = h.admit(after); err != nil {
		return nil, err
	}
	if after = cmp.Or(after, h.trimmed); after.Number >= h.last.Number {
		return nil, nil
	}
	file, err := files.Open(h.folder.system, h.path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	offset := h.marks[h.markOf(after.Number)].offset
	err = readLines(io.NewSectionReader(h.content(file), offset, h.known.Size()-offset), offset, func(l line) bool {
		e, sound := h.wholeEvent(file, l.fields)
		if !sound {
			return true
		}
		if e.Cursor.Number > after.Number+1 {
			// If they have decayed since they were indexed, what they told must be restated.
			if next := h.marks[h.markOf(e.Cursor.Number)]; next.Cursor != e.Cursor || next.previous.Number > after.Number {
				events = nil
				return false
			}
			events = append(events, lostBefore(e))
		}
		if e.Cursor.Number > after.Number {
			events, after = append(events, e), e.Cursor
		}
		return len(events) < limit
	})
	return h.confirm(events[:min(len(events), limit)], err)
}

// confirm follows a read. The file may have been replaced meanwhile, or have decayed since it was indexed.
func (h *History) confirm(events []Event, err error) ([]Event, error) {
	found, statErr := h.stat()
	if err = cmp.Or(err, statErr); err != nil {
		return nil, err
	}
	sound := len(events) > 0 && unchanged(h.known, found)
	for i := 0; sound && i < len(events); i++ {
		sound = h.admit(events[i].Cursor) == nil
	}
	if !sound {
		h.opened = false
		return nil, fmt.Errorf("try again: %w", errHistoryChanged)
	}
	return events, nil
}

// lostBefore returns a gap for the entries that are missing before an event. It has no start, since one of those may have been a gap of any length.
func lostBefore(next Event) Event {
	return Event{Cursor{next.Cursor.Number - 1, next.Cursor.Tag}, unrecorded(skipplus.WholeLine, time.Time{}, next.Noted)}
}
