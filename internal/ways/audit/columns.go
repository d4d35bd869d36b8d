package audit

import (
	"fmt"
	"math"
	"slices"
	"strings"

	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// sampleRows are read to see what each column holds.
const sampleRows = 1000

// Column names as columnKey gives them, the most telling first.
var (
	idKeys = []string{
		"gatewayid", "id", "gatewayeui", "gatewayeui64", "gwid", "gweui", "eui", "eui64", "gatewayno", "gatewaynumber", "gateway",
	}
	feederKeys = []string{"feeder", "feedername", "feederid", "feederno", "feedernumber", "feedernr", "feedernum", "feedercode", "feederref"}
)

// content is what most cells of a column are.
type content int

const (
	words content = iota
	// smallNumbers are valid ids too, but far more often count rows.
	smallNumbers
	shortIDs
	// fullIDs include those that a spreadsheet has changed.
	fullIDs
	contents
)

func contentOf(cell string) content {
	_, err := skipplus.ParseID(cell)
	switch {
	case scientific.MatchString(cell), err == nil && len(cell) >= idDigits-1:
		return fullIDs
	case err != nil:
		return words
	case isDecimal(cell):
		return smallNumbers
	}
	return shortIDs
}

// contents goes by the rows that fit the header, if any do: a stray separator shifts cells.
func (t *table) contents() []content {
	if most, seen := t.contentsUpTo(max(len(t.names), 1)); seen > 0 {
		return most
	}
	most, _ := t.contentsUpTo(math.MaxInt)
	return most
}

func (t *table) contentsUpTo(cells int) (most []content, seen int) {
	counts := make([][contents]int, max(len(t.names), 1))
	for row := range t.rows() {
		if len(row.cells) > cells || row.number == t.headerRow || (row.number < t.headerRow || row.mayBeTotal()) && !row.holdsFullID() {
			continue
		}
		for i, cell := range row.cells[:min(len(row.cells), len(counts))] {
			if cell != "" {
				counts[i][contentOf(cell)]++
			}
		}
		if seen++; seen == sampleRows {
			break
		}
	}
	most = make([]content, len(counts))
	for i, count := range counts {
		count[words] /= 4 // A column of ids may have many a TBD.
		for c := range contents {
			if count[c] > 0 && count[c] >= count[most[i]] {
				most[i] = c
			}
		}
	}
	return most, seen
}

// named returns the columns that have one of the keys, in the order of the keys.
func (t *table) named(keys []string) (columns []int) {
	for _, key := range keys {
		for i, name := range t.names {
			if columnKey(name) == key {
				columns = append(columns, i)
			}
		}
	}
	return columns
}

// chooseColumns sets the columns of ids and feeders, and notes what the reader might have expected instead.
func (v *Inventory) chooseColumns(options ReadOptions) (err error) {
	v.feederColumn, v.holds = -1, v.contents()
	for _, name := range []string{options.IDColumn, options.FeederColumn} {
		if name != "" && indexOf(v.names, columnKey(name)) < 0 {
			return fmt.Errorf("no column is named %q in the first %d rows", name, maxTitleRows)
		}
	}
	if v.headerRow == 0 {
		return nil
	}
	if feeders := v.named(keysOr(options.FeederColumn, feederKeys)); len(feeders) > 0 {
		v.feederColumn = feeders[0]
	} else if i := slices.IndexFunc(v.names, isAboutFeeders); i >= 0 {
		v.note("Rows are grouped by prefix. To group them by column %.40q, name it with --feeder-column.", v.names[i])
	}
	candidates := v.named(keysOr(options.IDColumn, idKeys))
	if v.idColumn = candidates[0]; options.IDColumn == "" {
		if v.idColumn, err = v.likeliest(candidates); err != nil {
			return err
		}
	}
	if name := v.names[v.idColumn]; len(v.named([]string{columnKey(name)})) > 1 {
		return fmt.Errorf("row %d has two columns named %q: rename one", v.headerRow, name)
	}
	return nil
}

func keysOr(chosen string, usual []string) []string {
	if chosen == "" {
		return usual
	}
	return []string{columnKey(chosen)}
}

func isAboutFeeders(name string) bool { return strings.Contains(columnKey(name), "feeder") }

// likeliest goes by content as well as name, since a column named ID often only numbers the rows.
func (v *Inventory) likeliest(candidates []int) (int, error) {
	holds := v.holds
	plausible := slices.DeleteFunc(slices.Clone(candidates), func(i int) bool { return holds[i] < shortIDs })
	switch {
	case len(plausible) > 1:
		v.note("Ids are from column %.40q. To audit those in %.40q, name it with --column.", v.names[plausible[0]], v.names[plausible[1]])
		return plausible[0], nil
	case len(plausible) == 1:
		if plausible[0] != candidates[0] {
			v.note("Ids are from column %.40q, since %.40q does not look like gateway ids.", v.names[plausible[0]], v.names[candidates[0]])
		}
		return plausible[0], nil
	}
	first := candidates[0]
	for i, name := range v.names {
		rival := holds[i] == fullIDs && !isAboutFeeders(name) || holds[i] == smallNumbers && slices.Contains(candidates, i)
		if rival && columnKey(name) != columnKey(v.names[first]) {
			return 0, fmt.Errorf("the ids could be in column %.40q or in %.40q: say which with %s", v.names[first], name, v.columnFlag)
		}
	}
	return first, nil
}
