package audit

import (
	"fmt"
	"iter"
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
	idWord = regexp.MustCompile(`(?i)\b([0-9a-f]{4}([:_ -][0-9a-f]{4}){3}|[0-9a-f]{2}([:_ -][0-9a-f]{2}){7}|(0x)?[0-9a-f]{8,16})\b(/\d\d?\b)?`)
	// gluedID follows a word with no space, as in GW0102000000000007.
	gluedID     = regexp.MustCompile(`(?i)([g-wyz_])([0-9a-f]{16})\b`)
	remarkName  = regexp.MustCompile(`note|remark|comment|descr|history`)
	groupMark   = regexp.MustCompile(`[:_ -]`)
	addressWord = regexp.MustCompile(`(?i)[0-9a-f]*(:[0-9a-f]*){2,}`)
)

// checkOtherColumns looks for full ids that are not audited. The file is ambiguous if they are likely to be gateways, unless the column was chosen.
// Those that a remark or a title only mentions, and the unlikely ones, are kept for the directory to judge.
func (v *Inventory) checkOtherColumns(chosen bool) error {
	if chosen && v.idsOnly {
		return nil
	}
	noted := map[int]bool{}
	for row := range v.rows() {
		good := v.good.has(row.number)
		for m := range v.mentionsIn(row, good, v.good.ids) {
			name := cellAt(v.names, m.column)
			if good && !chosen && m.likely && m.column < len(v.names) && (strings.HasPrefix(row.cells[m.column], m.word) || !remarkName.MatchString(columnKey(name))) {
				return fmt.Errorf("the ids could be in column %.40q or in %.40q, which has %s in row %d: say which with %s",
					v.names[v.idColumn], name, m.word, row.number, v.columnFlag)
			}
			if good && !noted[m.column] {
				noted[m.column] = true
				v.note("Column %.40q is not audited, and has what may be another gateway in row %d.", name, row.number)
			}
			if !chosen && !v.idsOnly {
				v.mentions = append(v.mentions, m)
			}
		}
	}
	return nil
}

// mentionsIn yields those in the other cells of a good row, and all in a title or a total. A comment is meant to be passed over.
func (v *Inventory) mentionsIn(r row, good bool, audited []skipplus.ID) iter.Seq[mention] {
	return func(yield func(mention) bool) {
		_, bad := slices.BinarySearchFunc(v.BadRows, r.number, func(b BadRow, number int) int { return b.Row - number })
		if bad || !good && strings.HasPrefix(r.label(), "#") {
			return
		}
		for i, cell := range r.cells {
			if good && (i == v.idColumn || cell == cellAt(r.cells, v.feederColumn)) {
				continue
			}
			for _, m := range v.gatewaysIn(cell, i, audited) {
				if m.row = r.number; !yield(m) {
					return
				}
			}
		}
	}
}

// gatewaysIn returns the full ids in a cell, other than the audited ones, which are in order.
// One is likely to be a gateway if it fills the cell, lies near the audited ones, or is built like an id, which a checksum or a SIM's number is not.
func (v *Inventory) gatewaysIn(cell string, column int, audited []skipplus.ID) (found []mention) {
	if len(cell) < idDigits-1 && !v.hasLostZeros(cell) || !strings.ContainsAny(cell, "0123456789") && contentOf(cell) != fullIDs || fraction.MatchString(cell) {
		return nil
	}
	candidates := [][]int{{0, len(cell)}}
	if contentOf(cell) == words {
		cell = gluedID.ReplaceAllString(addressWord.ReplaceAllStringFunc(cell, withoutAddress), "$1 $2")
		candidates = idWord.FindAllStringIndex(cell, -1)
	}
	for _, at := range candidates {
		word := cell[at[0]:at[1]]
		id, err := skipplus.ParseID(word)
		if _, known := slices.BinarySearch(audited, id); known || err != nil || len(word) < idDigits-1 && !v.hasLostZeros(word) {
			continue
		}
		if bits.TrailingZeros64(uint64(id)) >= leastFeederBits && (isAboutFeeders(cellAt(v.names, column)) || isAboutFeeders(cell)) {
			continue
		}
		hex := !isDecimal(groupMark.ReplaceAllString(word, ""))
		builtLikeID := hex && (at[0] == 0 || hasUnusedDigits(id))
		likely := sharesPrefix(id, nearBits(audited), audited) || builtLikeID || word == cell && len(word) >= idDigits
		found = append(found, mention{column: column, id: id, word: word, hex: hex, likely: likely})
	}
	return found
}

func nearBits(audited []skipplus.ID) int { return bits.Len(uint(len(audited))) + bitsBeyondChance }

func hasUnusedDigits(id skipplus.ID) bool { return strings.Contains(id.String(), unusedDigits) }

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
