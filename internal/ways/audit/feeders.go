package audit

import (
	"fmt"
	"strings"

	"golang.org/x/text/unicode/norm"

	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// feederNamer gives each row, from the top down, the name under which it is counted.
type feederNamer struct {
	prefixBits int
	// spellings holds the first spelling of each name, by its folded form.
	spellings map[string]string
	// above is the last filled cell, and merged says that it does not repeat the row before it.
	above, previous string
	merged          bool
	// inherited counts the rows that took the name above.
	inherited int
}

// resolve returns a row's feeder cell. A spreadsheet saves merged cells as one
// name and then empty ones. But among rows that each name their feeder, an empty cell is only empty.
func (f *feederNamer) resolve(cell string) string {
	before := f.previous
	if f.previous = cell; cell != "" {
		f.above, f.merged = cell, fold(cell) != fold(before)
		return cell
	}
	if !f.merged {
		return ""
	}
	f.inherited++
	return f.above
}

// endBlock keeps a name from reaching past a subtotal.
func (f *feederNamer) endBlock() { f.previous, f.merged = "", false }

func (f *feederNamer) name(cell string, id skipplus.ID) (string, error) {
	switch {
	case cell == "":
		return prefixName(id, f.prefixBits), nil
	case scientific.MatchString(cell):
		return "", checkNotNumber("feeder", cell)
	case isDecimal(cell) && len(cell) == idDigits-1:
		cell = "0" + cell // A feeder written as an id, whose leading zero a spreadsheet dropped.
	}
	key := fold(cell)
	if f.spellings[key] == "" {
		f.spellings[key] = tidy(cell)
	}
	return f.spellings[key], nil
}

func prefixName(id skipplus.ID, bits int) string {
	return fmt.Sprintf("%s/%d", skipplus.Prefix(id, bits).From, bits)
}

func tidy(name string) string { return norm.NFC.String(strings.Join(strings.Fields(name), " ")) }

// fold makes names that staff read as one the same.
func fold(name string) string {
	return strings.ToLower(strings.ToUpper(strings.TrimRight(tidy(norm.NFKC.String(name)), ". ")))
}
