package audit

import (
	"fmt"
	"io"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"
)

func read(text string) ([]Entry, error) {
	return Read(strings.NewReader(text), ReadOptions{FeederBits: DefaultFeederBits})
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

func TestListIsGroupedByPrefix(t *testing.T) {
	entries, err := read("# May, north; all\n0101000000000001\n\n\"0102000000000001\"\n1e10\n")
	want := "0101000000000001 0101000000000000/16, 0102000000000001 0102000000000000/16, 0000000000001e10 0000000000000000/16"
	if err != nil || summary(entries) != want {
		t.Fatalf("got %s, %v; want %s", summary(entries), err, want)
	}
}

func TestBadFilesAreRefusedWithRowAndCause(t *testing.T) {
	for text, want := range map[string]string{
		"id\na1\n1.01E+14\n":                       `row 3: id "1.01E+14" is a rounded number`,
		"id;x\n1,01E+14;a\n":                       `row 2: id "1,01E+14" is a rounded number`,
		"a1\n1,01E+14\n":                           "row 2 has several cells",
		"1E+10\n":                                  `row 1: id "1E+10" is a rounded number`,
		"id\n101000000000001.00\n":                 "row 2: id \"101000000000001.00\" is a decimal number",
		"id\n\"101,000,000,000,001\"\n":            "is a decimal number",
		"id\n10100000000000000000\n":               "is a decimal number",
		"id\n12345678901234a6\n1234567890123450\n": `row 3: id "1234567890123450" looks rounded`,
		"id,feeder\na1,1.01E+14\n":                 `row 2: feeder "1.01E+14" is a rounded number`,
		"id,note\na1,\"x\ny\"\n\nzz,\n":            `row 4: id "zz"`,
		"id,note\na1,\"open\na2,x\na3,x\n":         "row 2: a cell opens a quote",
		"id,feeder\n,North\n":                      "row 2: the id is empty",
		"id,feeder\na1,S\xfcd\n":                   `save the file as "CSV UTF-8"`,
		"id,ID\n1,2\n":                             "two columns named",
		"serial,feeder\na1,North\n":                "--column",
		"id,feeder\n":                              "no ids",
		"":                                         "no ids",
		"PK\x03\x04rest":                           "workbook",
		strings.Repeat("zz\n", maxProblemsShown+5): "and 5 more bad rows",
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
	entries, err := Read(strings.NewReader("id,Serial No\n1,a7\n"), ReadOptions{IDColumn: "serial no"})
	if err != nil || entries[0].ID != 0xa7 {
		t.Fatalf("got %+v, %v", entries, err)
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
		if entries, err := read(text); (err == nil) == (len(entries) == 0) {
			t.Fatalf("got %d entries and error %v", len(entries), err)
		}
	})
}
