// Package audit compares an inventory of gateways with the directory, and
// reports which are found, not found or undecided, by feeder.
package audit

import (
	"errors"
	"fmt"
	"io"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"

	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// Limits of an inventory.
const (
	MaxFileBytes = 64 << 20
	MaxLineBytes = 1 << 20
	MaxRows      = 1_000_000
)

// DefaultFeederBits is the prefix length that groups rows which name no feeder.
const DefaultFeederBits = 16

const maxProblemsShown = 10

// Entry is one gateway of an inventory.
type Entry struct {
	// Row is the row number that a spreadsheet shows.
	Row    int
	ID     skipplus.ID
	Feeder string
	// Doubt, if set, says why ID may not be the id that was typed.
	Doubt string
}

// ReadOptions settle what an inventory leaves open.
type ReadOptions struct {
	// IDColumn names the column of ids. If empty, the usual names are tried.
	IDColumn string
	// FeederBits groups the rows that name no feeder.
	FeederBits int
	// TrustIDs accepts ids that only look as if a spreadsheet had rounded them.
	TrustIDs bool
}

// Read reads a CSV file with a column of ids, or a list with one id a line.
// If any row is bad, it returns no entries and an error that lists such rows.
func Read(file io.Reader, options ReadOptions) ([]Entry, error) {
	rows, err := readRows(file, options.IDColumn)
	if err != nil {
		return nil, err
	}
	if len(rows) == 0 {
		return nil, errors.New("the file holds no ids")
	}
	column := inspectColumn(rows)
	entries := make([]Entry, 0, len(rows))
	var problems []error
	bad := 0
	for _, row := range rows {
		entry, err := row.entry(column, options)
		if err == nil {
			entries = append(entries, entry)
		} else if bad++; bad <= maxProblemsShown {
			problems = append(problems, fmt.Errorf("row %d: %w", row.number, err))
		}
	}
	if bad > maxProblemsShown {
		problems = append(problems, fmt.Errorf("and %d more bad rows", bad-maxProblemsShown))
	}
	if bad > 0 {
		return nil, errors.Join(problems...)
	}
	return entries, nil
}

func (r row) entry(column columnEvidence, options ReadOptions) (Entry, error) {
	if r.id == "" {
		return Entry{}, errors.New("the id is empty, though other cells are filled")
	}
	if err := checkNotNumber("id", r.id); err != nil {
		return Entry{}, err
	}
	if !options.TrustIDs {
		if err := column.checkLastDigit(r.id); err != nil {
			return Entry{}, err
		}
	}
	id, err := skipplus.ParseID(r.id)
	if err != nil {
		return Entry{}, err
	}
	feeder, err := feederName(r.feeder, id, options.FeederBits)
	return Entry{Row: r.number, ID: id, Feeder: feeder, Doubt: column.doubt(r.id)}, err
}

// feederName returns the name under which a row is counted.
func feederName(cell string, id skipplus.ID, feederBits int) (string, error) {
	switch {
	case cell == "":
		return fmt.Sprintf("%s/%d", skipplus.Prefix(id, feederBits).From, feederBits), nil
	case !utf8.ValidString(cell):
		return "", fmt.Errorf("feeder %.40q is not UTF-8 text: save the file as \"CSV UTF-8\"", cell)
	case scientific.MatchString(cell):
		return "", checkNotNumber("feeder", cell)
	case isDecimal(cell) && len(cell) == idDigits-1:
		// A feeder written as an id, whose leading zero a spreadsheet dropped.
		return "0" + cell, nil
	}
	// Names that look the same must count as one feeder.
	return norm.NFC.String(strings.Join(strings.Fields(cell), " ")), nil
}
