package wire

import (
	"bytes"
	"crypto/subtle"
	"encoding/hex"
	"slices"
	"testing"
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

func BenchmarkCiphers(b *testing.B) {
	for name, revision := range map[string]byte{"counted": sivSince - 1, "siv": sivSince} {
		b.Run(name, func(b *testing.B) {
			s, payload := sealerOf(revision), make([]byte, 64)
			var sealed, opened [MaxDatagramBytes]byte
			for b.ReportAllocs(); b.Loop(); {
				if _, _, err := s.Open(opened[:], s.Seal(sealed[:], Header{}, payload)); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
