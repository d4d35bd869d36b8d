package store

import (
	"bufio"
	"cmp"
	"io"
	"math/rand/v2"
	"os"
	"time"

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
	return count >= h.kept+h.kept/2 || count >= h.kept+h.kept/leastTrim && h.known.Size() >= mostBytes
}

// trim replaces the oldest entries with a head.
func (h *History) trim() error {
	file, err := os.Open(h.path)
	if err != nil {
		return err
	}
	defer file.Close()
	first, sum := h.marks[h.markOf(h.last.Number-h.kept)], head{open: map[skipplus.ID]openOutage{}}
	if first.previous.Number <= h.headEnd {
		return nil
	}
	if err = h.eachEvent(file, first.offset, sum.add); err != nil {
		return err
	}
	next := Cursor{first.previous.Number - uint64(len(sum.open)), rand.Uint32()}
	err = h.replace(Cursor{next.Number - 1, next.Tag}, first.previous.Number, func(out *bufio.Writer) error {
		write := func(text []byte) int64 {
			_, _ = out.Write(text) // Flush has the error.
			return 0
		}
		events := newEventWriter(nil)
		events.write(Event{next, unrecorded(skipplus.WholeLine, time.Time{}, sum.noted)}, write)
		defer write(formatLapses(h.lapses))
		return h.eachEvent(file, h.known.Size(), func(e *Event, start int64) {
			if start >= first.offset {
				events.write(*e, write)
			} else if sum.restate(e, start) {
				next.Number++
				events.write(Event{next, e.Entry}, write)
			}
		})
	})
	if err != nil {
		return err
	}
	if err = h.scan(h.known); err != nil {
		h.opened = false
	}
	h.check = true // Entries may have decayed since they were added up.
	return err
}

// eachEvent visits those that are sound and in order, up to an offset.
func (h *History) eachEvent(file *os.File, end int64, visit func(e *Event, start int64)) error {
	last := h.trimmed.Number
	return readLines(io.NewSectionReader(file, 0, end), 0, func(l line) bool {
		if e, sound := h.wholeEvent(file, l.fields); sound && e.Cursor.Number > last {
			last = e.Cursor.Number
			visit(&e, l.start)
		}
		return true
	})
}
