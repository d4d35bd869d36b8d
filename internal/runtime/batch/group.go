package batch

import (
	"fernmoor.example/fernmoor/internal/protocol/roster"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

const (
	// maxStrangers is how many gateways that nobody asked about a range may list to save one request.
	maxStrangers = 1
	// minGroup is the fewest ids that are worth a range, which takes more round trips than a lookup.
	minGroup = 8
)

// group returns how many of the sorted ids to ask at once, and how many gateways that is expected to list.
// Ids alone do not show what lies between them, since the fleet is itself sparse in 64 bits, but the roster does.
func group(ids []skipplus.ID, known roster.Set, most int) (count, weight int) {
	for from := ids[0]; count < len(ids); count++ {
		listed, strangers := 0, 0
		for member := range known.Within(skipplus.Range{From: from, To: ids[count]}) {
			if listed++; member != ids[count] {
				strangers++
			}
			if strangers > maxStrangers {
				break
			}
		}
		if strangers > maxStrangers || weight+listed > most {
			break
		}
		from, weight = ids[count]+1, weight+listed
	}
	if count < minGroup {
		return 1, 1
	}
	return count, max(weight, 1)
}
