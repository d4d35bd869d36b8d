package audit

import (
	"encoding/csv"
	"fmt"
	"io"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"
)

func readInventory(text string) (*Inventory, error) {
	return Read(strings.NewReader(text), ReadOptions{FeederBits: DefaultFeederBits})
}

// read returns an error for a bad row too.
func read(text string) ([]Entry, error) {
	inventory, err := readInventory(text)
	if err != nil {
		return nil, err
	}
	if len(inventory.BadRows) > 0 {
		return nil, inventory.whyEmpty()
	}
	return inventory.Entries, nil
}

func summary(entries []Entry) string {
	var parts []string
	for _, entry := range entries {
		parts = append(parts, fmt.Sprintf("%s %s", entry.ID, entry.Feeder))
	}
	return strings.Join(parts, ", ")
}

func TestSavedFilesReadLikeCleanOnes(t *testing.T) {
	const clean = "id,feeder\n0101000000000001,Süd\n01020000000000a2,North\n"
	utf16, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(strings.ReplaceAll(clean, ",", "\t"))
	if err != nil {
		t.Fatal(err)
	}
	for name, text := range map[string]string{
		"clean":            clean,
		"BOM and CRLF":     "\ufeff" + strings.ReplaceAll(clean, "\n", "\r\n"),
		"CR":               strings.ReplaceAll(clean, "\n", "\r"),
		"UTF-16 with tabs": utf16,
		"macOS accents":    strings.ReplaceAll(clean, "ü", "u\u0308"),
		"semicolons":       "sep=;\n" + strings.ReplaceAll(clean, ",", ";") + ";\n;\n",
		"title":            "Gateway,\nInventory, May\n\n" + clean,
		"spaces":           "id , feeder\n 0101000000000001 , \"Süd\"\n   \n01020000000000a2\u00a0,North",
		"other columns":    "ID,Note,Feeder Name,Gateway ID\n1,\"two\nlines\",Süd,0101000000000001\n2,12\" mast \xe9,North,01020000000000A2\n",
		"row numbers":      "ID,Gateway,Feeder\n1,0101000000000001,Süd\n2,01020000000000a2,North\n",
		"EUI":              "ID,Gateway EUI,Feeder No.\n1,01-01-00-00-00-00-00-01,Süd\n2,0102 0000 0000 00A2,North\n",
		"asset tags":       "ID;Feeder #;Gateway\nGW-1;Süd;0101000000000001\nGW-2;North;01020000000000a2\n",
		"totals":           "id,feeder\n0101000000000001,Süd\nSüd Total,1\nid,feeder\n01020000000000a2,North\nTotal: 2 gateways\n",
		"count first":      "id,feeder\n0101000000000001,Süd\x00\n01020000000000a2,North\n2,TOTAL\n",
		"count under id":   "feeder,id\nSüd,0101000000000001\nNorth,01020000000000a2\nGrand total,2\n",
		"psql":             "        id        | feeder\n------------------+--------\n 0101000000000001 | Süd\n 01020000000000a2 | North\n(2 Zeilen)\n",
		"mysql":            "+---+---+\n| id | feeder |\n+---+---+\n| 0101000000000001 | Süd |\n| 01020000000000a2 | North |\n+---+---+\n2 rows in set (0.01 sec)\n",
		"sqlcmd twice":     "id,feeder\n---,---\n0101000000000001,Süd\n\n(1 rows affected)\nid,feeder\n---,---\n01020000000000a2,North\n(1 rows affected)\n",
		"a float":          "id,feeder,kw\n0101000000000001,Süd,3.0100000000000002\n01020000000000a2,North,-0.0101000000000007\n",
		"text guards":      "id,feeder\n=\"0101000000000001\",Süd\n'01020000000000a2,North\n",
		"zeros dropped":    "id,feeder\n101000000000001,Süd\n01020000000000a2,North\n",
		"other spellings":  "id,feeder\n0x0101000000000001,Süd\n0102:0000:0000:00a2,North\n",
	} {
		entries, err := read(text)
		if want := "0101000000000001 Süd, 01020000000000a2 North"; err != nil || summary(entries) != want {
			t.Errorf("%s: got %s, %v; want %s", name, summary(entries), err, want)
		}
	}
}

func TestWindows1252IsAuditedWholeWithWordOfHowToSaveIt(t *testing.T) {
	v, err := Read(strings.NewReader("id;feeder;Ger\xe4t\r\n0101000000000001;S\xfcd;x\r\n01020000000000a2;North;\x80\r\n"), ReadOptions{})
	if err != nil || summary(v.Entries) != "0101000000000001 S\ufffdd, 01020000000000a2 North" || len(v.BadRows) > 0 {
		t.Fatalf("got %+v, %v", v, err)
	}
	if notes := strings.Join(v.Notes, " "); !strings.Contains(notes, "Line 1 ") || !strings.Contains(notes, `save the file as "CSV UTF-8"`) {
		t.Errorf("the notes are %q", notes)
	}
}

