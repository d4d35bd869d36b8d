package wire

import (
	"bytes"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"reflect"
	"testing"

	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

var (
	four = Pointer{ID: 0x0102, Address: netip.MustParseAddrPort("192.0.2.1:7946")}
	six  = Pointer{ID: skipplus.MaxID, Address: netip.MustParseAddrPort("[2001:db8::1]:1")}
)

// samples has every kind of message, and every optional part present and absent.
func samples() []Message {
	return []Message{
		&From{Address: six.Address},
		&Sync{Nonce: 1, Echo: 2, Neighbor: true, Tally: Tally{Stamp: 200, Number: 7, Got: 6, Missed: 3, Lag: 5, Strain: 4, Path: 2}, Reset: true, Digest: 3, Removed: []skipplus.ID{4}, Added: []Pointer{four, six}},
		&Sync{Nonce: 1, At: four.Address, Wanted: true},
		&Claims{Bounds: [2]Bound{BoundAt(skipplus.MaxID), {Kind: BoundEnd}}, Adjacent: true, Sealed: true, Settled: true, Clear: true, Swept: BoundAt(3), Vigils: [2][]Vigil{nil, {{BoundAt(7), 9}}}},
		&Grant{To: 1, Bound: BoundAt(1 << 63), Boot: 2, Nonce: 3},
		&Arrived{ID: 1},
		&Survivor{Pointer: six},
		&Obituary{Pointer: six, Boot: 5, Fate: Dead, Age: 3, Bounds: [2]Bound{BoundAt(1), {Kind: BoundEnd}}, View: []Pointer{six}, Keepers: []Pointer{six}},
		&Refer{Pointers: []Pointer{six, four}},
		&Suspect{IDs: []skipplus.ID{1, 2}},
		&Handoff{To: 1, Nonce: 2, Pointers: []Pointer{four}},
		&Taken{Nonce: 2},
		&Goodbye{Bounds: [2]Bound{{Kind: BoundEnd}}, Power: true},
		&Twin{Address: four.Address},
		&Heard{},
		&Hail{Nonce: 1, At: six.Address, LeaseSeconds: 2, Run: 3},
		&Progress{Nonce: 1, Path: []skipplus.ID{2, 3}},
		&Word{Nonce: 1, At: four.Address, Run: 2, Full: true, Outlook: Outlook{Sides: [2]Adjacent{{Vouched: true}, {Pointer: six, Mark: 3, Departed: BoundAt(4), LostPower: true}}}, Profile: []byte("name")},
		&Word{Nonce: 1, Run: 2, Others: []Hailer{{six.Address, 3}}, From: 4, Boot: 5, Twin: six.Address, Outlook: Outlook{Twinned: true}},
		&News{From: 1, Outlook: Outlook{Sides: [2]Adjacent{{Pointer: four, Doubted: true}, {Pointer: six}}, Watchers: 2}, Others: []netip.AddrPort{four.Address}},
		&Inquiry{To: 1, Nonce: 2, Collect: true, Range: skipplus.Range{From: 3, To: 4}},
		&Condition{Nonce: 1, Stable: true, Reachable: 2, Traits: Traits{"0.2.0", []uint32{3}, []Trouble{{"a", six.Address}, {Code: "b"}}}},
		&Condition{Findings: Findings{
			Listed: true, More: true, Next: 9, Successor: six, Splits: []Pointer{six, {ID: 4}},
			Groups: []Group{{Traits{Version: "a"}, []skipplus.ID{1, 2}}}, Unanswered: []skipplus.ID{3}, Silent: []skipplus.ID{5},
		}},
		&Relay{To: six.Address, Repair: true, Messages: []byte{9, 0}},
		&Relay{From: six, Boot: 1, Counter: 2, Messages: []byte{6, 1, 1}},
		&Direct{Step: 2},
		&Verdict{ID: 1, Boot: 2},
		&Dial{Back: true},
		&Seek{Answering: true, Pointers: []Pointer{four, six}},
		&Sought{By: four, Answering: true},
		&Query{
			To: four, Origin: six.Address, Nonce: 1, Way: Along, Range: skipplus.Range{From: 2, To: 3}, Subject: 2, Hops: 4, Quota: 5, Copy: 6, Weight: 7,
			Receipt: 8, Low: true, Direct: true, Trace: true, Path: []skipplus.ID{9}, Run: []Pointer{six}, Left: BoundAt(5),
		},
		&Query{To: six, Nonce: 1, Way: Referred, Range: skipplus.Range{From: 2, To: 2}, Subject: 7, Canvass: true, Arrival: true, Weight: 1},
		&Query{To: four, Nonce: 1, Range: skipplus.Range{To: skipplus.MaxID}, Weight: 300, Lossy: true, Diverted: true, Shielded: 9},
		&Report{Nonce: 1, Run: []Pointer{four, six}, Proved: true, Span: skipplus.Range{From: 1, To: 2}, Left: BoundAt(1), Hops: 2, Profile: []byte("name"), Path: []skipplus.ID{3}},
		&Report{Nonce: 1, Fate: Suspected, Run: []Pointer{four}, Cut: true, Pace: 1, Due: 2, Near: []skipplus.ID{1, 1 << 63}, Silent: []Pointer{six}, Twin: six.Address},
		&Receipt{Number: 1},
		&Shield{Subject: 1, Edition: 2, Topic: skipplus.Range{From: 3, To: 4}, Gap: true, Deputize: true, PollMillis: 5},
		&Bundle{
			Report: Report{Run: []Pointer{four}, Right: BoundAt(2)}, Final: true,
			Askers: []Asker{{Origin: six.Address, Nonce: 3, Hops: 4, Path: []skipplus.ID{5}}, {Origin: four.Address, Nonce: 6}},
		},
	}
}

func TestMessagesSurviveTheWire(t *testing.T) {
	var encoder Encoder
	var decoder Decoder
	seen := map[uint8]bool{}
	for _, message := range samples() {
		want := fmt.Sprintf("%+v", message)
		encoded := encoder.Append(nil, message)
		seen[encoded[0]] = true
		got, rest, err := decoder.Next(encoded)
		if err != nil || len(rest) > 0 || fmt.Sprintf("%+v", got) != want {
			t.Errorf("sent %s\n got %+v, %d bytes over, error %v", want, got, len(rest), err)
		}
		for cut := 1; cut < len(encoded); cut++ {
			if _, _, err := new(Decoder).Next(encoded[:cut]); !errors.Is(err, ErrMalformed) {
				t.Errorf("%s cut to %d bytes: error %v", want, cut, err)
			}
		}
	}
	for kind, makeBlank := range blanks {
		if makeBlank != nil && !seen[uint8(kind)] {
			t.Errorf("no sample covers %T", makeBlank())
		}
	}
}

// FuzzDecoder checks that whatever decodes at all has one stable encoding.
func FuzzDecoder(f *testing.F) {
	for _, message := range samples() {
		f.Add(new(Encoder).Append(nil, message))
	}
	f.Fuzz(func(t *testing.T, payload []byte) {
		var decoder Decoder
		for len(payload) > 0 {
			message, rest, err := decoder.Next(payload)
			if err != nil {
				return
			}
			if payload = rest; message == nil {
				continue
			}
			first := new(Encoder).Append(nil, message)
			again, _, err := new(Decoder).Next(first)
			if err != nil || !bytes.Equal(first, new(Encoder).Append(nil, again)) {
				t.Fatalf("%+v came back as %+v, error %v", message, again, err)
			}
		}
	})
}

func TestEveryKindIsDocumented(t *testing.T) {
	page, err := os.ReadFile("../../../docs/wire-format.md")
	if err != nil {
		t.Fatal(err)
	}
	for kind, makeBlank := range blanks {
		if makeBlank == nil {
			continue
		}
		if row := fmt.Sprintf("\n| %d | %s |", kind, reflect.TypeOf(makeBlank()).Elem().Name()); !bytes.Contains(page, []byte(row)) {
			t.Errorf("docs/wire-format.md has no row %s", row)
		}
	}
}
