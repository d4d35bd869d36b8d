package scenario

import (
	"bufio"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"iter"
	"os"
	"slices"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// readText hands a file's text to read, without any byte order mark.
func readText(path string, read func(*bufio.Reader) error) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	text := transform.NewReader(file, unicode.BOMOverride(transform.Nop))
	return errors.Join(read(bufio.NewReaderSize(text, 1<<16)), file.Close())
}

// writeText creates a file with what write produces.
func writeText(path string, write func(*bufio.Writer) error) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	buffered := bufio.NewWriterSize(file, 1<<16)
	return errors.Join(write(buffered), buffered.Flush(), file.Close())
}

// readTable calls visit with the named columns of each row of a CSV file.
func readTable(path string, columns []string, visit func(cells []string) error) error {
	return readText(path, func(text *bufio.Reader) error {
		table := csv.NewReader(text)
		table.ReuseRecord, table.FieldsPerRecord = true, -1
		places, err := findColumns(table, columns)
		if err != nil {
			return fmt.Errorf("%s:1: %w", path, err)
		}
		cells := make([]string, len(columns))
		for {
			row, err := table.Read()
			if errors.Is(err, io.EOF) {
				return nil
			}
			if err != nil {
				return fmt.Errorf("%s: %w", path, err)
			}
			if !pick(cells, row, places) {
				continue
			}
			if err := visit(cells); err != nil {
				line, _ := table.FieldPos(0)
				return fmt.Errorf("%s:%d: %w", path, line, err)
			}
		}
	})
}

func findColumns(table *csv.Reader, columns []string) ([]int, error) {
	header, err := table.Read()
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	places := make([]int, len(columns))
	for i, column := range columns {
		places[i] = slices.IndexFunc(header, func(name string) bool {
			return strings.EqualFold(strings.TrimSpace(name), column)
		})
		if places[i] < 0 && !isOptional(column) {
			required := slices.DeleteFunc(slices.Clone(columns), isOptional)
			return nil, fmt.Errorf("no column %q: the first line must name %s", column, strings.Join(required, ","))
		}
	}
	return places, nil
}

func isOptional(column string) bool { return slices.Contains(optionalColumns, column) }

// pick fills cells from row. It reports false for the empty rows that spreadsheets leave.
func pick(cells, row []string, places []int) (filled bool) {
	for i, place := range places {
		cells[i] = ""
		if place >= 0 && place < len(row) {
			cells[i] = strings.TrimSpace(row[place])
		}
		filled = filled || cells[i] != ""
	}
	return filled
}

func writeTable(path string, columns []string, rows iter.Seq[[]string]) error {
	return writeText(path, func(text *bufio.Writer) error {
		table := csv.NewWriter(text)
		if err := table.Write(columns); err != nil {
			return err
		}
		for row := range rows {
			if err := table.Write(row); err != nil {
				return err
			}
		}
		table.Flush()
		return table.Error()
	})
}
