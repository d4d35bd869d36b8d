package credential

import (
	"crypto/sha256"
	"encoding/binary"

	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// A certificate, and a proof that needs no challenge, are the same bytes for all who check them.
// So gateways of one process that trust the same need check each only once. Only a check that has passed is kept.

// Share comes before any other use. The memo may forget, and must be shared only with a Trust of the same network and certificates.
func (t *Trust) Share(memo Memo) { t.passed = memo }

// Check takes a chain as it travels, and returns its holder if it is trusted for this id. It knows of no revocation.
func (t *Trust) Check(id skipplus.ID, packed []byte) (Holder, error) {
	if t.passed == nil {
		return t.check(id, packed)
	}
	name := digestOf(binary.BigEndian.AppendUint64(nil, uint64(id)), packed)
	if holder, found := t.passed.Load(name); found {
		return holder.(Holder), nil
	}
	holder, err := t.check(id, packed)
	if err == nil {
		t.passed.Store(name, holder)
	}
	return holder, err
}

// SignedBy is [Statement.SignedBy] for a signature that many are shown.
func (t *Trust) SignedBy(s Statement, key PublicKey, signature []byte) bool {
	if t.passed == nil {
		return s.SignedBy(key, signature)
	}
	name := digestOf(s.bytes(), []byte(key), signature)
	if _, found := t.passed.Load(name); found {
		return true
	}
	fits := s.SignedBy(key, signature)
	if fits {
		t.passed.Store(name, nil)
	}
	return fits
}

// digestOf differs for any other list of parts.
func digestOf(parts ...[]byte) [sha256.Size]byte {
	all := make([]byte, 0, 256)
	for _, part := range parts {
		all = append(binary.BigEndian.AppendUint32(all, uint32(len(part))), part...)
	}
	return sha256.Sum256(all)
}
