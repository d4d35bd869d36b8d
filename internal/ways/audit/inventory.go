// Package audit compares an inventory of gateways with the directory, and
// reports which are found, not found or undecided, by feeder.
package audit

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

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

// Inventory is a file that has been read.
type Inventory struct {
	Entries []Entry
	BadRows []BadRow
	// Notes say how anything that could be read in two ways was read.
	Notes []string

	*table
	idColumn, feederColumn int
	feederBits             int
	// holds is what most cells of each column are.
	holds []content
	// idLengths says how many digits its full ids have after their leading zeros.
	idLengths [idDigits + 1]bool
	// firstAboveHeader is the first row there that names a gateway, or zero.
	firstAboveHeader int
	// mentions are what may be further gateways, outside the column of ids.
	mentions   []mention
	columnFlag string
	good       goodRows
	// idsOnly leaves out entries and mentions, and stops at the first bad row.
	idsOnly bool
}

// Entry is one gateway of an inventory.
type Entry struct {
	// Row is the row number that a spreadsheet shows.
	Row    int
	ID     skipplus.ID
	Feeder string
	// Doubt, if set, says why ID may not be the id that was meant.
	Doubt string
}

// BadRow is a row that should name a gateway and does not.
type BadRow struct {
	Row     int    `json:"row"`
	Problem string `json:"problem"`
}

// ReadOptions settle what an inventory leaves open.
type ReadOptions struct {
	// IDColumn and FeederColumn name those columns. If empty, the usual names are tried.
	IDColumn, FeederColumn string
	// FeederBits groups the rows that name no feeder.
	FeederBits int
	// TrustIDs accepts ids that only look as if a spreadsheet had rounded them.
	TrustIDs bool
	// ColumnFlag is the flag that errors name for IDColumn. It is --column if empty.
	ColumnFlag string
}

// Read reads a CSV file with a column of ids, or a list with one id a line. It fails unless some row is good.
func Read(file io.Reader, options ReadOptions) (*Inventory, error) {
	// UTF-16 takes up to twice the room of the text.
	saved, err := io.ReadAll(io.LimitReader(file, 2*MaxFileBytes+1))
	if err != nil || len(saved) > 2*MaxFileBytes {
		return nil, cmp.Or(err, errTooLarge)
	}
	return (&Inventory{good: goodRows{most: MaxRows}}).read(bytes.NewReader(saved), options)
}

func (v *Inventory) read(file io.ReaderAt, options ReadOptions) (*Inventory, error) {
	outline, err := outlineOf(file)
	if err != nil {
		return nil, err
	}
	v.table, v.feederBits, v.columnFlag = findTable(file, outline, keysOr(options.IDColumn, idKeys)), options.FeederBits, cmp.Or(options.ColumnFlag, "--column")
	if outline.firstGarbled > 0 {
		v.note("Line %d is the first with letters that are not UTF-8. They show as \ufffd, so feeders that differ only in them count as one. "+
			`To keep them, save the file as "CSV UTF-8".`, outline.firstGarbled)
	}
	// A file for 'agent --gateways' has its ids under that name, whatever its other columns hold. Beside another name for ids, it may only number the rows.
	if options.IDColumn == "" && indexOf(v.names, "id") >= 0 && indexOf(v.names, "listen") >= 0 && len(v.named(idKeys)) == 1 && v.idsOnly {
		options.IDColumn = "id"
	}
	if err := v.chooseColumns(options); err != nil {
		return nil, err
	}
	v.measureIDs()
	v.firstAboveHeader = v.findGatewayAboveHeader()
	evidence, err := v.inspect()
	if err != nil {
		return nil, err
	}
	if err := cmp.Or(v.readEntries(evidence, options.TrustIDs), v.good.compact()); err != nil {
		return nil, err
	}
	if len(v.good.ids) == 0 {
		return nil, cmp.Or(v.failure, v.whyEmpty())
	}
	ownReport := slices.Equal(v.names[:min(len(v.names), len(reportColumns))], reportColumns)
	if err := v.checkOtherColumns(options.IDColumn != "" || ownReport); err != nil || v.failure != nil {
		return nil, cmp.Or(v.failure, err)
	}
	return v, nil
}