func TestListIsGroupedByPrefix(t *testing.T) {
	entries, err := read("# Gateway\n# May, north; all\n0101000000000001\n\n\"0102000000000001\"\n1e10\n")
	want := "0101000000000001 0101000000000000/16, 0102000000000001 0102000000000000/16, 0000000000001e10 0000000000000000/16"
	if err != nil || summary(entries) != want {
		t.Fatalf("got %s, %v; want %s", summary(entries), err, want)
	}
}

func TestBadFilesAreRefusedWithRowAndCause(t *testing.T) {
	for text, want := range map[string]string{
		"id\na1\n1.01E+14\n":                            `row 3: id "1.01E+14" is a rounded number`,
		"id;x\n1,01E+14;a\n":                            `row 2: id "1,01E+14" is a rounded number`,
		"a1\n1,01E+14\n":                                "row 2 has several cells",
		"1E+10\n":                                       `row 1: id "1E+10" is a rounded number`,
		"id\n101000000000001.00\n":                      "row 2: id \"101000000000001.00\" is a decimal number",
		"id\n\"101,000,000,000,001\"\n":                 "is a decimal number",
		"id\n10100000000000000000\n":                    "is a decimal number",
		"id\n12345678901234a6\n1234567890123450\n":      `row 3: id "1234567890123450" looks rounded`,
		"id,feeder\na1,1.01E+14\n":                      `row 2: feeder "1.01E+14" is a rounded number`,
		"id,note\na1,\"x\ny\"\n\nzz,\n":                 `row 4: id "zz"`,
		"id,note\na1,\"open\na2,x\na3,x\n":              "row 2: a cell opens a quote",
		"id,feeder\n,North\n":                           "row 2: the id is empty",
		"id\n0101000000000001\n(2 rows)\n":              "row 3: ",
		"id,feeder\n0101000000000001,North\n---,Mill\n": "row 3: ",
		"id,ID\n1,2\n":                                  "two columns named",
		"ID,Serial\n1,0101000000000001\n":               `column "ID" or in "Serial"`,
		"ID,Gateway\n1,17\n2,18\n":                      `column "ID" or in "Gateway"`,
		"serial,feeder\na1,North\n":                     "--column",
		"id,feeder\n":                                   "no ids",
		"":                                              "no ids",
		"PK\x03\x04rest":                                "workbook",
		strings.Repeat("zz\n", maxProblemsShown+5):      "and 5 more bad rows",
	} {
		if entries, err := read(text); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: got %s, %v; want an error with %q", text, summary(entries), err, want)
		}
	}
}

func TestIDEndingInZeroIsAcceptedOnEvidenceOrTrust(t *testing.T) {
	for _, intact := range []string{"1234567890123451", "0101000000000010"} {
		if _, err := read("1234567890123450\n" + intact); err != nil {
			t.Errorf("beside %s: %v", intact, err)
		}
	}
	if _, err := Read(strings.NewReader("1234567890123450"), ReadOptions{TrustIDs: true}); err != nil {
		t.Errorf("with TrustIDs: %v", err)
	}
}

func TestShortDecimalIDAmongFullOnesIsDoubted(t *testing.T) {
	entries, err := read("01010000000001a1\n10100000000010\n") // was 01010000000001e1
	if err != nil || entries[0].Doubt != "" || !strings.Contains(entries[1].Doubt, "spreadsheet") {
		t.Fatalf("got %+v, %v", entries, err)
	}
}

func TestNamedColumn(t *testing.T) {
	const file = "id,Serial No,Circuit\n1,a7,North\n"
	inventory, err := Read(strings.NewReader(file), ReadOptions{IDColumn: "serial no", FeederColumn: "circuit"})
	if err != nil || summary(inventory.Entries) != "00000000000000a7 North" {
		t.Fatalf("got %+v, %v", inventory, err)
	}
	for _, options := range []ReadOptions{{IDColumn: "bay"}, {FeederColumn: "bay"}} {
		if _, err := Read(strings.NewReader(file), options); err == nil || !strings.Contains(err.Error(), `no column is named "bay"`) {
			t.Errorf("%+v: got %v", options, err)
		}
	}
}

