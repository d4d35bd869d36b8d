package store

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"io"
	"strconv"
	"strings"

	"fernmoor.example/fernmoor/internal/runtime/ledger"
)

// This file reads what release 0.6.1 wrote. In place of a long profile that its file had already, it could store a key.
// A trimming writes such entries whole.
const (
	// shortProfile is the longest that never got a key.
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

func hasKey(fields []string) bool {
	return len(fields) > keyField && !strings.HasPrefix(fields[keyField], ledger.OutageMark)
}

// wholeEvent is parseEvent with the profile that a key stands for. If damage has taken that, the ledger mostly has it too.
func (h *History) wholeEvent(file io.ReaderAt, fields []string) (Event, bool) {
	e, sound := parseEvent(fields)
	if !sound || !hasKey(fields) || len(e.Profile) > 0 {
		return e, sound
	}
	key, _ := strconv.ParseUint(fields[keyField], 16, 64) // A malformed one is not found.
	if start, found := h.profiles[key]; found {
		var text [lineBytes]byte
		_, _ = file.ReadAt(text[:], start) // The line's own check finds a failure.
		first, _ := parseEvent(soundFields(text[:bytes.IndexByte(text[:], '\n')+1]))
		e.Profile = first.Profile
	}
	if len(e.Profile) == 0 {
		if last := h.ledger.ProfileOf(e.IDs.From); keyOf(last) == key {
			e.Profile = last
		}
	}
	return e, true
}
