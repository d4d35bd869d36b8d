package audit

import (
	"cmp"
	"maps"
	"math/bits"
	"slices"

	"fernmoor.example/fernmoor"
)

// longestFeederBits keeps a feeder of few rows from being taken for a narrower prefix than any feeder has.
const longestFeederBits = 32

// scopes returns what the inventory may be meant to cover, the widest first: the
// prefix that all its ids share, or else the prefix of each of its feeders.
func (v *Inventory) scopes() [][]fernmoor.Range {
	spans := map[string]fernmoor.Range{}
	whole := fernmoor.Range{From: v.Entries[0].ID, To: v.Entries[0].ID}
	for _, entry := range v.Entries {
		span, known := spans[entry.Feeder]
		if !known {
			span = fernmoor.Range{From: entry.ID, To: entry.ID}
		}
		spans[entry.Feeder], whole = widen(span, entry.ID), widen(whole, entry.ID)
	}
	var feeders []fernmoor.Range
	for span := range maps.Values(spans) {
		feeders = append(feeders, prefixAround(span, max(v.feederBits, longestFeederBits)))
	}
	slices.SortFunc(feeders, func(a, b fernmoor.Range) int { return cmp.Or(cmp.Compare(a.From, b.From), cmp.Compare(b.To, a.To)) })
	outermost := feeders[:1]
	for _, feeder := range feeders {
		if feeder.From > outermost[len(outermost)-1].To {
			outermost = append(outermost, feeder)
		}
	}
	return slices.CompactFunc([][]fernmoor.Range{{prefixAround(whole, v.feederBits)}, outermost}, slices.Equal)
}

func widen(r fernmoor.Range, id fernmoor.ID) fernmoor.Range {
	return fernmoor.Range{From: min(r.From, id), To: max(r.To, id)}
}

// prefixAround returns the longest prefix of whole hex digits that holds a span, up to a length.
func prefixAround(span fernmoor.Range, longest int) fernmoor.Range {
	return fernmoor.Prefix(span.From, min(bits.LeadingZeros64(uint64(span.From^span.To))/4*4, longest))
}

// tile cuts a scope into stretches that each hold at most so many of the sorted ids.
func tile(scope fernmoor.Range, ids []fernmoor.ID, each int) (stretches []fernmoor.Range) {
	inside := within(ids, scope)
	for i := each; i < len(inside); i += each {
		stretches = append(stretches, fernmoor.Range{From: scope.From, To: inside[i] - 1})
		scope.From = inside[i]
	}
	return append(stretches, scope)
}

func within(sorted []fernmoor.ID, r fernmoor.Range) []fernmoor.ID {
	from, _ := slices.BinarySearch(sorted, r.From)
	to, included := slices.BinarySearch(sorted, r.To)
	if included {
		to++
	}
	return sorted[from:to]
}
