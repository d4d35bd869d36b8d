package proof

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"errors"

	"golang.org/x/crypto/cryptobyte"

	"fernmoor.example/fernmoor/internal/protocol/credential"
)

// Checked is a copy of the certificates and addresses whose signatures a guard has checked, for its next run.
// It can be of any age: anybody may replay those proofs, and revocations and authorities are looked at each time that one is used.
type Checked struct {
	holders []cached[credential.Number, holder]
	places  []cached[spot, place]
}

// Len counts the addresses.
func (c Checked) Len() int { return len(c.places) }

// Checked returns that.
func (g *Guard) Checked() Checked {
	return Checked{g.Certificates.holders.All(), g.places.All()}
}

// Learned counts the addresses that have been proved in this run. It may wrap around.
func (g *Guard) Learned() uint32 { return g.learned }

// Recall adds what this run has yet to learn.
func (g *Guard) Recall(c Checked) {
	for _, h := range c.holders {
		if _, found := g.Certificates.holders.Get(h.key, wholeFleet); !found {
			g.Certificates.holders.Put(h.key, h.value, wholeFleet)
		}
	}
	for _, at := range c.places {
		if _, found := g.places.Get(at.key, wholeFleet); !found {
			g.places.Put(at.key, place{number: at.value.number}, wholeFleet)
		}
	}
	g.waiting.proved = true
}

// The stored form is signed by its gateway, so that the right to write a data folder gives no say in who is who:
//
//	header, signature with its length (1), count of certificates (4), certificates, addresses
//	certificate: number (8), id (8), issued (4), root (4), key with its length (1)
//	address:     id (8), IP address (16), port (2), number (8)
const (
	checkedHeader = "fernmoor checked 1\n"
	// MaxCheckedBytes is more than full caches take.
	MaxCheckedBytes = wholeFleet * 128
)

// ErrNotOwn says that stored bytes are not what a gateway with this key has written.
var ErrNotOwn = errors.New("it is damaged, or was written under another key")

func checkedStatement(own *credential.Credentials, body []byte) credential.Statement {
	sum := sha256.Sum256(body)
	return credential.Statement{Purpose: "checked", Network: own.Trust.Network(), Content: sum[:]}
}

// Encode returns the stored form. It needs no guard, and takes long.
func (c Checked) Encode(own *credential.Credentials) []byte {
	var body, head cryptobyte.Builder
	var sound []cached[credential.Number, holder]
	for _, h := range c.holders {
		if h.value.check == h.value.sum() && len(h.value.key) >= ed25519.PublicKeySize {
			sound = append(sound, h)
		}
	}
	body.AddUint32(uint32(len(sound)))
	for _, h := range sound {
		body.AddUint64(uint64(h.key))
		body.AddUint64(uint64(h.value.id))
		body.AddUint32(uint32(h.value.issued))
		body.AddUint32(uint32(h.value.root))
		body.AddUint8(uint8(len(h.value.key)))
		body.AddBytes([]byte(h.value.key))
	}
	for _, at := range c.places {
		body.AddUint64(uint64(at.key.id))
		body.AddBytes(at.key.ip[:])
		body.AddUint16(at.key.port)
		body.AddUint64(uint64(at.value.number))
	}
	signature := own.Sign(checkedStatement(own, body.BytesOrPanic()))
	head.AddBytes([]byte(checkedHeader))
	head.AddUint8(uint8(len(signature)))
	head.AddBytes(signature)
	head.AddBytes(body.BytesOrPanic())
	return head.BytesOrPanic()
}

// DecodeChecked undoes [Checked.Encode]. It gives all or nothing.
func DecodeChecked(own *credential.Credentials, stored []byte) (c Checked, err error) {
	stored, known := bytes.CutPrefix(stored, []byte(checkedHeader))
	rest, signature, count := cryptobyte.String(stored), cryptobyte.String(nil), uint32(0)
	sound := known && rest.ReadUint8LengthPrefixed(&signature) && checkedStatement(own, rest).SignedBy(own.Key, signature) && rest.ReadUint32(&count)
	for ; sound && count > 0; count-- {
		var h cached[credential.Number, holder]
		var key cryptobyte.String
		sound = rest.ReadUint64((*uint64)(&h.key)) && rest.ReadUint64((*uint64)(&h.value.id)) &&
			rest.ReadUint32((*uint32)(&h.value.issued)) && rest.ReadUint32((*uint32)(&h.value.root)) && rest.ReadUint8LengthPrefixed(&key)
		h.value.key = credential.PublicKey(key)
		h.value.check = h.value.sum()
		c.holders = append(c.holders, h)
	}
	for sound && !rest.Empty() {
		var at cached[spot, place]
		sound = rest.ReadUint64((*uint64)(&at.key.id)) && rest.CopyBytes(at.key.ip[:]) && rest.ReadUint16(&at.key.port) && rest.ReadUint64((*uint64)(&at.value.number))
		c.places = append(c.places, at)
	}
	if !sound {
		return Checked{}, ErrNotOwn
	}
	return c, nil
}
