package credential

import (
	"crypto"
	"encoding/binary"
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// A revocation is an entry of a register. Its key is a certificate's number, and its note a signature.
// Every version revokes. A higher one only replaces the signature, as when the authority has a new key.

func (t *Trust) revocation(e wire.Entry) Statement {
	return Statement{"revocation", t.network, binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, uint64(e.Key)), e.Version)}
}

// Revoke signs a revocation. Versions count from 1.
func (t *Trust) Revoke(number Number, version uint64, key crypto.Signer) wire.Entry {
	e := wire.Entry{Key: skipplus.ID(number), Version: version}
	e.Note = wire.Note(t.revocation(e).Sign(key))
	return e
}

// Admits reports whether a revocation is signed by one who may.
func (t *Trust) Admits(e wire.Entry) bool {
	return e.Version > 0 && slices.ContainsFunc(t.revokers, func(key PublicKey) bool { return t.revocation(e).SignedBy(key, []byte(e.Note)) })
}
