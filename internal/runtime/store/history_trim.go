package store

import (
	"bytes"
	"cmp"
	"errors"
	"io"
	"math/rand/v2"
	"os"
	"time"

	"fernmoor.example/fernmoor/internal/base/files"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/runtime/ledger"
)

// A head takes the place of the entries that are trimmed: a gap with no start, and then one for each outage that had begun and had no up yet.
// So the rest add up as before, and no outage loses its start. The head has the last of their numbers, with a tag of its own.

// head sums up the entries that are to be trimmed.
type head struct {
	// noted is that of the last.
	noted time.Time
	open  map[skipplus.ID]openOutage
}

type openOutage struct {
	// start is the offset of the entry that began it.
	start     int64
	run       uint32
	retired   bool
	retiredAt time.Time
}

func (h *head) add(e *Event, start int64) {
	id := e.IDs.From
	switch h.noted = e.Noted; e.Kind {
	case ledger.KindUp, ledger.KindUnlisted:
		delete(h.open, id)
	case ledger.KindDown, ledger.KindRetired, ledger.KindUnretired:
		o, known := h.open[id]
		if !known || e.Run != 0 && e.Run != o.run || !o.retiredAt.IsZero() && !e.After.Before(o.retiredAt) {
			o = openOutage{start: start, run: e.Run}
		}
		if o.retired = e.Kind == ledger.KindRetired; !o.retired {
			o.retiredAt = time.Time{}
		} else if o.retiredAt = cmp.Or(e.RetiredAt, o.retiredAt); !e.Restated {
			o.retiredAt = cmp.Or(o.retiredAt, e.Noted)
		}
		h.open[id] = o
	case ledger.KindGap:
	}
}

// restate turns an entry into the head's, if it began such an outage.
func (h *head) restate(e *Event, start int64) bool {
	o, known := h.open[e.IDs.From]
	if e.Kind, e.Noted, e.Restated, e.RetiredAt = ledger.KindDown, h.noted, true, o.retiredAt; o.retired {
		e.Kind = ledger.KindRetired
	}
	return known && o.start == start
}

func (h *History) outgrown() bool {
	count := h.last.Number - min(h.headEnd, h.last.Number)
	return count >= h.kept+h.kept/2 || count >= h.kept+h.kept/leastTrim && uint64(h.known.Size()) >= mostBytes*h.kept/KeptEntries
}

// trim replaces the oldest entries with a head.
func (h *History) trim() error { return h.trimBy(h.replace) }

// trimBy is trim, with a given way to write the new file.
func (h *History) trimBy(replace func(lines func(io.Writer) error) error) error {
	file, err := files.Open(h.folder.system, h.path)
	if err != nil {
		return err
	}
	defer file.Close()
	first := h.marks[h.markOf(h.last.Number-h.kept)]
	if first.previous.Number <= h.headEnd {
		return nil
	}
	err = replace(func(out io.Writer) error {
		write := eventsTo(out)
		err := cmp.Or(h.writeHead(out, write, file, first), h.eachEvent(file, h.known.Size(), func(e *Event, start int64) {
			if start >= first.offset {
				write(*e)
			}
		}))
		_, _ = out.Write(formatLapses(h.lapses))
		return err
	})
	// Keys may stand for profiles in the part that would go.
	if isFull(err) && h.profiles == nil {
		err = h.trimInPlace(first, err)
	}
	if err != nil {
		return err
	}
	if err = h.scan(h.known); err != nil {
		h.opened = false
	}
	for i := range h.unsaved {
		h.told.Add(&h.unsaved[i])
	}
	h.check = true // Entries may have decayed since they were added up.
	return err
}

// writeHead writes all that is to come before the first entry that is kept.
func (h *History) writeHead(out io.Writer, write func(Event), file files.File, first mark) error {
	sum := head{open: map[skipplus.ID]openOutage{}}
	if err := h.eachEvent(file, first.offset, sum.add); err != nil {
		return err
	}
	next := Cursor{first.previous.Number - uint64(len(sum.open)), rand.Uint32()}
	err := writeHeader(out, Cursor{next.Number - 1, next.Tag}, first.previous.Number)
	write(Event{next, unrecorded(skipplus.WholeLine, time.Time{}, sum.noted)})
	return cmp.Or(err, h.eachEvent(file, first.offset, func(e *Event, start int64) {
		if sum.restate(e, start) {
			next.Number++
			write(Event{next, e.Entry})
		}
	}))
}

// trimInPlace is for a disk with no room for a copy. It writes the head over the oldest entries, and frees the room of the others.
// Any that a crash leaves behind the head are out of order, and so passed over. It returns full if the head does not fit.
func (h *History) trimInPlace(first mark, full error) error {
	file, err := h.folder.system.OpenFile(h.path, os.O_RDWR)
	if err != nil {
		return err
	}
	defer file.Close()
	var text bytes.Buffer
	if err = h.writeHead(&text, eventsTo(&text), file, first); err != nil || int64(text.Len()) >= first.offset-1 {
		return cmp.Or(err, full)
	}
	if opened, err := file.Stat(); err != nil || !unchanged(h.known, opened) {
		return cmp.Or(err, errHistoryChanged)
	}
	if err = reserve(file, text.Len()); err != nil {
		return errors.Join(err, h.recognize(file))
	}
	_, err = file.WriteAt(text.Bytes(), 0)
	if err = cmp.Or(err, file.Sync()); err == nil {
		err = errors.Join(free(file, int64(text.Len()), first.offset-1), file.Sync()) // The last newline stays.
	}
	if err != nil {
		return err
	}
	return h.recognize(file)
}

// reserve has the disk make room for a file's first bytes, by writing them as they are.
// An earlier trim may have left a hole there, at which a longer head would be torn.
func reserve(file files.File, size int) error {
	present := make([]byte, size)
	if _, err := file.ReadAt(present, 0); err != nil {
		return err
	}
	_, err := file.WriteAt(present, 0)
	return cmp.Or(err, file.Sync())
}

// recognize keeps a write to the file from passing for another program's.
func (h *History) recognize(file files.File) error {
	written, err := file.Stat()
	if err == nil {
		h.known = written
	}
	return err
}

// eachEvent visits those that are sound and in order, up to an offset.
func (h *History) eachEvent(file files.File, end int64, visit func(e *Event, start int64)) error {
	last := h.trimmed.Number
	return readLines(io.NewSectionReader(h.content(file), 0, end), 0, func(l line) bool {
		if e, sound := h.wholeEvent(file, l.fields); sound && e.Cursor.Number > last {
			last = e.Cursor.Number
			visit(&e, l.start)
		}
		return true
	})
}

// Keep stands in for [KeptEntries], so that a simulation soon comes to a trim.
func (h *History) Keep(entries uint64) { h.kept = entries }
