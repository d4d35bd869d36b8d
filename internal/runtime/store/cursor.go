package store

import (
	"fmt"

	"fernmoor.example/fernmoor/directory"
	"fernmoor.example/fernmoor/internal/base/invalid"
)

// Why a history cannot go on from a cursor. The reader must start afresh, and knows that it has missed something.
var (
	ErrCursorGone     = directory.ErrCursorGone
	ErrCursorTooOld   = fmt.Errorf("%w, which is too old: events after it have been trimmed away. Start again with none", ErrCursorGone)
	ErrCursorRestored = fmt.Errorf("%w, which is from before a restore or a loss, or from another agent. Start again with none", ErrCursorGone)
)

// Cursor names an entry of a history. Its zero value comes before the oldest.
type Cursor struct {
	// Number counts the entries from 1.
	Number uint64
	// Tag is drawn each time that the file is opened. After a restore the numbers repeat, but with other tags.
	Tag uint32
}

const cursorFormat = "%d-%08x"

func (c Cursor) String() string { return fmt.Sprintf(cursorFormat, c.Number, c.Tag) }

// ParseCursor takes what String has returned, or nothing for the zero value.
func ParseCursor(text string) (c Cursor, err error) {
	if _, _ = fmt.Sscanf(text, "%d-%x", &c.Number, &c.Tag); text != "" && text != c.String() { // The comparison finds more than its error does.
		return Cursor{}, invalid.Errorf("%.40q is no cursor: give one that came with an event", text)
	}
	return c, nil
}
