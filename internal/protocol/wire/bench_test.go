package wire

import (
	"testing"

	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

func BenchmarkEncode(b *testing.B) {
	var encoder Encoder
	buffer := make([]byte, 0, MaxPayloadBytes)
	b.ReportAllocs()
	for b.Loop() {
		payload := encoder.Append(buffer, &Sync{Nonce: 1, Echo: 2, Neighbor: true, Digest: 3, Removed: []skipplus.ID{4}})
		encoder.Append(payload, &Handoff{To: 1, Nonce: 2, Pointers: []Pointer{four}})
	}
}

func BenchmarkDecode(b *testing.B) {
	var decoder Decoder
	payload := new(Encoder).Append(nil, &Handoff{To: 1, Nonce: 2, Pointers: []Pointer{four}})
	for b.Loop() {
		if _, _, err := decoder.Next(payload); err != nil {
			b.Fatal(err)
		}
	}
}

func BenchmarkSealAndOpen(b *testing.B) {
	sealer, payload := NewSealer("fernmoor", []Key{{1}}), make([]byte, 40)
	var sealed, opened [MaxDatagramBytes]byte
	for b.Loop() {
		if _, _, err := sealer.Open(opened[:], sealer.Seal(sealed[:], Header{Sender: 1}, payload)); err != nil {
			b.Fatal(err)
		}
	}
}