func (v *Inventory) note(format string, args ...any) {
	v.Notes = append(v.Notes, fmt.Sprintf(format, args...))
}

// inspect finds what is wrong with the file as a whole, and what its ids show of their past.
func (v *Inventory) inspect() (evidence columnEvidence, err error) {
	count := 0
	for row := range v.rows() {
		if v.isTitle(row) {
			continue
		}
		switch count++; {
		case count > MaxRows:
			return evidence, fmt.Errorf("the file has more than %d rows: split it", MaxRows)
		case v.headerRow == 0 && filled(row.cells) > 1 && !v.isSummary(row):
			return evidence, fmt.Errorf("row %d has several cells, but no column is named id: "+
				"add a header row, or name the column with %s", row.number, v.columnFlag)
		}
		evidence.add(cellAt(row.cells, v.idColumn))
	}
	return evidence, v.failure
}

func (v *Inventory) readEntries(evidence columnEvidence, trustIDs bool) error {
	feeders := feederNamer{prefixBits: v.feederBits, spellings: map[string]string{}}
	summaries, firstSummary := 0, 0
	read, counted := 0, 0 // Counted are those up to the last row that gave their number.
	for row := range v.rows() {
		ambiguity := v.ambiguity(row)
		if ambiguity == nil && v.isTitle(row) {
			if row.number != v.headerRow && !row.isRule() {
				v.note("Row %d was taken for a title, and is not audited: %.60q.", row.number, strings.Join(row.cells, string(v.separator)))
			}
			continue
		}
		isCount := row.counts(read - counted)
		if isCount {
			counted = read
		}
		if ambiguity == nil && (isCount || v.isSummary(row)) {
			summaries, firstSummary = summaries+1, cmp.Or(firstSummary, row.number)
			feeders.endBlock()
			continue
		}
		read++
		entry, err := v.entryOf(row, &feeders, evidence, trustIDs)
		if err = v.add(entry, cmp.Or(ambiguity, err)); err != nil {
			return err
		}
	}
	if feeders.inherited > 0 {
		v.note("Rows with an empty feeder took the one above, as merged cells do: %d in all.", feeders.inherited)
	}
	if summaries > 0 {
		v.note("Totals, rules and repeated headers were left out: %d in all, the first in row %d.", summaries, firstSummary)
	}
	return nil
}

// add takes in a row, which is bad if it has a problem.
func (v *Inventory) add(entry Entry, problem error) error {
	if problem == nil {
		if !v.idsOnly {
			v.Entries = append(v.Entries, entry)
		}
		return v.good.add(entry.Row, entry.ID)
	}
	if v.BadRows = append(v.BadRows, BadRow{entry.Row, problem.Error()}); v.idsOnly {
		return v.whyEmpty()
	}
	return nil
}

func (v *Inventory) entryOf(r row, feeders *feederNamer, evidence columnEvidence, trustIDs bool) (entry Entry, err error) {
	cell := cellAt(r.cells, v.idColumn)
	entry.Row = r.number
	if entry.ID, err = evidence.parse(cell, trustIDs); v.idsOnly {
		return entry, err
	}
	if feeder := feeders.resolve(cellAt(r.cells, v.feederColumn)); err == nil {
		entry.Feeder, err = feeders.name(feeder, entry.ID)
	} else if errors.Is(err, errLooksRounded) {
		err = fmt.Errorf("%w%s", err, TrustAdvice)
	}
	entry.Doubt = evidence.doubt(cell)
	return entry, err
}

func (v *Inventory) whyEmpty() error {
	if len(v.BadRows) == 0 {
		return errors.New("the file holds no ids")
	}
	var problems []error
	for _, bad := range v.BadRows[:min(len(v.BadRows), maxProblemsShown)] {
		problems = append(problems, fmt.Errorf("row %d: %s", bad.Row, bad.Problem))
	}
	if more := len(v.BadRows) - maxProblemsShown; more > 0 {
		problems = append(problems, fmt.Errorf("and %d more bad rows", more))
	}
	return errors.Join(problems...)
}
