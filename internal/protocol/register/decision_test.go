package register

import (
	"encoding/hex"
	"math/rand/v2"
	"testing"

	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// The notes are those of docs/wire-format.md.
func TestEachKindOfDecisionHasItsNote(t *testing.T) {
	const date = 0x01a2_b3c4_d5e6
	at := Moment{Timeline: 0x11223345, Seconds: 7}
	for note, d := range map[string]Decision{
		"":                             {Version: 2, Kind: Unretired},
		"01a2b3c4d5e6":                 {Version: 1, Kind: Retired, Form: Fresh, Date: date},
		"41a2b3c4d5e600":               {Version: 1, Kind: Retired, Form: Unplaced, Date: date, Unproven: true},
		"01a2b3c4d5e61122334500000007": {Version: 2, Kind: Unretired, Form: Placed, Date: date, Moment: at},
		"01a2b3c4d5e61122334400000007": {Version: 2, Kind: Unretired, Form: Placed, Date: date, Moment: at, Unordered: true},
		"fe5d4c3b2a1911223345fffffff8": {Version: 2, Kind: Returned, Form: Placed, Date: date, Moment: at},
		"01a2b3c4d5e60000":             {Version: 2, Kind: Unretired, Form: Imported, Date: date},
		"01a2b3c4d5e600000009":         {Version: 1, Kind: Retired, Form: Imported, Date: date, Run: 9},
	} {
		bytes, _ := hex.DecodeString(note)
		e := Entry{Version: d.Version, Note: wire.Note(bytes)}
		if Read(e) != d || d.Entry() != e {
			t.Errorf("%s is read as %+v, and written as %x", note, Read(e), d.Entry().Note)
		}
	}
}

// hidden plays decisions that no clock orders, and counts the runs in which the retirement stands.
// Both sides have had the same undoings. Then each undoes once more, and the one whose clock is ahead retires again.
func hidden(shared, runs int, named bool) (count int) {
	random := rand.New(rand.NewPCG(uint64(shared), 0))
	decide := func(held Entry, date int64, timeline uint32) Entry {
		d := Decision{Version: Reversed(held.Version), Form: Placed, Date: date, Moment: Moment{Timeline: timeline}}
		if IsRetired(held.Version) {
			d.Version = Undone(held.Version, date)
		}
		if !named {
			return d.Entry()
		}
		return after(held, d.Entry())
	}
	for range runs {
		date := random.Int64N(1 << 40)
		held := decide(Entry{}, date, 5)
		for range shared {
			date += random.Int64N(1 << 30)
			held = decide(decide(held, date, 5), date, 5)
		}
		early, late := date+1+random.Int64N(1<<20), date+1<<21+random.Int64N(1<<20)
		undoing, retirement := decide(held, early, 1), decide(decide(held, late, 3), late, 3)
		lower, higher := newItem(undoing, 0), newItem(retirement, 0)
		if outranks(undoing, retirement) {
			lower, higher = higher, lower
		}
		if stands, _ := settleUnordered(lower, higher); IsRetired(stands.Version) {
			count++
		}
	}
	return count
}

func TestACrossingNeverPassesForASuccession(t *testing.T) {
	for shared := range 8 {
		if count := hidden(shared, 10_000, true); count > 0 {
			t.Errorf("after %d undoings the retirement stands in %d runs", shared, count)
		}
	}
}

func TestACrossingThatHasLostItsNamesPassesForASuccessionOnlyByChance(t *testing.T) {
	for shared, most := range []int{35, 65, 150, 560} {
		if count := hidden(shared, 10_000, false); count > most {
			t.Errorf("after %d undoings the retirement stands in %d runs", shared, count)
		}
	}
}

// Release 0.6.1 has made the first decisions, and so the last of those names no other.
func TestNamesThatWereCutShortCastNoDoubtOnWhatCameBefore(t *testing.T) {
	const lastNameless = 3
	decide := func(held Entry, date int64) Entry {
		d := Decision{Version: Reversed(held.Version), Form: Placed, Date: date, Moment: Moment{Timeline: uint32(2*date + 1)}}
		return after(held, d.Entry())
	}
	line := []Entry{{}}
	for date := int64(1); date <= 7; date++ {
		e := decide(line[date-1], date)
		if date <= lastNameless {
			e.Follows = ""
		}
		line = append(line, e)
	}
	last := newItem(line[len(line)-1], 0)
	for _, old := range line[1 : len(line)-1] {
		if stands, _ := settleUnordered(newItem(old, 0), last); !IsRetired(stands.Version) {
			t.Errorf("version %x undoes a retirement that has come of it", old.Version)
		}
	}
	crossing := decide(line[lastNameless], 4)
	crossing.Note = Decision{Form: Placed, Date: 2, Moment: Moment{Timeline: 99}}.Entry().Note
	if stands, _ := settleUnordered(newItem(crossing, 0), last); IsRetired(stands.Version) {
		t.Error("an undoing that has crossed the retirement yields to it")
	}
}
