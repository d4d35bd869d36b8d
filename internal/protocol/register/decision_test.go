package register

import (
	"encoding/hex"
	"errors"
	"math/rand/v2"
	"testing"

	"fernmoor.example/fernmoor/internal/base/knownbug"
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

// hiddenByChance plays decisions that no clock orders, and returns an error for each in which the retirement stands.
// Both sides have had the same undoings. Then each undoes once more, and the one whose clock is ahead retires again.
func hiddenByChance(shared, runs int) (hidden []error) {
	random := rand.New(rand.NewPCG(uint64(shared), 0))
	for range runs {
		date, version := random.Int64N(1<<40), Reversed(0)
		for range shared {
			date += random.Int64N(1 << 30)
			version = Reversed(Undone(version, date))
		}
		early, late := date+1+random.Int64N(1<<20), date+1<<21+random.Int64N(1<<20)
		undoing := Decision{Version: Undone(version, early), Form: Placed, Date: early, Moment: Moment{Timeline: 1}}.Entry()
		retirement := Decision{Version: Reversed(Undone(version, late)), Form: Placed, Date: late, Moment: Moment{Timeline: 3}}.Entry()
		lower, higher := newItem(undoing, 0), newItem(retirement, 0)
		if outranks(undoing, retirement) {
			lower, higher = higher, lower
		}
		if stands, _ := settleUnordered(lower, higher); IsRetired(stands.Version) {
			hidden = append(hidden, errors.New("the retirement stands"))
		}
	}
	return hidden
}

func TestACrossingPassesForASuccessionOnlyByChance(t *testing.T) {
	const runs = 10_000
	for shared, most := range []int{35, 65, 150, 560} {
		hidden := hiddenByChance(shared, runs)
		t.Logf("after %d undoings: %d of %d", shared, len(hidden), runs)
		if len(hidden) > most {
			t.Errorf("after %d undoings that is more than %d", shared, most)
		}
	}
	const usedUp = markCount/marksEach - 1
	knownbug.Always(t, "n-marks-agree-by-chance", errors.Join(hiddenByChance(usedUp, 1)...))
}
