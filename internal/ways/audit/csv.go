package audit

import (
	"encoding/csv"
	"io"
	"net/netip"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"fernmoor.example/fernmoor"
)

var (
	reportColumns = []string{"row", "id", "feeder", "status", "address", "note", "repeats_row"}
	// signedNumber, such as a longitude, begins like a formula but is none.
	signedNumber = regexp.MustCompile(`^[+-]\d+([.,]\d+)?$`)
)

// WriteCSV writes a line for each row of the inventory, with its own cells after
// the findings, and then one for each unlisted gateway. The file survives a
// spreadsheet: a byte order mark declares UTF-8, ids carry 0x so that they are
// not taken for numbers, and no cell is a formula. Read accepts it in turn.
func (v *Inventory) WriteCSV(w io.Writer, report Report) error {
	if _, err := io.WriteString(w, "\ufeff"); err != nil {
		return err
	}
	kept, header := v.keptColumns()
	out := csv.NewWriter(w)
	write := func(line, cells []string) {
		for _, column := range kept {
			line = append(line, ownCell(cellAt(cells, column)))
		}
		_ = out.Write(line) // The writer keeps its first error.
	}
	_ = out.Write(header)
	good, bad := report.Gateways, report.BadRows
	for row := range v.rows() {
		if len(good) > 0 && good[0].Row == row.number {
			write(good[0].cells(), row.cells)
			good = good[1:]
		}
		if len(bad) > 0 && bad[0].Row == row.number {
			write([]string{strconv.Itoa(row.number), "", ownCell(cellAt(row.cells, v.feederColumn)), "bad_row", "", AsText(bad[0].Problem), ""}, row.cells)
			bad = bad[1:]
		}
	}
	for _, peer := range report.Unlisted {
		cells := make([]string, v.idColumn+1)
		cells[v.idColumn] = HexCell(peer.ID)
		write([]string{"", HexCell(peer.ID), prefixName(peer.ID, v.feederBits), "unlisted", addressCell(peer.Address), "", ""}, cells)
	}
	out.Flush()
	return out.Error()
}

// keptColumns returns the inventory's columns that the report does not have already, and the whole header.
func (v *Inventory) keptColumns() (kept []int, header []string) {
	header = slices.Clone(reportColumns)
	for i, name := range v.names {
		key := columnKey(name)
		if i == v.idColumn && key == "id" || i == v.feederColumn && key == "feeder" {
			continue
		}
		if indexOf(reportColumns, key) >= 0 {
			name += " (inventory)"
		}
		kept, header = append(kept, i), append(header, ownCell(name))
	}
	return kept, header
}

func addressCell(address netip.AddrPort) string {
	if !address.IsValid() {
		return ""
	}
	return address.String()
}

func (r Result) cells() []string {
	repeats := ""
	if r.Repeats != 0 {
		repeats = strconv.Itoa(r.Repeats)
	}
	return []string{strconv.Itoa(r.Row), HexCell(r.ID), AsText(r.Feeder), string(r.Outcome), addressCell(r.Address), AsText(r.Note), repeats}
}

// HexCell keeps a spreadsheet from taking an id for a number.
func HexCell(id fernmoor.ID) string { return "0x" + id.String() }

func ownCell(cell string) string {
	if signedNumber.MatchString(cell) {
		return cell
	}
	return AsText(cell)
}

// AsText puts an apostrophe wherever a spreadsheet could start a formula: at the
// start of the cell, and after a semicolon, where some locales split cells. It
// does the same for a name that would be read as a number and lose digits.
func AsText(cell string) string {
	parts := strings.Split(cell, ";")
	for i, part := range parts {
		bare := strings.TrimLeft(part, " \t\r\n\"")
		if strings.IndexAny(bare, "=+-@") == 0 || (i == 0 && len(part) >= idDigits-1 && isDecimal(strings.Replace(part, "e", "", 1))) {
			parts[i] = "'" + part
		}
	}
	return strings.Join(parts, ";")
}
