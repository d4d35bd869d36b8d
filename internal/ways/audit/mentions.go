package audit

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/bits"
	"slices"

	"fernmoor.example/fernmoor"
)

// mostUnlikely bounds the lookups for one column.
const mostUnlikely = 1000

// mention is what may be a gateway's id, outside the column of ids.
type mention struct {
	row, column int
	id          fernmoor.ID
	word        string
	// hex says that it has more than decimal digits.
	hex, likely bool
}

// boundsRange reports whether it ends as the first or last id of a feeder or district does.
func (m mention) boundsRange() bool {
	return max(bits.TrailingZeros64(uint64(m.id)), bits.TrailingZeros64(^uint64(m.id))) >= leastFeederBits
}

// judgeMentions returns a bad row for each that names what may be a dead gateway, so that no audit passes over one.
// A mention that looks like a gateway must be found. Any other must only not be one that the fleet knows to be silent.
func judgeMentions(ctx context.Context, directory Directory, mentions []mention, audited []fernmoor.ID) (bad []BadRow) {
	scattered := len(mentions) > 0 && looksRandom(audited)
	inColumn := map[int]int{}
	for i, m := range mentions {
		if i == 0 || m.row != mentions[i-1].row || m.column != mentions[i-1].column {
			inColumn[m.column]++
		}
	}
	suspect := func(m mention) bool {
		// Where most rows have one, they are serial numbers or checksums.
		rare := inColumn[m.column] <= min(mostUnlikely, max(len(audited)/2, 1))
		return !m.boundsRange() && (m.likely || m.hex && scattered && rare)
	}
	var suspects, others []fernmoor.ID
	for _, m := range mentions {
		if suspect(m) {
			suspects = append(suspects, m.id)
		} else if inColumn[m.column] <= mostUnlikely {
			others = append(others, m.id)
		}
	}
	running, silent := askAbout(ctx, directory, suspects, others)
	for _, m := range mentions {
		if !running[m.id] && (suspect(m) || silent[m.id]) && (len(bad) == 0 || bad[len(bad)-1].Row != m.row) {
			bad = append(bad, BadRow{m.row, fmt.Sprintf("the row also has %s, which may be a gateway and was not found: "+
				"give it a row of its own, or name the only column to audit with --column", m.word)})
		}
	}
	return bad
}

func askAbout(ctx context.Context, directory Directory, lists ...[]fernmoor.ID) (running, silent map[fernmoor.ID]bool) {
	running, silent = map[fernmoor.ID]bool{}, map[fernmoor.ID]bool{}
	for _, ids := range lists {
		for part := range slices.Chunk(ids, fernmoor.MaxBatch) {
			// After an error, as for ids beyond a token's prefix, the rest are neither.
			for result, err := range directory.Lookups(ctx, fernmoor.Batch{IDs: part}) {
				if err == nil {
					running[result.ID] = result.Err == nil || errors.Is(result.Err, fernmoor.ErrConflict)
					silent[result.ID] = result.SilentMs > 0 || len(about(result.ID, result.Silent)) > 0
				}
			}
		}
	}
	return running, silent
}

// looksRandom reports whether most of a fleet's own ids could not be told from checksums.
func looksRandom(sorted []fernmoor.ID) bool {
	plain, length := 0, nearBits(sorted)
	for i, id := range sorted {
		if hasUnusedDigits(id) || sharesPrefix(id, length, sorted[:i]) || sharesPrefix(id, length, sorted[i+1:]) {
			plain++
		}
	}
	return 2*plain <= len(sorted)
}

func mergeBadRows(a, b []BadRow) []BadRow {
	return slices.SortedFunc(slices.Values(slices.Concat(a, b)), func(a, b BadRow) int { return cmp.Compare(a.Row, b.Row) })
}
