package keyring

import (
	"crypto/ecdh"
	"crypto/hpke"
	"encoding/binary"
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// The suite of HPKE (RFC 9180), which is used in its base mode.
var kem, kdf, aead = hpke.DHKEM(ecdh.X25519()), hpke.HKDFSHA256(), hpke.ChaCha20Poly1305()

// The places of a ring. A handout has the newest of the former keys, with which some may still seal.
const (
	placeCurrent uint8 = iota
	placeNext
	placeFormer
)

// handed is a key as it travels.
type handed struct {
	Secret wire.Key
	Set    uint64
	Count  uint32
	Rank   uint8
	Place  uint8
	// Seconds is how long until it seals, or ends.
	Seconds uint8
}

func (k *Keyring) info() []byte { return []byte("fernmoor handout\x00" + k.Self.Network) }

// sealKeys returns the group keys, that of a visit or both, sealed to a public key. It returns nil if that is none.
func (k *Keyring) sealKeys(to []byte, group, visit bool) []byte {
	r, now := &k.ring, k.Self.Now
	var plain []byte
	for place, t := range slices.Concat([]timed{{r.current, now}, r.next}, r.former[:min(len(r.former), 1)], k.furtherFileKeys()) {
		if group && t.sound() && t.Count <= k.set.count {
			seconds := uint8(min(max(t.at, now)-now, lingerFor) / time.Second)
			plain, _ = binary.Append(plain, binary.BigEndian, handed{t.Secret, t.Set, t.Count, t.Rank, min(uint8(place), placeFormer), seconds}) // Its size is fixed.
		}
	}
	if key := k.visitKey(); visit {
		plain = append(plain, key[:]...) // It is shorter than a handed one.
	}
	public, err := kem.NewPublicKey(to)
	if err != nil || plain == nil {
		return nil
	}
	sealed, _ := hpke.Seal(public, kdf, aead, k.info(), plain) // With none, the asker tries again.
	return sealed
}

// unseal returns the public key for that of a visit if there is none.
func (k *Keyring) unseal(sealed []byte) (given ring, visit wire.Key) {
	plain, _ := hpke.Open(k.private, kdf, aead, k.info(), sealed) // What does not open has no keys.
	for {
		var h handed
		size, err := binary.Decode(plain, binary.BigEndian, &h)
		if err != nil || h.Secret == (wire.Key{}) {
			copy(visit[:], plain)
			return given, visit
		}
		t := timed{newKey(h.Secret, set{h.Set, h.Count}, min(max(h.Rank, shared), filed)), k.Self.Now + min(base.Time(h.Seconds)*time.Second, lingerFor)}
		switch plain = plain[size:]; h.Place {
		case placeCurrent:
			given.current = t.Key
		case placeNext:
			given.next = t
		default:
			given.keep(t)
		}
	}
}
