package wire

import (
	"bytes"
	"encoding/hex"
	"errors"
	"fmt"
	"net/netip"
	"slices"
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
		&Sync{Nonce: 1, Echo: 2, Neighbor: true, Reset: true, Digest: 3, Removed: []skipplus.ID{4}, Added: []Pointer{four, six}},
		&Sync{Nonce: 1, At: four.Address, Wanted: true},
		&Gap{To: 1, Adjoins: true, Grant: BoundAt(9), Boot: 2},
		&Refer{Pointers: []Pointer{six, four}},
		&Suspect{IDs: []skipplus.ID{1, 2}},
		&Handoff{To: 1, Nonce: 2, Pointers: []Pointer{four}},
		&Taken{Nonce: 2},
		&Goodbye{Left: Bound{Kind: BoundEnd}},
		&Twin{Address: four.Address},
		&Heard{},
		&Query{
			To: four, Origin: six.Address, Nonce: 1, Range: skipplus.Range{From: 2, To: 3}, Hops: 4, Quota: 5, Copy: 6, Weight: 7,
			Receipt: 8, Low: true, Direct: true, Trace: true, Path: []skipplus.ID{9},
		},
		&Query{To: six, Nonce: 1, Range: skipplus.Range{From: 2, To: 2}, Quota: 1, Weight: 1},
		&Query{To: four, Nonce: 1, Range: skipplus.Range{From: four.ID, To: four.ID}, Quota: 1, Weight: 300, Lossy: true},
		&Report{Nonce: 1, Run: []Pointer{four, six}, Left: BoundAt(1), Hops: 2, Profile: []byte("name"), Path: []skipplus.ID{3}},
		&Report{Nonce: 1, Run: []Pointer{four}, Cut: true},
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
	seen := map[kind]bool{}
	for _, message := range samples() {
		want := fmt.Sprintf("%+v", message)
		encoded := encoder.Append(nil, message)
		seen[kind(encoded[0])] = true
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
	if len(seen) != int(kinds) {
		t.Errorf("the samples cover %d kinds of %d", len(seen), kinds)
	}
}

func TestDatagramBytesArePinned(t *testing.T) {
	payload := new(Encoder).Append(nil, &Sync{Nonce: 1, At: four.Address, Wanted: true})
	if got, want := hex.EncodeToString(payload), "010200000001000000000004c00002011f0a"; got != want {
		t.Errorf("payload = %s, want %s", got, want)
	}
	datagram := NewSealer("fernmoor", []Key{{1}}).Seal(nil, Header{Sender: 2, Boot: 3, Counter: 4}, payload)
	if got, want := hex.EncodeToString(datagram), "02e1740000000000000002000000000000000300000004c7c3310e3447e6394002bbbf17501405e0dc8586ef7ff5ca3ac90070e644cf5b7945"; got != want {
		t.Errorf("datagram = %s, want %s", got, want)
	}
}

func TestOnlyIntactDatagramsOfTheFleetOpen(t *testing.T) {
	header, payload := Header{Sender: 1, Boot: 2, Counter: 3}, []byte("payload")
	datagram := NewSealer("north", []Key{{1}}).Seal(nil, header, payload)
	rotating := NewSealer("north", []Key{{2}, {1}})
	if gotHeader, got, err := rotating.Open(nil, datagram); err != nil || gotHeader != header || !bytes.Equal(got, payload) {
		t.Fatalf("opened as %+v, %q, %v", gotHeader, got, err)
	}
	for _, c := range []struct {
		sealer   *Sealer
		datagram []byte
		want     error
	}{
		{NewSealer("south", []Key{{1}}), datagram, ErrForeign},
		{NewSealer("north", []Key{{2}}), datagram, ErrWrongKey},
		{rotating, datagram[:SealBytes-1], ErrTruncated},
		{rotating, make([]byte, MaxDatagramBytes+1), ErrOversized},
	} {
		if _, _, err := c.sealer.Open(nil, c.datagram); !errors.Is(err, c.want) {
			t.Errorf("error %v, want %v", err, c.want)
		}
	}
	for i := range datagram {
		damaged := slices.Clone(datagram)
		damaged[i] ^= 1
		if _, _, err := rotating.Open(nil, damaged); err == nil {
			t.Errorf("opened with byte %d damaged", i)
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
			first := new(Encoder).Append(nil, message)
			again, _, err := new(Decoder).Next(first)
			if err != nil || !bytes.Equal(first, new(Encoder).Append(nil, again)) {
				t.Fatalf("%+v came back as %+v, error %v", message, again, err)
			}
			payload = rest
		}
	})
}
