package store

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"io"
	"strconv"

	"fernmoor.example/fernmoor/internal/runtime/ledger"
)

// A long profile is stored with the first entry that has it. Each later one has only its key.
const (
	// shortProfile is the longest that is stored each time. Release 0.6.0 reads no key, so it is as long as mostBytes allow.
	shortProfile = 88
	// keyField follows the cursor's two, and the entry's.
	keyField = 2 + ledger.EntryFields
	// lineBytes is more than an entry's line has.
	lineBytes = 2048
)

// profiles has, for each key, the offset of a line with that profile.
type profiles map[uint64]int64

func keyOf(profile []byte) uint64 {
	sum := sha256.Sum256(profile)
	return binary.BigEndian.Uint64(sum[:])
}

func (p profiles) note(profile []byte, start int64) {
	if len(profile) > shortProfile {
		p[keyOf(profile)] = start
	}
}

// eventWriter knows which profiles a file had, and which it has added.
type eventWriter struct {
	had, added profiles
	text       []byte
}

func newEventWriter(had profiles) *eventWriter { return &eventWriter{had: had, added: profiles{}} }

func (w *eventWriter) write(e Event, write func([]byte) (start int64)) (start int64) {
	reference := ""
	if len(e.Profile) > shortProfile {
		key := keyOf(e.Profile)
		_, had := w.had[key]
		if _, added := w.added[key]; had || added {
			e.Profile, reference = nil, " "+strconv.FormatUint(key, 16)
		}
	}
	w.text = endLine(append(e.Append(fmt.Appendf(w.text[:0], "%d %08x", e.Cursor.Number, e.Cursor.Tag)), reference...))
	start = write(w.text)
	w.added.note(e.Profile, start)
	return start
}

// wholeEvent is parseEvent with the profile that a key stands for. If damage has taken that, the event has none.
func (x *index) wholeEvent(file io.ReaderAt, fields []string) (e Event, sound bool) {
	if e, sound = parseEvent(fields); !sound || len(fields) <= keyField {
		return e, sound
	}
	key, _ := strconv.ParseUint(fields[keyField], 16, 64) // A malformed one is not found.
	if start, found := x.profiles[key]; found {
		var text [lineBytes]byte
		_, _ = file.ReadAt(text[:], start) // The line's own check finds a failure.
		first, _ := parseEvent(soundFields(text[:bytes.IndexByte(text[:], '\n')+1]))
		e.Profile = first.Profile
	}
	return e, true
}
