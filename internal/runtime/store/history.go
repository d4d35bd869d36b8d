package store

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/base/files"
	"fernmoor.example/fernmoor/internal/runtime/ledger"
)

// The history is the outage record's third format: numbered entries that are only ever added. The outage file is its checkpoint.
//
//	fernmoor history 3 TRIMMED_NUMBER TRIMMED_TAG HEAD_END CRC
//	NUMBER TAG ENTRY... CRC
//	lapsed [FROM TO SINCE]... CRC
//	until TIME CRC
//
// The first line has the cursor that comes before the entries, and the number of the last that stands in for trimmed ones. [ledger.Entry.Append] gives an entry's fields.
// The last two kinds of line say that nothing else had happened by a Unix time in milliseconds, but in the ranges that have lapsed.
const (
	// historyName is followed by the network's tag, so a folder that has been on a bench has two.
	historyName   = "history-"
	historyHeader = "fernmoor history 3 %d %08x %d"
	untilWord     = "until"

	// KeptEntries is how many of the newest are always kept. The file is trimmed to that when it has half as many again.
	KeptEntries = 1 << 18
	// mostBytes have it trimmed sooner, as long as that drops one entry in leastTrim. With the longest profiles it then has twice as many.
	mostBytes, leastTrim = 95_000_000, 16
	// untilEvery spares the flash. After a crash, the gap begins up to that much early.
	untilEvery = 10 * time.Minute
	// trimPause follows each trimming, which may fail for want of room.
	trimPause = time.Minute
)

var errHistoryChanged = errors.New("something else has changed the history's file meanwhile")

// Event is an entry as it was stored.
type Event struct {
	Cursor Cursor
	ledger.Entry
}

// line holds all of the event, so damage to any other takes nothing from it. It reuses a buffer.
func (e Event) line(buffer []byte) []byte {
	return endLine(e.Append(fmt.Appendf(buffer[:0], "%d %08x", e.Cursor.Number, e.Cursor.Tag)))
}

// eventsTo returns a function that writes the events of a new file. The writer must keep its errors for later.
func eventsTo(out io.Writer) func(Event) {
	var text []byte
	return func(e Event) {
		text = e.line(text)
		_, _ = out.Write(text)
	}
}

// History stores a ledger's entries. Only one of its methods may run at a time.
type History struct {
	folder *Folder
	ledger *ledger.Ledger
	// path is ownPath, or that of an interim copy.
	path, ownPath string
	// interim: only such a copy may be written. copyErr is why there is none yet.
	interim bool
	copyErr error
	// kept is KeptEntries, but for tests.
	kept uint64
	// content is the file itself, but for tests.
	content func(files.File) io.ReaderAt

	// opened: the file has been read. Known is how it was then, or at the last write, or nil if there was none.
	opened bool
	known  fs.FileInfo
	index
	// tag is for the entries that are added from now on.
	tag uint32
	// unsaved have been taken from the ledger, and added to told. Check says that told is yet to be compared with the ledger.
	unsaved []ledger.Entry
	check   bool
	// unrecorded are the ranges outside the standing picture. The gaps that were entered at openedAt cover all others up to then.
	unrecorded []ledger.Lapse
	openedAt   time.Time
	// These are by the steady clock.
	untilAt, trimAt, failedAt time.Time
}

// History has read nothing yet.
func (f *Folder) History(network string, l *ledger.Ledger) *History {
	path := filepath.Join(f.dir, fmt.Sprintf("%s%08x", historyName, ledger.NetworkTag(network)))
	return &History{folder: f, ledger: l, path: path, ownPath: path, kept: KeptEntries, content: func(file files.File) io.ReaderAt { return file }}
}

// Last returns the cursor of the newest entry that is stored.
func (h *History) Last() Cursor { return h.last }

func (h *History) stat() (fs.FileInfo, error) { return files.StatIfAny(h.folder.system, h.path) }

// open reads the file unless it is as it was left. It cannot know what happened since the file's last line, so it enters a gap.
func (h *History) open(now time.Time) error {
	found, err := h.stat()
	if err != nil || h.opened && unchanged(h.known, found) {
		return err
	}
	if err = h.scan(found); err != nil {
		return err
	}
	h.opened, h.tag, h.unsaved, h.check = true, rand.Uint32(), h.openingGaps(h.ledger.TimeOfDay(now)), true
	return nil
}

// scan syncs the file too, since what a crash left unsynced is about to be served. A disk that cannot be written has nothing to sync.
func (h *History) scan(found fs.FileInfo) error {
	fresh := newIndex()
	if found != nil {
		file, err := h.folder.system.OpenFile(h.path, os.O_RDWR)
		var syncErr error
		if err == nil {
			syncErr = file.Sync()
		} else if file, err = files.Open(h.folder.system, h.path); err != nil {
			return err
		}
		if err = errors.Join(fresh.read(io.NewSectionReader(h.content(file), 0, found.Size())), syncErr, file.Close()); err != nil {
			return err
		}
	}
	h.index, h.known = fresh, found
	return nil
}

