package register

import (
	"cmp"
	"iter"
	"slices"
	"sort"

	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

const (
	// MaxEntries caps a table. Beyond it the highest keys go, on which all copies agree.
	MaxEntries = 1 << 17
	// MaxWritten is where writers stop adding keys, so that what two sides of a cut have added still fits.
	MaxWritten = MaxEntries / 4 * 3

	// maxPiece bounds what a change has to copy.
	maxPiece = 128
)

// Entry is what a register has for one key.
type Entry = wire.Entry

// Table is the content of a register. It never changes, so another goroutine may read it. Its zero value is empty.
type Table struct {
	// pieces are in the order of their keys.
	pieces  [][]item
	summary Summary
	// TakenAt, unless zero, is when this copy was taken from a running register.
	TakenAt Moment
}

// Summary differs between two tables that do.
type Summary struct {
	Len int
	Sum uint32
	// Weight is the sum of the versions.
	Weight uint64
}

// item is an entry with a check, which tells it from junk. A junk version would otherwise outrank the truth for good.
type item struct {
	Entry
	// madeBy is a time at which the entry surely existed. Copies differ in it.
	madeBy tick
	check  uint32
}

func newItem(e Entry, madeBy tick) item { return item{e, madeBy, hashOf(e) + sumOfRest(e, madeBy)} }

func (i item) hash() uint32 { return i.check - sumOfRest(i.Entry, i.madeBy) }

// sumOfRest covers that in which equal copies may differ.
func sumOfRest(e Entry, madeBy tick) uint32 {
	if e.Follows == "" {
		return uint32(madeBy)
	}
	return uint32(madeBy) + hashOf(Entry{Note: e.Follows})
}

func hashOf(e Entry) uint32 { return hashOfFields(e.Key, e.Version, e.Note) }

const golden = 0x9e3779b97f4a7c15

func hashOfFields(key skipplus.ID, version uint64, note wire.Note) uint32 {
	state := mix(mix(golden, uint64(key)), version)
	for i := range len(note) {
		state = mix(state, uint64(note[i])+1)
	}
	return uint32(state * golden >> 32)
}

func mix(state, word uint64) uint64 {
	state = (state ^ word) * golden
	return state ^ state>>29
}

func (i item) sound() bool { return i.Version != 0 && i.hash() == hashOf(i.Entry) }

func (s *Summary) add(i item) { s.Len, s.Sum, s.Weight = s.Len+1, s.Sum+i.hash(), s.Weight+i.Version }

func (s *Summary) remove(i item) {
	s.Len, s.Sum, s.Weight = s.Len-1, s.Sum-i.hash(), s.Weight-i.Version
}

// outranks is the one rule of merging.
func outranks(a, b Entry) bool {
	// A longer note says more, as of a retirement that the outage record has too.
	return cmp.Or(cmp.Compare(a.Version, b.Version), len(a.Note)-len(b.Note), cmp.Compare(b.Note, a.Note), len(a.Follows)-len(b.Follows)) > 0
}

// Summary takes no time.
func (t Table) Summary() Summary { return t.summary }

// find returns where a key is, or would be. The table must have a piece.
func (t Table) find(key skipplus.ID) (piece, at int, found bool) {
	piece = sort.Search(len(t.pieces)-1, func(i int) bool {
		p := t.pieces[i]
		return len(p) > 0 && p[len(p)-1].Key >= key
	})
	at, found = slices.BinarySearchFunc(t.pieces[piece], key, func(i item, key skipplus.ID) int { return cmp.Compare(i.Key, key) })
	return piece, at, found
}

// Get returns a key's entry, whose version is zero if there is none.
func (t Table) Get(key skipplus.ID) Entry { return t.item(key).Entry }

func (t Table) item(key skipplus.ID) item {
	if len(t.pieces) > 0 {
		if piece, at, found := t.find(key); found && t.pieces[piece][at].sound() {
			return t.pieces[piece][at]
		}
	}
	return item{Entry: Entry{Key: key}}
}

// Within yields the entries of a range, in order.
func (t Table) Within(keys skipplus.Range) iter.Seq[Entry] {
	return func(yield func(Entry) bool) {
		for i := range t.items(keys) {
			if i.sound() && !yield(i.Entry) {
				return
			}
		}
	}
}

// All yields every entry, in order.
func (t Table) All() iter.Seq[Entry] { return t.Within(skipplus.WholeLine) }

// Since yields, in order, the entries that an older table lacks. It takes little time if this one has come of that.
func (t Table) Since(older Table) iter.Seq[Entry] {
	return func(yield func(Entry) bool) {
		for _, piece := range t.pieces {
			if older.shares(piece) {
				continue
			}
			for _, i := range piece {
				if i.sound() && i.Entry != older.Get(i.Key) && !yield(i.Entry) {
					return
				}
			}
		}
	}
}

func (t Table) shares(piece []item) bool {
	if len(piece) == 0 || len(t.pieces) == 0 {
		return false
	}
	index, _, found := t.find(piece[0].Key)
	return found && &t.pieces[index][0] == &piece[0] && len(t.pieces[index]) == len(piece)
}

// items keeps to the order even if junk has upset it.
func (t Table) items(keys skipplus.Range) iter.Seq[item] {
	return func(yield func(item) bool) {
		if len(t.pieces) == 0 {
			return
		}
		first, at, _ := t.find(keys.From)
		next := keys.From
		for _, piece := range t.pieces[first:] {
			for _, i := range piece[at:] {
				if i.Key < next {
					continue
				}
				if i.Key > keys.To || !yield(i) || i.Key == keys.To {
					return
				}
				next = i.Key + 1
			}
			at = 0
		}
	}
}

func (t Table) sumOf(keys skipplus.Range) (sum uint32) {
	for i := range t.items(keys) {
		sum += i.hash()
	}
	return sum
}

// With returns the table that also has some entries, and those of them that were news to it. It is quickest if they are in order.
func (t Table) With(entries iter.Seq[Entry]) (merged Table, news []Entry) {
	return t.with(func(yield func(Entry, tick) bool) { entries(func(e Entry) bool { return yield(e, 0) }) })
}

func (t Table) with(entries iter.Seq2[Entry, tick]) (merged Table, news []Entry) {
	var copied []item
	for e, madeBy := range entries {
		if e.Version == 0 || !outranks(e, t.Get(e.Key)) {
			continue
		}
		if news == nil {
			t.pieces = slices.Clone(t.pieces)
		}
		if copied = t.put(newItem(e, madeBy), copied); t.summary.Len > MaxEntries && t.dropLast() == e.Key {
			continue
		}
		news = append(news, e)
	}
	return t, news
}

// put copies the piece that it changes, unless that is the one that it last returned.
func (t *Table) put(i item, copied []item) []item {
	if len(t.pieces) == 0 {
		t.pieces = [][]item{nil}
	}
	index, at, found := t.find(i.Key)
	piece := t.pieces[index]
	if len(piece) == 0 || len(copied) == 0 || &piece[0] != &copied[0] {
		piece = slices.Clone(piece)
	}
	if t.summary.add(i); found {
		t.summary.remove(piece[at])
		piece[at] = i
	} else {
		piece = slices.Insert(piece, at, i)
	}
	if len(piece) > maxPiece {
		t.pieces = slices.Insert(t.pieces, index, slices.Clone(piece[:maxPiece/2]))
		index, piece = index+1, slices.Clone(piece[maxPiece/2:])
	}
	t.pieces[index] = piece
	return piece
}

// dropLast returns the key that it has dropped. A count that is junk costs nothing: it is only set right.
func (t *Table) dropLast() (key skipplus.ID) {
	t.summary.Len = 0
	for _, piece := range t.pieces {
		t.summary.Len += len(piece)
	}
	last := len(t.pieces) - 1
	piece := t.pieces[last]
	if t.summary.Len <= MaxEntries || len(piece) == 0 {
		return 0
	}
	t.summary.remove(piece[len(piece)-1])
	if t.pieces[last] = piece[:len(piece)-1]; len(piece) == 1 {
		t.pieces = t.pieces[:last]
	}
	return piece[len(piece)-1].Key
}

// Mended returns the table without its junk, in order, and with its true summary.
func (t Table) Mended() Table {
	if seen, whole := t.survey(); whole {
		return Table{pieces: t.pieces, summary: seen}
	}
	mended, _ := Table{}.with(func(yield func(Entry, tick) bool) {
		for _, i := range slices.Concat(t.pieces...) {
			if i.sound() && !yield(i.Entry, i.madeBy) {
				return
			}
		}
	})
	return mended
}

// survey returns the true summary, unless some item is junk or out of order. Every audit reads all items here.
func (t Table) survey() (seen Summary, whole bool) {
	var last skipplus.ID
	for _, piece := range t.pieces {
		if len(piece) == 0 {
			return seen, false
		}
		for at := range piece {
			i := &piece[at]
			hash := hashOfFields(i.Key, i.Version, i.Note)
			rest := uint32(i.madeBy)
			if i.Follows != "" {
				rest = sumOfRest(i.Entry, i.madeBy)
			}
			if i.Version == 0 || i.check != hash+rest || seen.Len > 0 && i.Key <= last {
				return seen, false
			}
			last, seen = i.Key, Summary{seen.Len + 1, seen.Sum + hash, seen.Weight + i.Version}
		}
	}
	return seen, true
}
