package ledger

import (
	"errors"
	"io"
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

const (
	// chunkBytes are written at a time. The ledger is locked only while they are put together.
	chunkBytes = 64 << 10
	// spareRecords may be added to the smallest file before it is written anew.
	spareRecords = 1000
	// The file is told that a range is still watched after a tenth of the time that it has been, within these bounds.
	minRangePause, maxRangePause = 5 * time.Second, 10 * time.Minute
	// keptAhead is added to how long a range is kept, so that a crash takes nothing back, and not each look at a picture costs a write.
	keptAhead = 5 * time.Minute
	// rewritePause follows a replacement that has failed, if the file can be added to meanwhile.
	rewritePause = time.Minute
)

// File is the stored form of a ledger, open for writing.
type File interface {
	io.WriterAt
	Sync() error
	Truncate(size int64) error
}

// Disk hands write the ledger's file or, if whole, an empty one that then replaces it.
type Disk func(whole bool, write func(File) error) error

// file is what the ledger knows of its stored form.
type file struct {
	// serial is the ledger's at the last save. Due says that members have changed since.
	serial  uint64
	due     bool
	rewrite bool
	// extendable: more records would bring it up to date, if there is no room to replace it. That is next tried at retryAt.
	extendable bool
	retryAt    instant
	triedWhole bool
	// The records end at bytes. If it is torn, something may follow.
	records int
	bytes   int64
	torn    bool
}

// renew has the next save replace the file, since no record could say what has changed.
func (f *file) renew() { f.rewrite, f.due, f.extendable = true, true, false }

// tidy has the next save replace the file, if it can.
func (f *file) tidy() { f.rewrite, f.due = true, true }

func (s *span) saveDue(now instant, last bool) bool {
	if s.savedAt == 0 || last && (s.watches > 0 || s.keptUntil != s.savedKeptUntil) {
		return true
	}
	return s.vouching > 0 && now.since(s.savedAt) >= min(max(now.since(s.since)/10, minRangePause), maxRangePause)
}

// save is one that is under way. The ledger goes on changing, and the next save takes that up.
type save struct {
	encoder
	ledger *Ledger
	whole  bool
	// It is for the changes with serials above from, up to upTo.
	from, upTo uint64
	// spans are as they were at the start, so they vouch for nothing that the gateways lack.
	spans map[skipplus.Range]span
	// bytes are in the file so far.
	bytes int64
	torn  bool
	// before is the file's state at the start.
	before file
	// counted: the first line may have been written, or the file replaced, though the save has failed.
	counted bool
}

// Save writes what has changed, if anything. With last, it leaves nothing for later. Only one may run at a time.
// Once it has returned nil, all earlier changes are stored.
func (l *Ledger) Save(now time.Time, last bool, disk Disk) error {
	s := l.beginSave(instantOf(now), last, false)
	if s == nil {
		return nil
	}
	// A file that cannot be added to may still be replaced, and a full disk may have room for an addition.
	err := s.run(disk)
	if err != nil {
		if other := l.beginSave(instantOf(now), last, true); other != nil {
			err = other.run(disk)
		}
	}
	return err
}

// Rewrite has the next save replace the file, which is no longer the one that was written.
func (l *Ledger) Rewrite() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.file.renew()
}

// beginSave returns nil if nothing is due. With again, it takes the other way than the save that has just failed, if there is one.
func (l *Ledger) beginSave(now instant, last, again bool) *save {
	l.mu.Lock()
	defer l.mu.Unlock()
	f := &l.file
	due := f.due
	for _, s := range l.spans {
		due = due || s.saveDue(now, last)
	}
	whole := !f.extendable || now >= f.retryAt && (f.rewrite || l.outgrown())
	if again {
		whole = !f.triedWhole
	}
	if !due || !whole && !f.extendable {
		return nil
	}
	if f.triedWhole = whole; whole {
		f.retryAt = now.add(rewritePause)
	}
	s := l.newSave(whole)
	for r, watched := range l.spans {
		if s.whole || watched.saveDue(now, last) {
			if watched.savedAt, watched.savedKeptUntil = now, watched.keptUntil; watched.keptUntil != 0 && !last {
				watched.savedKeptUntil = watched.keptUntil.add(keptAhead)
			}
			s.spans[r] = span{until: watched.until, keptUntil: watched.savedKeptUntil, gaps: slices.Clone(watched.gaps)}
		}
	}
	return s
}

