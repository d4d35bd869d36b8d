package keyring

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"

	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// A key's rank only rises. It keeps a newcomer's key from replacing a fleet's.
const (
	// lone: nobody else has it.
	lone uint8 = iota
	// shared: it has been handed on.
	shared
	// established: acknowledged gateways have talked under it.
	established
	// filed: it is from a key file, so gateways with no certificate may have it.
	filed
)

// Key is a group key. Its zero value is none.
type Key struct {
	wire.KeyName
	Secret wire.Key
}

func newKey(secret wire.Key, after set, rank uint8) Key {
	k := Key{wire.KeyName{Set: after.digest, Count: after.count, Rank: rank}, secret}
	k.ID = k.digest()
	return k
}

// digest covers all but how far the key has spread.
func (k Key) digest() uint64 {
	text := append([]byte("fernmoor group key\x00"), k.Secret[:]...)
	text = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(text, k.Set), k.Count)
	sum := sha256.Sum256(append(text, max(k.Rank, established)))
	return binary.BigEndian.Uint64(sum[:]) | 1
}

// sound tells a key from none, and from junk.
func (k Key) sound() bool { return k.ID != 0 && k.ID == k.digest() }

// noOlderThan reports whether a key was made after the same revocations as another, or after more.
func (k Key) noOlderThan(other Key) bool { return k.Set == other.Set || k.Count > other.Count }

// better orders two keys that were made after the same revocations, alike on every gateway.
func better(a, b wire.KeyName) bool {
	return a.ID != b.ID && cmp.Or(cmp.Compare(a.Rank, b.Rank), cmp.Compare(b.ID, a.ID)) > 0
}
