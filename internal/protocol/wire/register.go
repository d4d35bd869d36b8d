package wire

import (
	"encoding/binary"
	"iter"
	"math"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// Topic tells one register from another.
type Topic uint8

// MaxNoteBytes leaves room for a signature.
const MaxNoteBytes = 255

// Note is what an entry carries besides its version. Its register says what the bytes mean.
type Note string

// Entry is what a register has for one key. Of two, the one with the higher version stands.
type Entry struct {
	Key skipplus.ID
	// Version is never zero.
	Version uint64
	Note    Note
	// Follows is only for retirements, and names the last decisions that came before this entry. No digest covers it, and release 0.6.1 drops it.
	Follows Note
}

// AgedEntry is an entry as it is sent.
type AgedEntry struct {
	Entry
	// Age is how long it has existed at least, in units of AgeUnit.
	Age uint64
}

// AgeUnit is that of an entry's age.
const AgeUnit = 100 * time.Millisecond

// Digest sums up the sender's copy of a register, and has what it learned lately.
type Digest struct {
	Topic Topic
	Sum   uint32
	// Weight grows with each change, so a copy that has all of another and more is the heavier.
	Weight uint64
	// Bulk: it has just learned more than news could carry.
	Bulk bool
	// Urgent: its register is.
	Urgent bool
	News   []AgedEntry
}

func (m *Digest) fields(c *codec) {
	integer(c, &m.Topic, 1)
	integer(c, &m.Sum, 4)
	c.varying(&m.Weight)
	c.flags(&m.Bulk, &m.Urgent)
	c.entries(&m.News, 0)
}

// Fetch describes the sender's copy from a key on, and asks for up to so many Excerpts from the first piece that differs.
type Fetch struct {
	Topic    Topic
	From     skipplus.ID
	Excerpts uint8
	// Piece i ends with the key Ends[i], and has the digest Sums[i].
	Ends []skipplus.ID
	Sums []uint32
}

func (m *Fetch) fields(c *codec) {
	integer(c, &m.Topic, 1)
	c.id(&m.From)
	integer(c, &m.Excerpts, 1)
	c.ascending(&m.Ends, m.From)
	if c.reading {
		resize(&m.Sums, len(m.Ends))
	}
	for i := range m.Sums {
		integer(c, &m.Sums[i], 4)
	}
}

// Excerpt answers a Fetch. Among Keys, the sender has nothing that the receiver lacks but these entries.
type Excerpt struct {
	Topic Topic
	Keys  skipplus.Range
	// More: another follows in answer to the same Fetch.
	More    bool
	Entries []AgedEntry
}

func (m *Excerpt) fields(c *codec) {
	integer(c, &m.Topic, 1)
	c.rangeNear(&m.Keys, 0)
	c.flags(&m.More)
	c.entries(&m.Entries, m.Keys.From)
}

// Timeline gives the time on the steady clock that the sender shares with its fleet.
type Timeline struct {
	Name uint32
	// Reading is in units of AgeUnit.
	Reading uint64
	Past    Past
}

// Past has the ends of the timelines that blackouts have cut off before one began, the latest first. The rest is zero.
type Past [4]struct{ Timeline, Seconds uint32 }

func (m *Timeline) fields(c *codec) {
	integer(c, &m.Name, 4)
	c.varying(&m.Reading)
	for i := range m.Past {
		integer(c, &m.Past[i].Timeline, 4)
		integer(c, &m.Past[i].Seconds, 4)
	}
}

// Ends asks whether the receiver has seen some runs end, each at about its moment or later. The answer has those that it has, and when it last heard each.
type Ends struct {
	// Left, in an answer, says that each has said goodbye, and Spent that a retirement has surely followed each.
	Asks, Left, Spent bool
	Runs              []Run
}

// Run says that a gateway ran at a second of a [Timeline].
type Run struct {
	ID                skipplus.ID
	Timeline, Seconds uint32
}

func (m *Ends) fields(c *codec) {
	c.flags(&m.Asks, &m.Left, &m.Spent)
	for i := range count(c, &m.Runs) {
		c.id(&m.Runs[i].ID)
		integer(c, &m.Runs[i].Timeline, 4)
		integer(c, &m.Runs[i].Seconds, 4)
	}
}

// varying moves a number in as few bytes as it takes.
func (c *codec) varying(number *uint64) {
	id := skipplus.ID(*number)
	c.idNear(&id, 0)
	*number = uint64(id)
}

// entries moves some that are in order. A version of zero stands for the version, note and age of the one before, as those of one decision are alike.
func (c *codec) entries(entries *[]AgedEntry, from skipplus.ID) {
	last := AgedEntry{Entry: Entry{Key: from}}
	for i := range count(c, entries) {
		e := (*entries)[i]
		c.idNear(&e.Key, last.Key)
		if !c.reading && e.repeats(last) {
			e.Version = 0
		}
		if c.varying(&e.Version); e.Version == 0 {
			e.Version, e.Note, e.Age = last.Version, last.Note, last.Age
		} else {
			c.note(&e.Note)
			c.varying(&e.Age)
		}
		c.failed = c.failed || e.Version == 0 || e.Key < last.Key || i > 0 && e.Key == last.Key
		(*entries)[i], last = e, e
	}
	c.follows(*entries)
}

// follows moves that field of each entry that differs in it from the one before. Mostly none does, and that takes no room.
func (c *codec) follows(entries []AgedEntry) {
	var last Note
	for i := range entries {
		differs := !c.reading && entries[i].Follows != last
		if c.flags(&differs); differs {
			c.note(&entries[i].Follows)
			last = entries[i].Follows
		}
		entries[i].Follows = last
	}
}

func (c *codec) note(note *Note) {
	bytes := []byte(*note)
	count(c, &bytes)
	c.raw(bytes)
	if c.reading {
		*note = Note(bytes)
	}
}

func (e AgedEntry) repeats(last AgedEntry) bool {
	return e.Version == last.Version && e.Note == last.Note && e.Age == last.Age
}

// FittingEntries is [FittingIDs] for entries.
func FittingEntries(entries iter.Seq[AgedEntry], within skipplus.Range, room int) (fitting []AgedEntry, part skipplus.Range) {
	var number [binary.MaxVarintLen64]byte
	last := AgedEntry{Entry: Entry{Key: within.From}}
	unsent := 0 // zeros that count only if something follows them
	for e := range entries {
		if unsent++; e.Follows != last.Follows {
			room, unsent = room-unsent-1-len(e.Follows), 0
		}
		if room -= binary.PutVarint(number[:], int64(e.Key-last.Key)) + 1; !e.repeats(last) {
			room -= binary.PutVarint(number[:], int64(e.Version)) + len(e.Note) + binary.PutVarint(number[:], int64(e.Age))
		}
		if len(fitting) > 0 && (room < 0 || len(fitting) == math.MaxUint8) {
			return fitting, skipplus.Range{From: within.From, To: e.Key - 1}
		}
		fitting, last = append(fitting, e), e
	}
	return fitting, within
}
