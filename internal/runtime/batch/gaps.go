package batch

import (
	"math/bits"

	"fernmoor.example/fernmoor/internal/protocol/gateway"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

const (
	// maxStrangers is how many gateways that nobody asked about a range may list to save one request.
	maxStrangers = 1
	// benefitOfDoubt keeps one crowded gap from condemning all of its width.
	benefitOfDoubt = 32
)

// gapCosts learns which gaps between asked ids are worth listing. Ids do not
// show that, since the fleet is itself sparse in 64 bits. But fleets are laid
// out by prefix, so gaps that end at the same bit hold about as many gateways.
type gapCosts struct {
	joinNone bool
	// byWidth is indexed by the highest bit in which a gap's two ends differ.
	byWidth [65]struct{ gaps, strangers int }
}

func width(a, b skipplus.ID) int { return bits.Len64(uint64(a ^ b)) }

// join returns how many of the sorted ids to ask at once, and how many gateways that is expected to list.
func (c *gapCosts) join(ids []skipplus.ID, most int) (count, weight int) {
	for count, weight = 1, 1; count < len(ids) && !c.joinNone; count++ {
		seen := c.byWidth[width(ids[count-1], ids[count])]
		expected := maxStrangers
		if seen.gaps > 0 {
			expected = seen.strangers / seen.gaps
		}
		if seen.strangers > maxStrangers*seen.gaps+benefitOfDoubt || weight+expected+1 > most {
			break
		}
		weight += expected + 1
	}
	return count, weight
}

// learn counts the strangers in each gap that a complete page reaches. For the gap in which it ends, that is a lower bound.
func (c *gapCosts) learn(ids []skipplus.ID, page gateway.Answer) {
	for i := 1; i < len(ids) && (!page.More || ids[i-1] < page.Next); i++ {
		seen := &c.byWidth[width(ids[i-1], ids[i])]
		seen.gaps++
		seen.strangers += position(page.Members, ids[i]) - position(page.Members, ids[i-1]+1)
	}
}
