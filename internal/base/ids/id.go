// Package ids holds gateway ids and ranges of them, and reads them from text.
package ids

import (
	"encoding/binary"
	"encoding/hex"
	"math"
)

// ID names a gateway and gives its place on the line.
type ID uint64

// MaxID is the right end of the line.
const MaxID ID = math.MaxUint64

const idDigits = 16

// String returns the id as 16 lowercase hex digits.
func (id ID) String() string { return string(id.appendHex(make([]byte, 0, idDigits))) }

func (id ID) appendHex(text []byte) []byte {
	var bytes [8]byte
	binary.BigEndian.PutUint64(bytes[:], uint64(id))
	return hex.AppendEncode(text, bytes[:])
}

// MarshalText implements encoding.TextMarshaler.
func (id ID) MarshalText() ([]byte, error) { return id.appendHex(nil), nil }

// UnmarshalText accepts all that ParseID does.
func (id *ID) UnmarshalText(text []byte) (err error) {
	*id, err = ParseID(string(text))
	return err
}

// Distance returns how far apart two ids lie on the line.
func Distance(a, b ID) uint64 { return uint64(max(a, b) - min(a, b)) }

// Range is a stretch of the line. It includes both ends.
type Range struct{ From, To ID }

// Contains reports whether id lies in the range.
func (r Range) Contains(id ID) bool { return r.From <= id && id <= r.To }

// Distance returns how far id lies outside the range: zero if it is inside.
func (r Range) Distance(id ID) uint64 { return Distance(id, min(max(id, r.From), r.To)) }

// Prefix returns the ids that share the first length bits of id.
func Prefix(id ID, length int) Range {
	free := MaxID >> length
	return Range{From: id &^ free, To: id | free}
}