// outgrown counts the records that are due too, since a heal may bring one for each member.
func (l *Ledger) outgrown() bool {
	due := int(min(l.serial-l.file.serial, uint64(len(l.members))))
	return l.file.records+due > 2*len(l.members)+len(l.spans)+spareRecords
}

func (l *Ledger) newSave(whole bool) *save {
	f := &l.file
	s := &save{ledger: l, whole: whole, from: f.serial, upTo: l.serial, spans: map[skipplus.Range]span{}}
	s.clock, s.network, s.register = l.clock, l.network, l.register
	if whole {
		s.text = header(0)
	} else {
		s.records, s.bytes, s.torn = f.records, f.bytes, f.torn
	}
	if whole || f.rewrite {
		s.times(l.lostAt, l.cutAt)
	}
	s.before = *f
	f.serial, f.due, f.rewrite, f.extendable = l.serial, false, false, true
	return s
}

// run notes what has become of the file. After a failure, all that it was to write is due again.
func (s *save) run(disk Disk) error {
	err := disk(s.whole, s.write)
	s.ledger.mu.Lock()
	defer s.ledger.mu.Unlock()
	f := &s.ledger.file
	if err == nil {
		if f.records, f.bytes, f.torn = s.records, s.bytes, false; s.whole {
			f.retryAt = 0
		}
		return nil
	}
	f.serial, f.due, f.rewrite = s.from, true, f.rewrite || s.before.rewrite
	f.extendable, f.torn = f.extendable && s.before.extendable && !s.counted, f.torn || !s.whole
	for r := range s.spans {
		if watched := s.ledger.spans[r]; watched != nil {
			watched.savedAt = 0
		}
	}
	return err
}

// write leaves the file as it was, if it cannot add all.
func (s *save) write(file File) error {
	before := s.bytes
	if s.torn {
		if err := file.Truncate(before); err != nil {
			return err
		}
	}
	if err := s.writeRecords(file); err != nil {
		return errors.Join(err, file.Truncate(before))
	}
	s.counted = true
	_, err := file.WriteAt(header(s.records), 0)
	return err
}

// writeRecords puts the dark first, so that a file that is cut short keeps them. Ranges come last, as they vouch for the rest.
func (s *save) writeRecords(file File) error {
	for _, living := range []bool{false, true} {
		for next, more := skipplus.ID(0), true; more; {
			next, more = s.members(next, living)
			if err := s.flush(file); err != nil {
				return err
			}
		}
	}
	for r, watched := range s.spans {
		s.span(r, watched)
	}
	if err := s.flush(file); err != nil {
		return err
	}
	// The first line must not count records that a power cut could still take.
	return file.Sync()
}

// members encodes a chunk of the living or of the others, from an id on, and returns where to go on.
func (s *save) members(start skipplus.ID, living bool) (next skipplus.ID, more bool) {
	s.ledger.mu.Lock()
	defer s.ledger.mu.Unlock()
	for _, m := range s.ledger.within(skipplus.Range{From: start, To: skipplus.MaxID}) {
		if len(s.text) >= chunkBytes {
			return m.ID, true
		}
		// One that has died since the dark were written must not fall between the two passes.
		if m.living() == living && (s.whole || m.due > s.from) || living && m.due > s.upTo {
			s.member(m)
		}
	}
	return 0, false
}

func (s *save) flush(file File) error {
	written, err := file.WriteAt(s.text, s.bytes)
	s.text, s.bytes = s.text[:0], s.bytes+int64(written)
	return err
}
