// Package skipplus holds the arithmetic of the overlay: gateway ids and id
// ranges, the bits derived from an id, and SKIP+ neighbor selection.
package skipplus

import (
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"math"
	"strconv"
	"strings"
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

// ParseID reads a hex id. It may have a 0x prefix, either case and fewer than
// 16 digits or, with all 16, one of ':', '-' and '_' between groups.
func ParseID(text string) (ID, error) {
	const separators = ":-_"
	body := strings.TrimPrefix(strings.ToLower(strings.TrimSpace(text)), "0x")
	if body == "" {
		return 0, fmt.Errorf("id %.40q has no digits: want up to 16 hex digits", text)
	}
	var id ID
	digits, grouped, afterDigit := 0, false, false
	for i, r := range body {
		switch value := strings.IndexRune("0123456789abcdef", r); {
		case value >= 0:
			id, digits, afterDigit = id<<4|ID(value), digits+1, true
		case !strings.ContainsRune(separators, r):
			return 0, fmt.Errorf("id %.40q holds %q, which is not a hex digit", text, r)
		case !afterDigit || i == len(body)-1:
			return 0, fmt.Errorf("id %.40q has a %q that is not between two groups of digits", text, r)
		default:
			grouped, afterDigit = true, false
		}
	}
	if digits > idDigits {
		return 0, fmt.Errorf("id %.40q has %d hex digits: the most is 16", text, digits)
	}
	if grouped && digits != idDigits {
		return 0, fmt.Errorf("id %.40q has separators, so it needs all 16 hex digits, not %d", text, digits)
	}
	return id, nil
}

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

// ParsePrefix reads ID/BITS, written like a CIDR block.
func ParsePrefix(text string) (Range, error) {
	idText, lengthText, ok := strings.Cut(strings.TrimSpace(text), "/")
	if !ok {
		return Range{}, fmt.Errorf("prefix %.40q has no length: want ID/BITS, such as 0102000000000000/16", text)
	}
	id, err := ParseID(idText)
	if err != nil {
		return Range{}, err
	}
	length, err := strconv.ParseUint(lengthText, 10, 8)
	if err != nil || length > 64 {
		return Range{}, fmt.Errorf("prefix %.40q: the length must be a number from 0 to 64", text)
	}
	r := Prefix(id, int(length))
	if r.From != id {
		return Range{}, fmt.Errorf("prefix %.40q has bits set past the first %d: did you mean %s/%d?",
			text, length, intendedPrefix(idText, id, int(length)), length)
	}
	return r, nil
}

// intendedPrefix guesses what a prefix with stray bits stood for. People write
// 0102/16 for 0102000000000000/16, although short ids gain zeros on the left.
func intendedPrefix(idText string, id ID, length int) ID {
	digits := len(strings.TrimPrefix(strings.ToLower(strings.TrimSpace(idText)), "0x"))
	if Prefix(id, length).From == 0 && digits < idDigits {
		id <<= 4 * (idDigits - digits)
	}
	return Prefix(id, length).From
}

// ParseRange reads the two ends of a range.
func ParseRange(from, to string) (r Range, err error) {
	if r.From, err = ParseID(from); err != nil {
		return Range{}, err
	}
	if r.To, err = ParseID(to); err != nil {
		return Range{}, err
	}
	if r.From > r.To {
		return Range{}, fmt.Errorf("range starts at %s, after its end %s: swap them", r.From, r.To)
	}
	return r, nil
}
