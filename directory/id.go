package directory

import (
	"fernmoor.example/fernmoor/internal/base/ids"
	"fernmoor.example/fernmoor/internal/base/invalid"
)

// ID names a gateway. It prints, and marshals, as 16 lowercase hex digits.
type ID = ids.ID

// Range is the ids from its field From to its field To, both included.
type Range = ids.Range

// ParseID reads a hex id. It may have a 0x prefix, either case and fewer than
// 16 digits or, with all 16, one of ':', '-', '_' and space between groups.
func ParseID(text string) (ID, error) {
	id, err := ids.ParseID(text)
	return id, invalid.Mark(err)
}

// ParsePrefix reads ID/BITS, written like a CIDR block.
func ParsePrefix(text string) (Range, error) {
	r, err := ids.ParsePrefix(text)
	return r, invalid.Mark(err)
}

// ParseRange reads the two ends of a range.
func ParseRange(from, to string) (Range, error) {
	r, err := ids.ParseRange(from, to)
	return r, invalid.Mark(err)
}

// Prefix returns the ids that share the first bits of id. Bits is from 0 to 64.
func Prefix(id ID, bits int) Range { return ids.Prefix(id, bits) }
