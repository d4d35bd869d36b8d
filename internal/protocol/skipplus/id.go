// Package skipplus holds the arithmetic of the overlay: the line of ids,
// the bits derived from an id, and SKIP+ neighbor selection.
package skipplus

import "fernmoor.example/fernmoor/internal/base/ids"

type (
	// ID names a gateway and gives its place on the line.
	ID = ids.ID
	// Range is a stretch of the line. It includes both ends.
	Range = ids.Range
)

// MaxID is the right end of the line.
const MaxID = ids.MaxID

// Distance returns how far apart two ids lie on the line.
func Distance(a, b ID) uint64 { return ids.Distance(a, b) }

// Prefix returns the ids that share the first length bits of id.
func Prefix(id ID, length int) Range { return ids.Prefix(id, length) }

// Between reports whether x lies strictly between a and b, in either order.
func Between(a, x, b ID) bool { return min(a, b) < x && x < max(a, b) }

// WholeLine holds every id.
var WholeLine = Range{To: MaxID}

// Only returns the range of one id.
func Only(id ID) Range { return Range{From: id, To: id} }

// ParseID reads a hex id.
func ParseID(text string) (ID, error) { return ids.ParseID(text) }