// Save stores the ledger's new entries, and syncs them. Last says that the agent stops watching.
func (h *History) Save(now time.Time, last bool) error { return h.mend(h.storeAndTrim(now, last), now) }

func (h *History) storeAndTrim(now time.Time, last bool) error {
	if err := h.open(now); err != nil {
		return err
	}
	if err := h.divert(now); err != nil {
		return err
	}
	err := h.storeNews(now, last)
	if err != nil && !isFull(err) || !h.opened || !h.outgrown() || now.Before(h.trimAt) {
		return err
	}
	h.trimAt = now.Add(trimPause)
	return errors.Join(err, h.trim())
}

func (h *History) storeNews(now time.Time, last bool) error {
	lapses := h.presentLapses() // before the entries, which then have the gap of each that has ended
	for taken := false; !taken || h.check; taken = true {
		if err := h.flush(h.lapses, time.Time{}); err != nil {
			return err
		}
		h.unsaved, h.check = h.ledger.TakeEntries(h.told, h.check, now)
	}
	var until time.Time
	if last || now.Sub(h.untilAt) >= untilEvery {
		until, h.untilAt = h.ledger.TimeOfDay(now), now
	}
	return h.flush(lapses, until)
}

// flush adds the entries that wait, and lines for the lapses if they have changed, and for the time unless that is zero. After a failure they wait on.
func (h *History) flush(lapses []ledger.Lapse, until time.Time) error {
	changed := !slices.Equal(lapses, h.lapses)
	if len(h.unsaved) == 0 && !changed && until.IsZero() {
		return nil
	}
	if err := h.create(); err != nil {
		return err
	}
	starts := make([]int64, len(h.unsaved))
	err := h.add(func(write func([]byte) (start int64)) {
		if h.torn {
			write([]byte(" \n")) // A newline alone could make that line whole, and its number is about to be used again.
		}
		var text []byte
		for i, e := range h.unsaved {
			text = Event{Cursor{h.last.Number + 1 + uint64(i), h.tag}, e}.line(text)
			starts[i] = write(text)
		}
		if changed {
			write(formatLapses(lapses))
		}
		if !until.IsZero() {
			write(endLine(fmt.Appendf(nil, "%s %d", untilWord, until.UnixMilli())))
		}
	})
	if err != nil {
		return err
	}
	for i, start := range starts {
		h.note(Cursor{h.last.Number + 1, h.tag}, start)
		h.until = h.unsaved[i].Noted
	}
	h.until = cmp.Or(until, h.until)
	h.unsaved, h.torn, h.lapses = nil, false, lapses
	return nil
}

func (h *History) create() error {
	if err := h.folder.claim(); err != nil || h.known != nil {
		return err
	}
	return h.replace(func(out io.Writer) error { return writeHeader(out, Cursor{}, 0) })
}

// add leaves the file as it was if it fails. If it cannot even do that, the file is read again.
func (h *History) add(lines func(write func([]byte) (start int64))) error {
	return files.Write(h.folder.system, h.path, 0, func(file files.File) error {
		if opened, err := file.Stat(); err != nil || !unchanged(h.known, opened) {
			return cmp.Or(err, errHistoryChanged)
		}
		size := h.known.Size()
		out := bufio.NewWriterSize(io.NewOffsetWriter(file, size), bufferBytes)
		lines(func(text []byte) int64 {
			_, _ = out.Write(text) // Flush has the error.
			size += int64(len(text))
			return size - int64(len(text))
		})
		err := cmp.Or(out.Flush(), file.Sync())
		if err != nil {
			size = h.known.Size()
			_ = file.Truncate(size) // The size shows whether it has worked.
		}
		written, statErr := h.stat()
		if written == nil || !files.Same(written, h.known) || written.Size() != size {
			h.opened = false
			return cmp.Or(err, statErr, errHistoryChanged)
		}
		h.known = written
		return err
	})
}

func writeHeader(out io.Writer, trimmed Cursor, headEnd uint64) error {
	_, err := out.Write(endLine(fmt.Appendf(nil, historyHeader, trimmed.Number, trimmed.Tag, headEnd)))
	return err
}

// replace writes a new file. The lines need not heed the errors of their writer.
func (h *History) replace(lines func(io.Writer) error) error {
	err := h.folder.system.Replace(h.path, func(file files.File) error {
		out := bufio.NewWriterSize(file, bufferBytes)
		err := cmp.Or(lines(out), out.Flush())
		if found, statErr := h.stat(); err == nil && (statErr != nil || !unchanged(h.known, found)) {
			return cmp.Or(statErr, errHistoryChanged)
		}
		return err
	})
	if err == nil {
		h.known, err = h.stat()
	}
	if err == nil && h.known == nil {
		return errHistoryChanged
	}
	return err
}
