package audit

import (
	"errors"
	"fmt"
	"regexp"
	"strings"

	"fernmoor.example/fernmoor/internal/base/ids"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// A spreadsheet takes an id for a number if it has only decimal digits, or one
// e among them. It then drops leading zeros, keeps 15 significant digits, and
// saves what its cell format shows. This file recognizes the results.

const idDigits = 16

const formatAsText = "get the file from its source again, and import that column as text"

// TrustAdvice ends the problem of a row whose id only looks rounded.
const TrustAdvice = " or pass --trust-ids"

var errLooksRounded = errors.New("or if the ids are right, write them with 0x")

var (
	// scientific needs a sign or a decimal mark, as spreadsheets write it: 1e10 is a hex id.
	scientific = regexp.MustCompile(`^\d+([.,]\d+[eE][+-]?|[eE]\+)\d+$`)
	// formatted is a number with decimals or thousands marks, or too long for an id.
	formatted = regexp.MustCompile(`^(\d{1,3}([.,'’ \x{a0}\x{202f}]\d{3})+([.,]\d\d?)?|\d+[.,]\d+|\d{17,})$`)
	// fraction is a measurement, whose last digits can look like an id.
	fraction = regexp.MustCompile(`^[+-]?\d{1,9}[.,]\d+([eE][+-]?\d+)?$`)
	// errorValue is # and one word, or a first word with / ! or ?. That is how a failed formula or a narrow column shows, in any language.
	errorValue = regexp.MustCompile(`^#([^\s,;|]+ *($|\t|[,;|]($|\S))|[^\s,;|]*[/!?])`)
)

func isDecimal(text string) bool { return text != "" && strings.Trim(text, "0123456789") == "" }

// isErrorValue reports whether a cell or line that begins with # may stand for an id. An id behind the # has been commented out.
func isErrorValue(text string) bool {
	text = strings.TrimLeft(text, " \t")
	word := firstWord.FindString(strings.TrimLeft(text, "#"))
	return errorValue.MatchString(text) && contentOf(word) != fullIDs && !strings.HasPrefix(word, "0x") && !isDecimal(word)
}

// checkNotNumber refuses a cell that was certainly saved as a number.
func checkNotNumber(what, cell string) error {
	switch {
	case scientific.MatchString(cell):
		return fmt.Errorf("%s %.40q is a rounded number: a spreadsheet has dropped its digits; %s", what, cell, formatAsText)
	case formatted.MatchString(cell):
		return fmt.Errorf("%s %.40q is a decimal number, not hex: if a spreadsheet made it one, %s", what, cell, formatAsText)
	}
	return nil
}

// columnEvidence is what the id column as a whole shows of its past, which
// single cells cannot: 1234567890123450 is a fine id, and also a rounded one.
type columnEvidence struct {
	// keptAsText: some decimal id has a digit that a number would have lost.
	keptAsText bool
	// padded: some id is written with all its digits.
	padded bool
}

func (c *columnEvidence) add(cell string) {
	if len(cell) == idDigits {
		c.padded = true
		c.keptAsText = c.keptAsText || isDecimal(cell) && (cell[0] == '0' || cell[idDigits-1] != '0')
	}
}

// parse reads an id, unless a spreadsheet has changed it.
func (c *columnEvidence) parse(cell string, trusted bool) (skipplus.ID, error) {
	if cell == "" {
		return 0, errors.New("the id is empty, though other cells are filled")
	}
	if isErrorValue(cell) {
		return 0, fmt.Errorf("id %.40q may be a spreadsheet's error value: mend its cell, or put a space after # to make it a comment", cell)
	}
	err := checkNotNumber("id", cell)
	if err == nil && !trusted {
		err = c.checkLastDigit(cell)
	}
	if err != nil {
		return 0, err
	}
	return skipplus.ParseID(cell)
}

// checkLastDigit refuses an id whose sixteenth digit may have been zeroed.
func (c *columnEvidence) checkLastDigit(cell string) error {
	if c.keptAsText || len(cell) != idDigits || !isDecimal(cell) {
		return nil
	}
	return fmt.Errorf("id %q looks rounded: a spreadsheet keeps 15 digits of a number and zeroes the last, "+
		"and no id in the file escaped that; %s, %w", cell, formatAsText, errLooksRounded)
}

// doubt warns of a short id. One that has only lost leading zeros is still
// right, but 01010000000001e2 read as a number looks just the same.
func (c *columnEvidence) doubt(cell string) string {
	_, prefix := ids.Beginning(cell)
	switch {
	case prefix == "":
		return ""
	case !c.keptAsText && c.padded && isDecimal(cell):
		return "the file has " + cell + ": a spreadsheet may have read the id as a number"
	}
	return "the file has only " + cell + ": a short id gains zeros on the left, and does not stand for " + prefix
}
