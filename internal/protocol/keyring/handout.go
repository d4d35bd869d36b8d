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

// sealRing returns the keys, sealed to a public key. It returns nil if that is none.
func (k *Keyring) sealRing(to []byte) []byte {
	r, now := &k.ring, k.Self.Now
	var plain []byte
	for place, t := range slices.Concat([]timed{{r.current, now}, r.next}, r.former[:min(len(r.former), 1)], k.furtherFileKeys()) {
		if t.sound() && t.Count <= k.set.count {
			seconds := uint8(min(max(t.at, now)-now, lingerFor) / time.Second)
			plain, _ = binary.Append(plain, binary.BigEndian, handed{t.Secret, t.Set, t.Count, t.Rank, min(uint8(place), placeFormer), seconds}) // Its size is fixed.
		}
	}
	public, err := kem.NewPublicKey(to)
	if err != nil {
		return nil
	}
	sealed, _ := hpke.Seal(public, kdf, aead, k.info(), plain) // With none, the asker tries again.
	return sealed
}

// openRing refuses a key that claims more revocations than are held here. It might fit later, when its giver turns out to be among them.
func (k *Keyring) openRing(sealed []byte) (ring, bool) {
	given := k.unsealRing(sealed)
	return given, given.current.sound() && !slices.ContainsFunc(given.all(), func(t timed) bool { return t.Count > k.set.count })
}

func (k *Keyring) unsealRing(sealed []byte) ring {
	plain, _ := hpke.Open(k.private, kdf, aead, k.info(), sealed) // What does not open has no keys.
	return parseRing(k.Self.Now, plain)
}

func parseRing(now base.Time, plain []byte) (given ring) {
	for {
		var h handed
		size, err := binary.Decode(plain, binary.BigEndian, &h)
		if err != nil || h.Secret == (wire.Key{}) {
			return given
		}
		t := timed{newKey(h.Secret, set{h.Set, h.Count}, min(max(h.Rank, shared), filed)), now + min(base.Time(h.Seconds)*time.Second, lingerFor)}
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
