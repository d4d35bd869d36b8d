package audit

import (
	"cmp"
	"errors"
	"io"
	"iter"
	"regexp"
	"slices"
	"strings"
	"unicode"
)

// maxTitleRows is how far down the column names may stand.
const maxTitleRows = 50

var (
	separators = []rune{',', ';', '\t', '|'}
	comment    = regexp.MustCompile(`(?m)^[ \t]*#.*`)
)

// table is a file as rows of cells. It keeps none of them, and reads the file again for each use.
type table struct {
	file      io.ReaderAt
	separator rune
	// headerRow is zero for a plain list, which has no names.
	headerRow int
	names     []string
	// failure is why the rows ended early, if they did.
	failure error
}

// row is a data row. Its cells last until the next is read.
type row struct {
	number int
	cells  []string
	// broken has those that run over several lines, as they were written.
	broken map[int]string
}

// rows yields those that hold anything, the header and its titles too.
func (t *table) rows() iter.Seq[row] {
	return func(yield func(row) bool) {
		lines := linesOf(t.file)
		if t.headerRow == 0 {
			lines = withoutComments(lines)
		}
		records := newRecordReader(lines, t.separator)
		for {
			number, cells, err := records.next()
			switch {
			case errors.Is(err, io.EOF):
				return
			case err != nil:
				t.failure = err
				return
			case filled(cells) == 0:
			case t.headerRow == 0 && strings.HasPrefix(cells[0], "#") && !isErrorValue(cells[0]) && len(records.broken) == 0: // a comment in quotes
			case !yield(row{number, cells, records.broken}):
				return
			}
		}
	}
}

// findTable looks under each separator for a header row with one of these keys, the first that it can. Without one the file is a list.
func findTable(file io.ReaderAt, outline outline, keys []string) *table {
	// A row that also holds an id is more likely a gateway's, with a remark such as "id".
	for _, mayHoldID := range []bool{false, true} {
		for _, key := range keys {
			for _, separator := range separators {
				if number, names := findHeader(outline.head, separator, key, mayHoldID); number > 0 {
					return &table{file: file, separator: separator, headerRow: number, names: names}
				}
			}
		}
	}
	return &table{file: file, separator: cmp.Or(outline.listSeparator, ',')}
}

// findHeader returns the first row that has a column with this key, or zero.
func findHeader(text string, separator rune, key string, mayHoldID bool) (number int, names []string) {
	records := newRecordReader(linesOf(strings.NewReader(text)), separator)
	for {
		number, cells, err := records.next()
		if err != nil || number > maxTitleRows {
			return 0, nil
		}
		i := indexOf(cells, key)
		if i < 0 || strings.HasPrefix(cells[i], "# ") || !mayHoldID && (row{cells: cells}).holdsFullID() {
			continue
		}
		// A list's comment may have a separator among its words.
		if !comment.MatchString(cells[0]) || filled(cells) > 1 && hasColumns(text, separator) {
			return number, cells
		}
	}
}

// hasColumns reports whether any line but a comment has several cells.
func hasColumns(text string, separator rune) bool {
	for line := range strings.Lines(comment.ReplaceAllLiteralString(text, "")) {
		if strings.ContainsRune(strings.TrimRight(line, string(separator)+" \n"), separator) {
			return true
		}
	}
	return false
}

// columnKey makes "Feeder No." and "feeder_no" the same name. It keeps
// separators, or a row that was split at the wrong one could pass for a name.
func columnKey(name string) string {
	return strings.Map(func(r rune) rune {
		if unicode.IsLetter(r) || unicode.IsDigit(r) || slices.Contains(separators, r) {
			return unicode.ToLower(r)
		}
		return -1
	}, name)
}

func indexOf(names []string, key string) int {
	return slices.IndexFunc(names, func(name string) bool { return columnKey(name) == key })
}

func cellAt(cells []string, column int) string {
	if column < 0 || column >= len(cells) {
		return ""
	}
	return cells[column]
}

func filled(cells []string) (count int) {
	for _, cell := range cells {
		if cell != "" {
			count++
		}
	}
	return count
}
