package audit

import "fmt"

// Column returns the filled cells of a further column by their rows, or nil if the file has none of that name.
func (v *Inventory) Column(name string) (map[int]string, error) {
	columns := v.named([]string{columnKey(name)})
	switch {
	case len(columns) == 0:
		return nil, nil
	case len(columns) > 1:
		return nil, fmt.Errorf("row %d has two columns named %q: rename one", v.headerRow, name)
	}
	cells := map[int]string{}
	for row := range v.rows() {
		if row.number > v.headerRow && filled(row.cells[min(len(v.names), len(row.cells)):]) > 0 {
			return nil, fmt.Errorf("row %d has more cells than the header: put a cell that holds %q in quotes", row.number, v.separator)
		}
		if cell := cellAt(row.cells, columns[0]); cell != "" && row.number != v.headerRow {
			cells[row.number] = cell
		}
	}
	return cells, nil
}
