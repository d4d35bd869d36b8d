package credential

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/sha256"
	"errors"
	"slices"
)

// MaxSignatureBytes is the most that either kind of key makes.
const MaxSignatureBytes = 72

var errKeyType = errors.New("its key is neither Ed25519 nor ECDSA on P-256")

// PublicKey is the bytes of an Ed25519 key, or of an uncompressed point on P-256.
type PublicKey string

// PublicKeyOf refuses any other kind.
func PublicKeyOf(key crypto.PublicKey) (PublicKey, error) {
	switch key := key.(type) {
	case ed25519.PublicKey:
		return PublicKey(key), nil
	case *ecdsa.PublicKey:
		if point, err := key.Bytes(); err == nil && key.Curve == elliptic.P256() {
			return PublicKey(point), nil
		}
	}
	return "", errKeyType
}

// Statement is what is signed. Its purpose and network keep a signature from being used for anything else.
type Statement struct {
	Purpose, Network string
	Content          []byte
}

func (s Statement) bytes() []byte {
	return slices.Concat([]byte("fernmoor "+s.Purpose+"\x00"+s.Network+"\x00"), s.Content)
}

// Sign draws no random number. The key must be of a kind that [PublicKeyOf] takes.
func (s Statement) Sign(key crypto.Signer) []byte {
	message, hash := s.bytes(), crypto.Hash(0)
	if _, whole := key.(ed25519.PrivateKey); !whole {
		digest := sha256.Sum256(message)
		message, hash = digest[:], crypto.SHA256
	}
	signature, err := key.Sign(nil, message, hash)
	if err != nil {
		panic(err) // only for another kind of key
	}
	return signature
}

// SignedBy checks a signature.
func (s Statement) SignedBy(key PublicKey, signature []byte) bool {
	if len(key) == ed25519.PublicKeySize {
		return ed25519.Verify([]byte(key), s.bytes(), signature)
	}
	point, err := ecdsa.ParseUncompressedPublicKey(elliptic.P256(), []byte(key))
	digest := sha256.Sum256(s.bytes())
	return err == nil && ecdsa.VerifyASN1(point, digest[:], signature)
}
