package audit

import (
	"errors"
	"fmt"
	"iter"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// A row is left out only if it holds no id. This file tells which those are, and which rows may hide a second id.

var (
	// What staff and spreadsheets call a row of sums: the word alone in any cell, or among others in the first.
	totalWord   = regexp.MustCompile(`(?i)^(((grand|sub)[ -]?)?(totals?|sum|count)|result):?$`)
	totalPhrase = regexp.MustCompile(`(?i)^((grand|sub)[ -]?)?totals?\b|\s((sub)?total|sum|count|result):?$`)
	// A database's client draws rules, and ends with the number of rows and some words in its own language.
	rule     = regexp.MustCompile(`^[-=+|: ]*[-=]{3}[-=+|: ]*$`)
	rowCount = regexp.MustCompile(`^\(?(\d+) \pL`)
	// fullID finds one among other text, in groups or as a rounded number too. A prefix is none.
	fullID    = regexp.MustCompile(`(?i)([0-9a-f]{15}|[0-9a-f]{4}([:_ -][0-9a-f]{4}){3}|[0-9a-f]{2}([:_ -][0-9a-f]{2}){7}|\de\+\d\d)[0-9a-f]*($|[^/0-9a-f])`)
	notHex    = regexp.MustCompile(`(?i)[^0-9a-f]`)
	firstWord = regexp.MustCompile(`^\w+`)
	// longWord may be a full id with a typing error, or with a remark behind it.
	longWord = regexp.MustCompile(`(?i)^(?:0x)?([0-9a-z-]{15,22})($|[^0-9a-z:/-])`)
)

// holdsFullID reports whether a cell is one, or would be under another separator. One among the words of a title is not.
func (r row) holdsFullID() bool {
	for _, cell := range r.cells {
		for field := range fieldsOf(cell) {
			if contentOf(field) == fullIDs {
				return true
			}
		}
	}
	return false
}

// fieldsOf splits text at every separator, and drops its quotes.
func fieldsOf(text string) iter.Seq[string] {
	return func(yield func(string) bool) {
		for rest := text; ; {
			end := strings.IndexFunc(rest, func(r rune) bool { return slices.Contains(separators, r) })
			if end < 0 {
				end = len(rest)
			}
			if !yield(strings.Trim(rest[:end], "\"'= \n")) || end == len(rest) {
				return
			}
			rest = rest[end+1:]
		}
	}
}

// looksLikeID reports whether a cell could be one of the file's ids. Beside full ones, a small number is a count or a year.
func (v *Inventory) looksLikeID(cell string) bool {
	return contentOf(cell) >= shortIDs || isLongNumber(cell) || contentOf(cell) == smallNumbers && v.holds[v.idColumn] != fullIDs
}

// isLongNumber reports whether a cell is too large for a count, as an id is that has lost its leading zeros.
func isLongNumber(cell string) bool { return isDecimal(cell) && len(cell) > len(strconv.Itoa(MaxRows)) }

// hasLostZeros reports whether a long number has as many digits as some full id of the file has after its leading zeros.
func (v *Inventory) hasLostZeros(cell string) bool {
	return isLongNumber(cell) && len(cell) < len(v.idLengths) && v.idLengths[len(cell)]
}

func (v *Inventory) measureIDs() {
	for row := range v.rows() {
		if cell := cellAt(row.cells, v.idColumn); contentOf(cell) == fullIDs {
			if id, err := skipplus.ParseID(cell); err == nil {
				v.idLengths[len(strconv.FormatUint(uint64(id), 16))] = true
			}
		}
		if row.number > sampleRows {
			return
		}
	}
}

// isRemark reports whether a row below the header is a comment. A gateway's name may begin like one, if its id follows.
func (v *Inventory) isRemark(r row) bool {
	if !strings.HasPrefix(r.cells[0], "# ") || len(r.broken) > 0 {
		return false
	}
	cell := cellAt(r.cells, v.idColumn)
	return v.idColumn == 0 || cell == "" || contentOf(cell) == words && !v.namesGateway(r)
}

// isTitle reports whether a row is the header or a comment, or stands above the header and is no gateway's.
// Sorting a file, or joining two, puts gateways there. If it has, a row of several cells is one of theirs too, whatever is wrong with its id.
func (v *Inventory) isTitle(r row) bool {
	if r.number >= v.headerRow || v.namesGateway(r) {
		return r.number == v.headerRow || v.isRemark(r)
	}
	onTop := r.number < v.firstAboveHeader && r.cells[0] != "" && filled(r.cells) == 1
	return v.firstAboveHeader == 0 || onTop || len(r.cells) == 1 && len(v.names) > 1
}

// namesGateway is for a row above the header. Beside full ids, a short word such as Dec or F12 is part of a title.
func (v *Inventory) namesGateway(r row) bool {
	cell := cellAt(r.cells, v.idColumn)
	short := contentOf(cell) != words && (v.holds[v.idColumn] != fullIDs || strings.HasPrefix(cell, "0x"))
	return short || v.hasLostZeros(cell) || v.isSpoiledID(cell) || isErrorValue(cell) || r.holdsFullID()
}

// isSpoiledID reports whether a cell is what a typist or a number format has left of an id.
func (v *Inventory) isSpoiledID(cell string) bool {
	if formatted.MatchString(cell) {
		if digits := notHex.ReplaceAllString(cell, ""); len(digits) >= idDigits-1 || v.hasLostZeros(digits) {
			return true
		}
	}
	return isSlippedID(cell)
}

// isSlippedID reports whether a cell begins with a word that is all but a full id.
func isSlippedID(cell string) bool {
	const mostSlips = 2
	match := longWord.FindStringSubmatch(cell)
	if match == nil {
		return false
	}
	word := strings.ReplaceAll(match[1], "-", "")
	return len(word) >= idDigits-mostSlips && len(notHex.FindAllString(word, -1)) <= mostSlips
}

func (v *Inventory) findGatewayAboveHeader() (number int) {
	for row := range v.rows() {
		if row.number >= v.headerRow {
			break
		}
		if v.namesGateway(row) {
			return row.number
		}
	}
	return 0
}

func (r row) isRule() bool { return rule.MatchString(strings.Join(r.cells, "|")) }

// counts reports whether a row says only that so many rows came before it.
func (r row) counts(rows int) bool {
	match := rowCount.FindStringSubmatch(r.label())
	return filled(r.cells) == 1 && match != nil && match[1] == strconv.Itoa(rows) && !fullID.MatchString(r.label())
}

// isSummary reports whether a row is a total, a rule, or a header again. A total may have its count where an id would be.
func (v *Inventory) isSummary(r row) bool {
	id := cellAt(r.cells, v.idColumn)
	if contentOf(id) >= shortIDs || v.hasIDAmongWords(id) {
		return false
	}
	header := v.headerRow > 0 && (id == v.names[v.idColumn] || slices.Contains(idKeys, columnKey(id)))
	total := totalWord.MatchString(r.label()) || r.mayBeTotal() && !v.looksLikeID(id)
	return (header || total || r.isRule()) && !r.holdsFullID()
}

// hasIDAmongWords is for a cell in the column of ids.
func (v *Inventory) hasIDAmongWords(cell string) bool {
	first := firstWord.FindString(cell)
	short := contentOf(first) == shortIDs && (v.holds[v.idColumn] != fullIDs || strings.HasPrefix(first, "0x"))
	return short || isLongNumber(first) || v.isSpoiledID(cell) || fullID.MatchString(cell)
}

func (r row) mayBeTotal() bool {
	return totalPhrase.MatchString(r.label()) || slices.ContainsFunc(r.cells, totalWord.MatchString)
}

func (r row) label() string {
	return r.cells[slices.IndexFunc(r.cells, func(cell string) bool { return cell != "" })]
}

// ambiguity says why a row cannot be taken for one gateway, or for none.
func (v *Inventory) ambiguity(r row) error {
	for column, cell := range r.cells {
		// A break before or after the row's own id hides nothing.
		if id := v.swallowed(column, r.broken[column]); id != "" && (column != v.idColumn || id != cell) {
			return fmt.Errorf("a quoted cell holds %.40q on one of its lines, which may be rows of their own: close the quote, or join the lines", id)
		}
	}
	if id := cellAt(r.cells, v.idColumn); contentOf(id) == smallNumbers && r.mayBeTotal() && !v.isSummary(r) && !v.isTitle(r) {
		return fmt.Errorf("this could be a total, or the gateway %s: delete the row, or write the id with 0x", id)
	}
	if v.headerRow > 0 && len(r.cells) > len(v.names) {
		for column, cell := range r.cells {
			// Two stray quotes can join rows with nothing but the line's end between them.
			isID := fullID.MatchString(cell) || v.hasLostZeros(cell) || len(r.broken) > 0 && v.looksLikeID(cell)
			if column != v.idColumn && (column >= len(v.holds) || v.holds[column] != fullIDs) && isID {
				return errors.New("the row has more cells than the header, and a second id: put each gateway on its own line")
			}
		}
	}
	return nil
}

// swallowed returns an id that a cell of several lines would give if its quotes were stray ones.
func (v *Inventory) swallowed(column int, cell string) string {
	for line := range strings.Lines(cell) {
		for field := range fieldsOf(line) {
			if contentOf(field) == fullIDs || v.hasLostZeros(field) || column == v.idColumn && v.looksLikeID(field) {
				return field
			}
			column++
		}
		column = 0
	}
	return ""
}
