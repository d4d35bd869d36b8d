package audit

import (
	"fmt"
	"math/bits"
	"net/netip"
	"regexp"
	"slices"
	"strings"

	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// This file looks for gateways outside the column of ids.

const (
	// leastFeederBits are left for its gateways at the end of a feeder's own id.
	leastFeederBits = 16
	// A random number seldom shares bitsBeyondChance more with an audited id than their count explains, or has unusedDigits.
	bitsBeyondChance, unusedDigits = 16, "00000"
)

var (
	// idWord finds what may be an id among words, in groups too. It takes a prefix's length along, so that a prefix is none.
	idWord      = regexp.MustCompile(`(?i)\b([0-9a-f]{4}([:_ -][0-9a-f]{4}){3}|[0-9a-f]{2}([:_ -][0-9a-f]{2}){7}|(0x)?[0-9a-f]{8,16})\b(/\d\d?\b)?`)
	remarkName  = regexp.MustCompile(`note|remark|comment|descr|history`)
	groupMark   = regexp.MustCompile(`[:_ -]`)
	addressWord = regexp.MustCompile(`(?i)[0-9a-f]*(:[0-9a-f]*){2,}`)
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
			switch id, likely := v.gatewayIn(cell, i, audited); {
			case id == "":
			case !chosen && likely && (strings.HasPrefix(cell, id) || !remarkName.MatchString(columnKey(v.names[i]))):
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
// It is likely to be a gateway if it fills the cell, lies near the audited ones, or is built like an id, which a checksum or a SIM's number is not.
func (v *Inventory) gatewayIn(cell string, column int, audited []skipplus.ID) (found string, likely bool) {
	if len(cell) < idDigits-1 && !v.hasLostZeros(cell) || !strings.ContainsAny(cell, "0123456789") && contentOf(cell) != fullIDs || fraction.MatchString(cell) {
		return "", false
	}
	candidates := [][]int{{0, len(cell)}}
	if contentOf(cell) == words {
		cell = addressWord.ReplaceAllStringFunc(cell, withoutAddress)
		candidates = idWord.FindAllStringIndex(cell, -1)
	}
	for _, at := range candidates {
		word := cell[at[0]:at[1]]
		id, err := skipplus.ParseID(word)
		if _, known := slices.BinarySearch(audited, id); known || err != nil || len(word) < idDigits-1 && !v.hasLostZeros(word) {
			continue
		}
		near := sharesPrefix(id, bits.Len(uint(len(audited)))+bitsBeyondChance, audited)
		builtLikeID := !isDecimal(groupMark.ReplaceAllString(word, "")) && (at[0] == 0 || strings.Contains(id.String(), unusedDigits))
		switch {
		case bits.TrailingZeros64(uint64(id)) >= leastFeederBits && isAboutFeeders(v.names[column]):
		case near || builtLikeID || word == cell && len(word) >= idDigits:
			return word, true
		case found == "":
			found = word
		}
	}
	return found, false
}

// withoutAddress drops a word that is an IPv6 address and no id.
func withoutAddress(word string) string {
	if _, err := netip.ParseAddr(word); err == nil && idWord.FindString(word) != word {
		return ""
	}
	return word
}

func sharesPrefix(id skipplus.ID, length int, sorted []skipplus.ID) bool {
	prefix := skipplus.Prefix(id, length)
	i, _ := slices.BinarySearch(sorted, prefix.From)
	return i < len(sorted) && prefix.Contains(sorted[i])
}
