package audit

import (
	"encoding/csv"
	"errors"
	"fmt"
	"strings"
	"unicode"
)

// recordReader reads CSV records and numbers them as a spreadsheet does: an
// empty line is a row, and a line break inside a cell starts none.
type recordReader struct {
	text          string
	csv           *csv.Reader
	breaksInCells int
	// broken has the last record's cells that hold a line break, untrimmed and by column.
	broken map[int]string
}

func newRecordReader(text string, separator rune) *recordReader {
	reader := newCSVReader(text, separator)
	reader.LazyQuotes = true // for ="0101" and 12" masts
	return &recordReader{text: text, csv: reader, broken: map[int]string{}}
}

func newCSVReader(text string, separator rune) *csv.Reader {
	reader := csv.NewReader(strings.NewReader(text))
	reader.Comma = separator
	reader.FieldsPerRecord = -1
	reader.TrimLeadingSpace = separator != '\t'
	reader.ReuseRecord = true
	return reader
}

// next returns a row's number and its trimmed cells, which last until the next call.
func (r *recordReader) next() (number int, cells []string, err error) {
	start := r.csv.InputOffset()
	if cells, err = r.csv.Read(); err != nil {
		return 0, nil, err
	}
	line, _ := r.csv.FieldPos(0)
	number = line - r.breaksInCells
	breaks := 0
	clear(r.broken)
	for i, cell := range cells {
		if count := strings.Count(cell, "\n"); count > 0 {
			breaks, r.broken[i] = breaks+count, cell
		}
		cells[i] = unguard(strings.TrimFunc(cell, isPadding))
	}
	r.breaksInCells += breaks
	if breaks > 0 {
		// Lazy quoting would let a quote that is never closed swallow the rows below.
		strict := newCSVReader(r.text[start:r.csv.InputOffset()], r.csv.Comma)
		if _, err := strict.Read(); errors.Is(err, csv.ErrQuote) {
			return 0, nil, fmt.Errorf("row %d: a cell opens a quote and does not close it", number)
		}
	}
	return number, cells, nil
}

// isPadding includes the NULs of fixed-width exports.
func isPadding(r rune) bool { return r == 0 || unicode.IsSpace(r) }

// unguard removes the marks that keep a cell as text: ="0101" and '0101.
func unguard(cell string) string {
	if inner, ok := strings.CutPrefix(cell, `="`); ok && strings.Index(inner, `"`) == len(inner)-1 {
		return strings.TrimSuffix(inner, `"`)
	}
	return strings.TrimPrefix(cell, "'")
}