func TestFeedersAreGroupedAsStaffMeanThem(t *testing.T) {
	const ungrouped = "0000000000000000/16"
	for cells, want := range map[string]string{
		"North Ridge,NORTH RIDGE,north  ridge": "North Ridge,North Ridge,North Ridge",
		"North,,,Mill,":                        "North,North,North,Mill,Mill",
		"North,North,,Mill":                    "North,North," + ungrouped + ",Mill",
		"North,North.,Ｎｏｒｔｈ":                   "North,North,North",
		",North":                               ungrouped + ",North",
		"Total Energy Park,":                   "Total Energy Park,Total Energy Park",
	} {
		file := "feeder,id\n"
		for i, cell := range strings.Split(cells, ",") {
			file += fmt.Sprintf("%s,a%d\n", cell, i)
		}
		entries, err := read(file)
		var got []string
		for _, entry := range entries {
			got = append(got, entry.Feeder)
		}
		if err != nil || strings.Join(got, ",") != want {
			t.Errorf("%s: got %q, %v", cells, got, err)
		}
	}
}

func TestBadRowsAreListedAndTheRestRead(t *testing.T) {
	inventory, err := readInventory("Feeder,Gateway ID\nNorth,TBD\n,0101000000000001\nMill,\n,1.01E+14\n,0102000000000001\n")
	if err != nil || summary(inventory.Entries) != "0101000000000001 North, 0102000000000001 Mill" {
		t.Fatalf("got %+v, %v", inventory, err)
	}
	if bad := inventory.BadRows; len(bad) != 3 || bad[0].Row != 2 || bad[1].Row != 4 || bad[2].Row != 5 {
		t.Errorf("bad rows: %+v", bad)
	}
}

func TestEveryGuessIsNoted(t *testing.T) {
	for text, want := range map[string]string{
		"id,feeder\na1,North\n":            "",
		"TBD,Mill\nid,feeder\na1,North\n":  `Row 1 was taken for a title, and is not audited: "TBD,Mill"`,
		"ID,Gateway\n1,a1\n":               `from column "Gateway", since "ID"`,
		"ID,Gateway EUI\nb1,a1\n":          `those in "Gateway EUI"`,
		"id,Feeder voltage\na1,11\n":       `"Feeder voltage", name it with --feeder-column`,
		"id,feeder\na1,North\na2,\n":       "as merged cells do: 1 in all",
		"id,feeder\na1,North\n\nTotal,1\n": "the first in row 4",
	} {
		inventory, err := readInventory(text)
		if err != nil {
			t.Fatalf("%q: %v", text, err)
		}
		if notes := strings.Join(inventory.Notes, " "); !strings.Contains(notes, want) || (notes == "") != (want == "") {
			t.Errorf("%q: got %q, want %q", text, notes, want)
		}
	}
}

type endless struct{}

func (endless) Read(p []byte) (int, error) { return len(p), nil }

func TestLimits(t *testing.T) {
	for want, file := range map[string]io.Reader{
		"larger than 64 MiB":     endless{},
		"line 2 is longer":       strings.NewReader("a\n" + strings.Repeat(",", MaxLineBytes+1)),
		"more than 1000000 rows": strings.NewReader(strings.Repeat("a\n", MaxRows+1)),
	} {
		if _, err := Read(file, ReadOptions{}); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func FuzzRead(f *testing.F) {
	f.Add("id;feeder\n=\"0101\";\"a\nb\"\n")
	f.Fuzz(func(t *testing.T, text string) {
		inventory, err := readInventory(text)
		if err != nil {
			return
		}
		var file strings.Builder
		if err := inventory.WriteCSV(&file, newReport(inventory, nil)); err != nil {
			t.Fatal(err)
		}
		lines, err := csv.NewReader(strings.NewReader(file.String())).ReadAll()
		if err != nil || len(inventory.Entries) == 0 || len(lines) != 1+len(inventory.Entries)+len(inventory.BadRows) {
			t.Fatalf("%+v gave %d lines, %v", inventory, len(lines), err)
		}
	})
}

func TestACommentMayHaveCommasWhereverTheIDsAre(t *testing.T) {
	const rows = "name,id\nBay 1,0101000000000001\n# Checked in May, by the north crew, 2027\n# 2 pole,0101000000000002\n"
	if entries, err := read(rows); err != nil || len(entries) != 2 {
		t.Errorf("got %s, %v", summary(entries), err)
	}
	for _, spoiled := range []string{"010100000000000g", "1.01E+14", "#N/A"} {
		if _, err := read(rows + "# 3 pole," + spoiled + "\n"); err == nil {
			t.Errorf("a gateway with the id %s passes for a comment", spoiled)
		}
	}
}
