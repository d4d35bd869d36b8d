package audit

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// maxTitleRows is how far down the column names may stand.
const maxTitleRows = 50

// Column names as columnKey gives them, the most telling first: beside
// "gateway id", a plain "id" is usually a record number.
var (
	idColumnNames     = []string{"gatewayid", "id", "gateway"}
	feederColumnNames = []string{"feeder", "feedername", "feederid"}
	separators        = []rune{',', ';', '\t', '|'}
)

// row holds the two cells of a data row that matter.
type row struct {
	number     int
	id, feeder string
}

// layout says where those cells are. A plain list has no header row.
type layout struct {
	separator              rune
	headerRow              int
	idColumn, feederColumn int
}

func readRows(file io.Reader, idColumn string) ([]row, error) {
	text, err := readText(file)
	if err != nil {
		return nil, err
	}
	layout, err := findLayout(text, idColumn)
	if err != nil {
		return nil, err
	}
	var rows []row
	records := newRecordReader(text, layout.separator)
	for {
		number, cells, err := records.next()
		switch {
		case errors.Is(err, io.EOF):
			return rows, nil
		case err != nil:
			return nil, err
		case number <= layout.headerRow || filled(cells) == 0:
			continue
		case layout.headerRow == 0 && strings.HasPrefix(cells[0], "#"):
			continue
		case layout.headerRow == 0 && filled(cells) > 1:
			return nil, fmt.Errorf("row %d has several cells, but no column is named id: "+
				"add a header row, or name the column with --column", number)
		case len(rows) == MaxRows:
			return nil, fmt.Errorf("the file has more than %d rows: split it", MaxRows)
		}
		rows = append(rows, row{number, cellAt(cells, layout.idColumn), cellAt(cells, layout.feederColumn)})
	}
}

func readText(file io.Reader) (string, error) {
	saved, err := io.ReadAll(io.LimitReader(file, MaxFileBytes+1))
	if err != nil {
		return "", err
	}
	if len(saved) > MaxFileBytes {
		return "", fmt.Errorf("the file is larger than %d MiB: split it, or keep only the id and feeder columns", MaxFileBytes>>20)
	}
	text, _, err := transform.String(unicode.BOMOverride(transform.Nop), string(saved))
	if err != nil {
		return "", err
	}
	if strings.HasPrefix(text, "PK\x03\x04") || strings.HasPrefix(text, "\xd0\xcf\x11\xe0") {
		return "", errors.New(`the file is a workbook, not text: save the sheet as "CSV UTF-8"`)
	}
	text = strings.ReplaceAll(strings.ReplaceAll(text, "\r\n", "\n"), "\r", "\n")
	number := 0
	for line := range strings.Lines(text) {
		if number++; len(line) > MaxLineBytes {
			return "", fmt.Errorf("line %d is longer than %d MiB: put each gateway on its own line", number, MaxLineBytes>>20)
		}
	}
	return text, nil
}

// findLayout looks for the header row under each separator, and takes the one
// with the most telling name for its ids.
func findLayout(text, idColumn string) (layout, error) {
	names := idColumnNames
	if idColumn != "" {
		names = []string{columnKey(idColumn)}
	}
	for _, name := range names {
		for _, separator := range separators {
			number, keys := findHeader(text[:min(len(text), MaxLineBytes)], separator, name)
			if number == 0 {
				continue
			}
			column := slices.Index(keys, name)
			if slices.Contains(keys[column+1:], name) {
				return layout{}, fmt.Errorf("row %d has two columns named %q: rename one", number, name)
			}
			return layout{separator, number, column, indexOfFirst(keys, feederColumnNames)}, nil
		}
	}
	if idColumn != "" {
		return layout{}, fmt.Errorf("no column is named %q in the first %d rows", idColumn, maxTitleRows)
	}
	return listLayout(text), nil
}

// listLayout reads one id a line, which a spreadsheet may follow with empty cells.
func listLayout(text string) layout {
	list := layout{separator: ',', feederColumn: -1}
	for line := range strings.Lines(text) {
		if i := strings.IndexAny(line, ";\t"); i >= 0 && !strings.HasPrefix(line, "#") {
			list.separator = rune(line[i])
			break
		}
	}
	return list
}

// findHeader returns the first row that has a column with this key, or zero.
func findHeader(text string, separator rune, key string) (number int, keys []string) {
	records := newRecordReader(text, separator)
	for {
		number, cells, err := records.next()
		if err != nil || number > maxTitleRows {
			return 0, nil
		}
		for i, cell := range cells {
			cells[i] = columnKey(cell)
		}
		if slices.Contains(cells, key) {
			return number, cells
		}
	}
}

var keyCleaner = strings.NewReplacer(" ", "", "\u00a0", "", "_", "", "-", "")

// columnKey makes "Gateway ID" and "gateway_id" the same name.
func columnKey(name string) string { return keyCleaner.Replace(strings.ToLower(name)) }

func indexOfFirst(keys, wanted []string) int {
	for _, key := range wanted {
		if i := slices.Index(keys, key); i >= 0 {
			return i
		}
	}
	return -1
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
