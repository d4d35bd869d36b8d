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

// Each entry is stored with its profile. Only where they do not fit so, a trimming leaves a long one with the first that has it, and its key with the rest.
const (
	// shortProfile is the longest that never gives way. Release 0.6.0 reads no key, so it is as long as mostBytes allow.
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

// eventWriter makes the lines of a file. Written has the keys of its long profiles, or is nil if each event is to have its own.
type eventWriter struct {
	written map[uint64]bool
	text    []byte
}

// line is valid until the next call.
func (w *eventWriter) line(e Event) []byte {
	reference := ""
	if w.written != nil && len(e.Profile) > shortProfile {
		key := keyOf(e.Profile)
		if w.written[key] {
			e.Profile, reference = nil, " "+strconv.FormatUint(key, 16)
		}
		w.written[key] = true
	}
	w.text = endLine(append(e.Append(fmt.Appendf(w.text[:0], "%d %08x", e.Cursor.Number, e.Cursor.Tag)), reference...))
	return w.text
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
