package audit

import (
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"strings"
	"unicode"
)

// recordReader reads CSV records and numbers them as a spreadsheet does: an
// empty line is a row, and a line break inside a cell starts none.
type recordReader struct {
	feed          *feed
	csv           *csv.Reader
	breaksInCells int
	// broken has the last record's cells that hold a line break, untrimmed and by column.
	broken map[int]string
}

func newRecordReader(lines nextLine, separator rune) *recordReader {
	feed := &feed{next: lines, separator: string(separator)}
	reader := newCSVReader(feed, separator)
	reader.LazyQuotes = true // for ="0101" and 12" masts
	return &recordReader{feed: feed, csv: reader, broken: map[int]string{}}
}

// maxSeparators are four times what a spreadsheet's row can have. Each cell takes the parser some fifty bytes, even an empty one.
const maxSeparators = 1 << 16

var errHugeRow = fmt.Errorf("it has over %d MiB or %d separators: put each gateway on its own line, and close each quote", MaxLineBytes>>20, maxSeparators)

// feed hands the CSV parser one line at a time, so that it knows the text of the record that is being read, and can bound it.
type feed struct {
	next            nextLine
	separator, rest string
	record          []byte
	// lines counts all that have been read, and separators those of the record.
	lines, separators int
}

func (f *feed) Read(into []byte) (count int, err error) {
	if f.rest == "" {
		if f.rest, err = f.next(); err != nil {
			return 0, err
		}
		if f.lines++; len(f.record) > 0 || f.rest != "\n" {
			f.record = append(f.record, f.rest...)
		}
		if f.separators += strings.Count(f.rest, f.separator); f.separators > maxSeparators || len(f.record) > MaxLineBytes+len("\n") {
			return 0, fmt.Errorf("the row from line %d on: %w", f.lines-bytes.Count(f.record[:len(f.record)-1], []byte("\n")), errHugeRow)
		}
	}
	count = copy(into, f.rest)
	f.rest = f.rest[count:]
	return count, nil
}

func newCSVReader(text io.Reader, separator rune) *csv.Reader {
	reader := csv.NewReader(text)
	reader.Comma = separator
	reader.FieldsPerRecord = -1
	reader.TrimLeadingSpace = separator != '\t'
	reader.ReuseRecord = true
	return reader
}

// next returns a row's number and its trimmed cells, which last until the next call.
func (r *recordReader) next() (number int, cells []string, err error) {
	r.feed.record, r.feed.separators = r.feed.record[:0], 0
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
		strict := newCSVReader(bytes.NewReader(r.feed.record), r.csv.Comma)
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
