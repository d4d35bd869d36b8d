package audit

import (
	"fmt"
	"math/bits"
	"regexp"
	"slices"
	"strings"

	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// This file looks for gateways outside the column of ids.

// leastFeederBits are left for its gateways at the end of a feeder's own id.
const leastFeederBits = 16

var (
	// idWord finds what may be an id among words, in groups too. It takes a prefix's length along, so that a prefix is none.
	idWord     = regexp.MustCompile(`(?i)\b([0-9a-f]{4}([:_ -][0-9a-f]{4}){3}|[0-9a-f]{2}([:_ -][0-9a-f]{2}){7}|(0x)?[0-9a-f]{8,16})\b(/\d\d?\b)?`)
	remarkName = regexp.MustCompile(`note|remark|comment|descr|history`)
)

// checkOtherColumns looks for full ids that are not audited. The file is then ambiguous, unless the column was chosen or a remark only mentions them.
func (v *Inventory) checkOtherColumns(chosen bool) error {
	audited := make([]skipplus.ID, len(v.Entries))
	for i, entry := range v.Entries {
		audited[i] = entry.ID
	}
	slices.Sort(audited)
	noted := make([]bool, len(v.names))
	for row := range v.rows() {
		if _, good := slices.BinarySearchFunc(v.Entries, row.number, func(e Entry, number int) int { return e.Row - number }); !good {
			continue
		}
		for i, cell := range row.cells[:min(len(row.cells), len(v.names))] {
			if i == v.idColumn || cell == cellAt(row.cells, v.feederColumn) || chosen && noted[i] {
				continue
			}
			switch id := v.gatewayIn(cell, i, audited); {
			case id == "":
			case !chosen && (strings.HasPrefix(cell, id) || !remarkName.MatchString(columnKey(v.names[i]))):
				return fmt.Errorf("the ids could be in column %.40q or in %.40q, which has %s in row %d: say which with --column",
					v.names[v.idColumn], v.names[i], id, row.number)
			case !noted[i]:
				noted[i] = true
				v.note("Column %.40q is not audited, and has what may be another gateway in row %d.", v.names[i], row.number)
			}
		}
	}
	return nil
}

// gatewayIn returns a full id in a cell, other than the audited ones, which are in order.
func (v *Inventory) gatewayIn(cell string, column int, audited []skipplus.ID) string {
	if len(cell) < idDigits-1 && !v.hasLostZeros(cell) || !strings.ContainsAny(cell, "0123456789") && contentOf(cell) != fullIDs {
		return ""
	}
	candidates := []string{cell}
	if contentOf(cell) == words {
		candidates = idWord.FindAllString(cell, -1)
	}
	for _, word := range candidates {
		id, err := skipplus.ParseID(word)
		if _, found := slices.BinarySearch(audited, id); found || err != nil || len(word) < idDigits-1 && !v.hasLostZeros(word) {
			continue
		}
		// Decimal digits are more often a modem's number, unless they are all of a cell and 16, or lie in an audited district.
		plausible := !isDecimal(word) || word == cell && len(word) >= idDigits || sharesADistrict(id, audited)
		if isFeeder := bits.TrailingZeros64(uint64(id)) >= leastFeederBits && isAboutFeeders(v.names[column]); plausible && !isFeeder {
			return word
		}
	}
	return ""
}

func sharesADistrict(id skipplus.ID, sorted []skipplus.ID) bool {
	const districtBits = 8
	district := skipplus.Prefix(id, districtBits)
	i, _ := slices.BinarySearch(sorted, district.From)
	return i < len(sorted) && district.Contains(sorted[i])
}
