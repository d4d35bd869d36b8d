// Package skipplus holds the arithmetic of the overlay: gateway ids and id
// ranges, the bits derived from an id, and SKIP+ neighbor selection.
package skipplus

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
func (id ID) String() string { return hex16(uint64(id)) }

func hex16(value uint64) string {
	var bytes [8]byte
	binary.BigEndian.PutUint64(bytes[:], value)
	return hex.EncodeToString(bytes[:])
}

// MarshalText implements encoding.TextMarshaler.
func (id ID) MarshalText() ([]byte, error) { return []byte(id.String()), nil }

// UnmarshalText accepts all that ParseID does.
func (id *ID) UnmarshalText(text []byte) (err error) {
	*id, err = ParseID(string(text))
	return err
}

// Distance returns how far apart two ids lie on the line.
func Distance(a, b ID) uint64 { return uint64(max(a, b) - min(a, b)) }

// Between reports whether x lies strictly between a and b, in either order.
func Between(a, x, b ID) bool { return min(a, b) < x && x < max(a, b) }

// Range is a stretch of the line. It includes both ends.
type Range struct{ From, To ID }

// WholeLine holds every id.
var WholeLine = Range{To: MaxID}

// Only returns the range of one id.
func Only(id ID) Range { return Range{From: id, To: id} }

// Contains reports whether id lies in the range.
func (r Range) Contains(id ID) bool { return r.From <= id && id <= r.To }

// Distance returns how far id lies outside the range: zero if it is inside.
func (r Range) Distance(id ID) uint64 { return Distance(id, min(max(id, r.From), r.To)) }

// Prefix returns the ids that share the first length bits of id.
func Prefix(id ID, length int) Range {
	free := MaxID >> length
	return Range{From: id &^ free, To: id | free}
}
