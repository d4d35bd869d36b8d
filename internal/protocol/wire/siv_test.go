package wire

import (
	"bytes"
	"crypto/subtle"
	"encoding/hex"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	tink "github.com/tink-crypto/tink-go/v2/daead/subtle"
)

// sealerOf returns one that states a revision.
func sealerOf(revision byte) *Sealer {
	s := NewSealer("fernmoor", []Key{{1}})
	s.prefix[0] = revision<<versionBits | Version
	s.briefPrefix[0] = s.prefix[0] | briefMark
	return s
}

func TestCopiesOfASnapshotShareNoKeyStream(t *testing.T) {
	header, one, other := Header{Sender: 2, Boot: 3, Counter: 4}, bytes.Repeat([]byte{1}, 40), bytes.Repeat([]byte{1}, 40)
	other[39] = 2
	for revision, shared := range map[byte]bool{sivSince - 1: true, Revision: false} {
		streamOf := func(payload []byte) []byte {
			stream := sealerOf(revision).Seal(nil, header, payload)[headerBytes:][:len(payload)]
			subtle.XORBytes(stream, stream, payload)
			return stream
		}
		if got := bytes.Equal(streamOf(one)[:8], streamOf(other)[:8]); got != shared {
			t.Errorf("revision %d shares it: %t", revision, got)
		}
	}
}

func TestDatagramsOpenOnlyAsSealed(t *testing.T) {
	header, payload, opener := Header{Sender: 2, Boot: 3, Counter: 4, Revision: sivSince}, []byte("payload"), NewSealer("fernmoor", []Key{{2}, {1}})
	full, brief := sealerOf(sivSince).Seal(nil, header, payload), sealerOf(sivSince).SealBrief(nil, header, payload)
	if got, want := hex.EncodeToString(full), "14e102b8000000000000000200000000000300000004c743b1da2ca14d8c167fa9e2fc61e8c8355a8c94dc255c"; got != want || len(full) != SealBytes+len(payload) {
		t.Errorf("datagram = %s, want %s", got, want)
	}
	if got, opened, err := opener.Open(nil, full); err != nil || got != header || !bytes.Equal(opened, payload) {
		t.Errorf("got %+v, %q, %v", got, opened, err)
	}
	if got, opened, err := opener.OpenBrief(nil, brief, header); err != nil || got != header || !bytes.Equal(opened, payload) {
		t.Errorf("brief: got %+v, %q, %v", got, opened, err)
	}
	for _, wrong := range []Header{{Sender: 1, Boot: 3, Counter: 4}, {Sender: 2, Boot: 1, Counter: 4}, {Sender: 2, Boot: 3, Counter: 4 + 1<<24}} {
		if _, _, err := opener.OpenBrief(nil, brief, wrong); err == nil {
			t.Errorf("it opens after %+v", wrong)
		}
	}
	for i := range brief {
		damaged := slices.Clone(brief)
		damaged[i] ^= 16
		if _, _, err := opener.OpenBrief(nil, damaged, header); err == nil {
			t.Errorf("it opens with byte %d changed", i)
		}
	}
}

func TestSIVGivesTheExampleOfItsRFC(t *testing.T) {
	unhex := func(text string) []byte { b, _ := hex.DecodeString(text); return b }
	aead, _ := newSIV(unhex("fffefdfcfbfaf9f8f7f6f5f4f3f2f1f0f0f1f2f3f4f5f6f7f8f9fafbfcfdfeff"))
	associated := unhex("101112131415161718191a1b1c1d1e1f2021222324252627")
	got := aead.Seal(nil, associated, unhex("112233445566778899aabbccddee"), nil)
	if want := "40c02b9690c4dc04daef7f6afe5c" + "85632d07c6e8f37f950acd320a2ecc93"; hex.EncodeToString(got) != want {
		t.Errorf("got %x, want %s", got, want)
	}
}

// Release 0.6.1 opens with Tink's.
func TestSIVAgreesWithTinkAtEveryLength(t *testing.T) {
	random := rand.NewChaCha8([32]byte{})
	draw := func(size int) []byte {
		drawn := make([]byte, size)
		_, _ = random.Read(drawn)
		return drawn
	}
	for size := range MaxDatagramBytes {
		key, prefix, header, payload := draw(sivKeyBytes), draw(1+size%2), draw(24), draw(size)
		own, _ := newSIV(key)
		reference, _ := tink.NewAESSIV(key)
		want, _ := reference.EncryptDeterministically(payload, slices.Concat(prefix, header))
		sealed := own.Seal([]byte("before"), header, payload, prefix)[len("before"):]
		if !bytes.Equal(sealed, slices.Concat(want[16:], want[:16])) {
			t.Fatalf("%d bytes are sealed otherwise", size)
		}
		if opened, err := own.Open(nil, header, sealed, prefix); err != nil || !bytes.Equal(opened, payload) {
			t.Fatalf("%d bytes do not open: %v", size, err)
		}
		sealed[random.Uint64()%uint64(len(sealed))] ^= 1 << (random.Uint64() % 8)
		if _, err := own.Open(nil, header, sealed, prefix); err == nil {
			t.Fatalf("%d bytes open with a bit changed", size)
		}
	}
}

func BenchmarkCiphers(b *testing.B) {
	for _, size := range []int{16, 64, 256, MaxPayloadBytes} {
		for _, revision := range []byte{sivSince - 1, sivSince} {
			b.Run(fmt.Sprintf("bytes=%d/revision=%d", size, revision), func(b *testing.B) {
				s, payload := sealerOf(revision), make([]byte, size)
				var sealed, opened [MaxDatagramBytes]byte
				for b.ReportAllocs(); b.Loop(); {
					if _, _, err := s.Open(opened[:], s.Seal(sealed[:], Header{}, payload)); err != nil {
						b.Fatal(err)
					}
				}
			})
		}
	}
}
