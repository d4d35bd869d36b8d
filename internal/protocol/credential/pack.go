package credential

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"crypto/x509"
	"encoding/asn1"
	"slices"

	"golang.org/x/crypto/cryptobyte"
	der "golang.org/x/crypto/cryptobyte/asn1"

	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// A chain travels as its certificates in DER, the gateway's first. Most of one that [Issue] made is the same for all, so only this travels:
//
//	issuer's tag(4) serial(8) key(32) signature(64)
const (
	serialAt    = 4
	keyAt       = serialAt + 8
	signatureAt = keyAt + ed25519.PublicKeySize
	// ShortBytes is less than any certificate takes in DER.
	ShortBytes = signatureAt + ed25519.SignatureSize
	// MaxChainBytes has room for three certificates with RSA signatures of 4,096 bits.
	MaxChainBytes = 6400
)

func tagOf(issuer []byte) [serialAt]byte {
	sum := sha256.Sum256(issuer)
	return [serialAt]byte(sum[:])
}

func (t *Trust) pack(id skipplus.ID, chain []*x509.Certificate) (packed []byte) {
	for _, c := range chain {
		packed = append(packed, c.Raw...)
	}
	leaf, tag := chain[0], tagOf(chain[0].RawIssuer)
	key, _ := leaf.PublicKey.(ed25519.PublicKey)
	if short := slices.Concat(tag[:], leaf.SerialNumber.Bytes(), key, leaf.Signature); bytes.Equal(t.unpack(id, short), packed) {
		return short
	}
	return packed
}

// unpack returns a chain in DER.
func (t *Trust) unpack(id skipplus.ID, packed []byte) []byte {
	if len(packed) != ShortBytes {
		return packed
	}
	subject, _ := asn1.Marshal(GatewayName(t.network, id).ToRDNSequence()) // Without it, the certificate does not parse.
	algorithm := element(der.SEQUENCE, element(der.OBJECT_IDENTIFIER, []byte{43, 101, 112}))
	bits := func(content []byte) []byte { return element(der.BIT_STRING, []byte{0}, content) }
	const version3 = 2
	signed := element(der.SEQUENCE,
		element(der.Tag(0).Constructed().ContextSpecific(), element(der.INTEGER, []byte{version3})),
		element(der.INTEGER, packed[serialAt:keyAt]),
		algorithm,
		t.issuers[[serialAt]byte(packed)],
		element(der.SEQUENCE, element(der.UTCTime, []byte("700101000000Z")), element(der.GeneralizedTime, []byte("99991231235959Z"))),
		subject,
		element(der.SEQUENCE, algorithm, bits(packed[keyAt:signatureAt])))
	return element(der.SEQUENCE, signed, algorithm, bits(packed[signatureAt:]))
}

func element(tag der.Tag, content ...[]byte) []byte {
	var b cryptobyte.Builder
	b.AddASN1(tag, func(b *cryptobyte.Builder) { b.AddBytes(slices.Concat(content...)) })
	return b.BytesOrPanic()
}
