package wire

import (
	"bytes"
	"testing"

	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

func leafSamples() []Message {
	return []Message{
		&Hold{Turn: 1},
		&Hold{Turn: 1, Slow: true, Power: true, Terms: Terms{25, 2, six.Address, true, false, 3}, Described: true, Profile: []byte("name"), Traits: Traits{Version: "1"}.Pack()},
		&Hold{Turn: 1, Met: []Acquaintance{{1, 2, 3}, {4, 5, 6}}},
		&Held{Turn: 1, Moved: true, Stamp: 2, Hosts: []Pointer{four, six}},
		&Errand{Number: 1, IsRange: true, Range: skipplus.WholeLine, Limit: 2, LeftMs: 3, MaxAgeMs: 4},
		&Outcome{Number: 1, Definite: true, More: true, Continued: true, From: 1, Next: 2, Reason: []byte("why"), Gateways: []Gateway{
			{Word: Word{Pointer: four, Detail: Detail{Given: true, Profile: []byte("name")}, Twin: six.Address}},
			{Word: Word{Pointer: Pointer{ID: skipplus.MaxID}}, HeardMs: 3},
		}},
		&Follow{Range: skipplus.WholeLine, Feed: 1, Number: 2, Asks: true},
		&News{Feed: 1, Number: 2, List: 3, Listening: true, Range: skipplus.WholeLine, IDs: []skipplus.ID{4, 5}},
		&Badge{Boot: 1, Has: 2, Holds: 8, Public: []byte{3}, Signature: []byte{4}, Tried: 9, TriedIssued: 10,
			Ending: []Entry{{Key: 5, Version: 6, Note: "7"}}, Met: []Acquaintance{{1, 2, 3}}},
		&Renewed{Leaves: []skipplus.ID{1, 2}, Counters: []uint16{3, 4}},
		&Vouch{Answers: true, Leaves: []skipplus.ID{1, 2}, Sums: []uint32{3, 4}},
		&Ring{Stamp: 1, OtherSiteBack: true},
		&Rung{Stamp: 1},
		&Listing{Sum: 1, Current: true},
		&Fellow{List: 1, Quiet: 2, WaitedOut: 5, Range: skipplus.WholeLine, Alone: []skipplus.ID{3, 4}},
		&Browse{Ticket: Ticket{1, 2}, Range: skipplus.Range{From: 3, To: 4}},
		&Listed{Ticket: Ticket{1, 2}, List: 3, Range: skipplus.WholeLine, IDs: []skipplus.ID{4, 5}},
		&Ask{Ticket: Ticket{1, 2}, WithinMs: 3, Detailed: true, IDs: []skipplus.ID{4, skipplus.MaxID}, Challenge: Token{5}},
		&Tell{Ticket: Ticket{1, 2}, Hosts: 3, Signature: []byte{1}, Number: 2, Missing: []skipplus.ID{4}, Leases: []Lease{
			{ID: 5, State: Running, HeardMs: 6, Address: four.Address, Twin: six.Address, Profile: []byte("name")},
			{ID: 7, State: GaveUp, Sure: true, Power: true, Boot: 8},
			{ID: 9},
		}},
	}
}

func TestABadgeOfTheFirstReleaseStillEndsALeaf(t *testing.T) {
	fields := append(make([]byte, BootBytes+4+2+2+2), 1, 0, 0, 0, 0, 0, 0, 0, 5, 2*6, 0, 1, '7')
	want := append([]byte{79, byte(len(fields))}, fields...)
	if got := new(Encoder).Append(nil, &Badge{Ending: []Entry{{Key: 5, Version: 6, Note: "7"}}}); !bytes.Equal(got, want) {
		t.Errorf("got % x, want % x", got, want)
	}
}
