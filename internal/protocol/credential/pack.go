package credential

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"crypto/x509"
	"encoding/asn1"
	"encoding/binary"
	"math/big"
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
	short := slices.Concat(tag[:], leaf.SerialNumber.Bytes(), key, leaf.Signature)
	if issuer := t.issuers[tag]; issuer != nil && len(chain) == 1 && len(short) == ShortBytes && bytes.Equal(issuer.signedPart(id, short), leaf.RawTBSCertificate) {
		return short
	}
	return packed
}

// issuer is the authorities of one name, and the signed part of what they issue, with blanks.
type issuer struct {
	authorities []*x509.Certificate
	form        []byte
	// These are where the blanks begin. That of the key comes last.
	serialAt, idAt int
}

func newIssuer(network string, name []byte) *issuer {
	subject, _ := asn1.Marshal(GatewayName(network, 0).ToRDNSequence()) // Without it, no signature fits.
	algorithm := element(der.SEQUENCE, element(der.OBJECT_IDENTIFIER, []byte{43, 101, 112}))
	const version3 = 2
	serial := bytes.Repeat([]byte{0xff}, keyAt-serialAt)
	form := element(der.SEQUENCE,
		element(der.Tag(0).Constructed().ContextSpecific(), element(der.INTEGER, []byte{version3})),
		element(der.INTEGER, serial),
		algorithm,
		name,
		element(der.SEQUENCE, element(der.UTCTime, []byte("700101000000Z")), element(der.GeneralizedTime, []byte("99991231235959Z"))),
		subject,
		element(der.SEQUENCE, algorithm, element(der.BIT_STRING, make([]byte, 1+ed25519.PublicKeySize))))
	return &issuer{form: form, serialAt: bytes.Index(form, serial), idAt: bytes.LastIndex(form, []byte(gatewayPrefix)) + len(gatewayPrefix)}
}

func (i *issuer) signedPart(id skipplus.ID, short []byte) []byte {
	signed := slices.Clone(i.form)
	copy(signed[i.serialAt:], short[serialAt:keyAt])
	copy(signed[i.idAt:], id.String())
	copy(signed[len(signed)-ed25519.PublicKeySize:], short[keyAt:signatureAt])
	return signed
}

// checkShort has nothing to parse: if the signature fits, the certificate is the form, which names this id and network, and has no extension.
func (t *Trust) checkShort(id skipplus.ID, short []byte) (Holder, error) {
	if issuer := t.issuers[[serialAt]byte(short)]; issuer != nil {
		c := x509.Certificate{RawTBSCertificate: issuer.signedPart(id, short), SignatureAlgorithm: x509.PureEd25519, Signature: short[signatureAt:]}
		signed := func(authority *x509.Certificate) bool { return c.CheckSignatureFrom(authority) == nil }
		if i := slices.IndexFunc(issuer.authorities, signed); i >= 0 {
			root := rootOf(secretOf(issuer.authorities[i]))
			serial := binary.BigEndian.Uint64(short[serialAt:])
			number := NumberOf(id, new(big.Int).SetUint64(serial))
			return Holder{id, number, PublicKey(short[keyAt:signatureAt]), t.issuerOf(&c), IssuedAt(serial), root}, nil
		}
	}
	return Holder{}, ErrUntrusted
}

func element(tag der.Tag, content ...[]byte) []byte {
	var b cryptobyte.Builder
	b.AddASN1(tag, func(b *cryptobyte.Builder) { b.AddBytes(slices.Concat(content...)) })
	return b.BytesOrPanic()
}
