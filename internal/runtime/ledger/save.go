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
	records int
	bytes   int64
}

// renew has the next save replace the file.
func (f *file) renew() { f.rewrite, f.due = true, true }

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
}

// Save writes what has changed, if anything. With last, it leaves nothing for later. Only one may run at a time.
// Once it has returned nil, all earlier changes are stored.
func (l *Ledger) Save(now time.Time, last bool, disk Disk) error {
	for {
		s := l.beginSave(instantOf(now), last)
		if s == nil {
			return nil
		}
		err := disk(s.whole, s.write)
		l.mu.Lock()
		if l.file.records, l.file.bytes = s.records, s.bytes; err != nil {
			l.file.renew()
		}
		l.mu.Unlock()
		// A file that cannot be added to may still be replaced, and there may be no later save.
		if err == nil || s.whole {
			return err
		}
	}
}

// Rewrite has the next save replace the file, which is no longer the one that was written.
func (l *Ledger) Rewrite() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.file.renew()
}

func (l *Ledger) beginSave(now instant, last bool) *save {
	l.mu.Lock()
	defer l.mu.Unlock()
	f := &l.file
	due := f.due
	for _, s := range l.spans {
		due = due || s.saveDue(now, last)
	}
	if !due {
		return nil
	}
	s := &save{ledger: l, from: f.serial, upTo: l.serial, spans: map[skipplus.Range]span{}}
	s.clock, s.network, s.whole = l.clock, l.network, f.rewrite || f.records > 2*len(l.members)+len(l.spans)+spareRecords
	if s.whole {
		s.text = header(0)
		s.times(l.lostAt, l.cutAt)
	} else {
		s.records, s.bytes = f.records, f.bytes
	}
	for r, watched := range l.spans {
		if s.whole || watched.saveDue(now, last) {
			if watched.savedAt, watched.savedKeptUntil = now, watched.keptUntil; watched.keptUntil != 0 && !last {
				watched.savedKeptUntil = watched.keptUntil.add(keptAhead)
			}
			s.spans[r] = span{until: watched.until, keptUntil: watched.savedKeptUntil, gaps: slices.Clone(watched.gaps)}
		}
	}
	f.serial, f.due, f.rewrite = l.serial, false, false
	return s
}

// write leaves the file as it was, if it cannot add all.
func (s *save) write(file File) error {
	before := s.bytes
	if err := s.writeRecords(file); err != nil {
		return errors.Join(err, file.Truncate(before))
	}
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
