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

// Each entry is stored with its profile, as long as the entries keep to their share of the disk. Beyond that, one whose long profile the file has already gets only its key.
const (
	// shortProfile is the longest that never gives way. Release 0.6.0 reads no key, so it is as long as mostBytes allow.
	shortProfile = 88
	// An entry may take bytesEach on average, and all together spareBytes more.
	bytesEach, spareBytes = mostBytes / (KeptEntries + KeptEntries/leastTrim), 32 << 10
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
	usage
	text []byte
}

// usage is how a file's entries stand to their share.
type usage struct {
	// excess is by how many bytes they pass it.
	excess int64
	// keyed: some have only the key of their profile.
	keyed bool
}

func (u *usage) add(bytes int64, keyed bool) {
	u.excess, u.keyed = u.excess+bytes-bytesEach, u.keyed || keyed
}

func newEventWriter(had profiles, used usage) *eventWriter {
	return &eventWriter{had: had, added: profiles{}, usage: used}
}

func (w *eventWriter) write(e Event, write func([]byte) (start int64)) (start int64) {
	reference := ""
	if len(e.Profile) > shortProfile && w.excess > spareBytes {
		key := keyOf(e.Profile)
		_, had := w.had[key]
		if _, added := w.added[key]; had || added {
			e.Profile, reference = nil, " "+strconv.FormatUint(key, 16)
		}
	}
	w.text = endLine(append(e.Append(fmt.Appendf(w.text[:0], "%d %08x", e.Cursor.Number, e.Cursor.Tag)), reference...))
	start = write(w.text)
	w.added.note(e.Profile, start)
	w.add(int64(len(w.text)), reference != "")
	return start
}

// eventsTo returns a function that writes the events of a new file. The writer must keep its errors for later.
func eventsTo(out io.Writer) func(Event) {
	w := newEventWriter(nil, usage{})
	return func(e Event) {
		w.write(e, func(text []byte) int64 {
			_, _ = out.Write(text)
			return 0
		})
	}
}

// wholeEvent is parseEvent with the profile that a key stands for. If damage has taken that, the ledger mostly has it too.
func (h *History) wholeEvent(file io.ReaderAt, fields []string) (e Event, sound bool) {
	if e, sound = parseEvent(fields); !sound || len(fields) <= keyField {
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
