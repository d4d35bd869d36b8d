package ledger

import (
	"math/bits"

	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// MaxFeeders fit in one picture.
const MaxFeeders = 8192

// usualFeederBits is the length of a feeder's prefix, unless the ids show another.
const usualFeederBits = 16

// shape is what some ids show of how they were given out.
type shape struct {
	ids int
	// used has the bits that any of them sets.
	used skipplus.ID
	// groups counts their distinct prefixes of each length.
	groups [65]int
}

func shapeOf(members []*member) shape {
	return shapeOfIDs(len(members), func(i int) skipplus.ID { return members[i].ID })
}

// FeederBits guesses the length of a feeder's prefix from some ids, which must be in order.
func FeederBits(ids []skipplus.ID) int {
	s := shapeOfIDs(len(ids), func(i int) skipplus.ID { return ids[i] })
	return s.complete(Layout{}).Feeder
}

func shapeOfIDs(count int, id func(int) skipplus.ID) (s shape) {
	s.ids = count
	for i := range count {
		s.used |= id(i)
		if i == 0 {
			s.groups[0]++
		} else {
			s.groups[1+bits.LeadingZeros64(uint64(id(i)^id(i-1)))]++
		}
	}
	for length := 1; length < len(s.groups); length++ {
		s.groups[length] += s.groups[length-1]
	}
	return s
}

// uses reports whether any id has something in the last byte of a prefix.
func (s *shape) uses(length int) bool { return length > 0 && uint8(s.used>>(64-length)) != 0 }

// complete guesses the lengths that are zero. Fields of an id are whole bytes, and numbered from
// low values, so a feeder's ends at a byte that is used. After it come zeros, or single gateways.
func (s *shape) complete(l Layout) Layout {
	const longest = 40
	if l.Feeder == 0 {
		l.Feeder = usualFeederBits
		for length := 8; length <= longest && s.groups[length] <= MaxFeeders; length += 8 {
			if s.uses(length) && (!s.uses(length+8) || s.ids >= 2*s.groups[length]) {
				l.Feeder = length
			}
		}
		l.Feeder = max(l.Feeder, l.District)
	}
	if l.District == 0 {
		l.District = min(8*((l.Feeder+15)/16), l.Feeder)
	}
	return l
}
