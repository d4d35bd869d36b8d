package wire

import (
	"encoding/binary"
	"iter"
	"math"

	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// idNear moves an id as its difference from another, in as few bytes as that takes.
func (c *codec) idNear(id *skipplus.ID, base skipplus.ID) {
	if !c.reading {
		c.bytes = binary.AppendVarint(c.bytes, int64(*id-base))
		return
	}
	var padded [binary.MaxVarintLen64]byte
	copy(padded[:], c.bytes)
	difference, size := binary.Varint(padded[:])
	c.failed = c.failed || size <= 0
	*id, c.bytes = base+skipplus.ID(difference), c.bytes[min(max(size, 0), len(c.bytes)):]
}

func (c *codec) rangeNear(r *skipplus.Range, base skipplus.ID) {
	c.idNear(&r.From, base)
	c.idNear(&r.To, r.From)
	c.failed = c.failed || r.From > r.To
}

// ascending moves ids that are in order and not below the first argument, each as its step from the last.
func (c *codec) ascending(ids *[]skipplus.ID, from skipplus.ID) {
	for i := range count(c, ids) {
		id := &(*ids)[i]
		c.idNear(id, from)
		c.failed = c.failed || *id < from || i > 0 && *id == from
		from = *id
	}
}

// FittingIDs returns the first of some ascending ids within a range, as many as a list can hold
// in room bytes, and the part of the range of which they are all.
func FittingIDs(ids iter.Seq[skipplus.ID], within skipplus.Range, room int) (fitting []skipplus.ID, part skipplus.Range) {
	var step [binary.MaxVarintLen64]byte
	last := within.From
	for id := range ids {
		room -= binary.PutVarint(step[:], int64(id-last))
		if len(fitting) > 0 && (room < 0 || len(fitting) == math.MaxUint8) {
			return fitting, skipplus.Range{From: within.From, To: id - 1}
		}
		fitting, last = append(fitting, id), id
	}
	return fitting, within
}
