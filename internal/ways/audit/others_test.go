package audit

import (
	"strings"
	"testing"
)

func TestAColumnOfAddressesOrSIMNumbersStopsNoAudit(t *testing.T) {
	for _, cell := range []string{
		"10.0.0.2", "fd12:3456:789a:1001::2", "[2001:0db8:0000:0000:0000:ff00:0042:8329]:7470", "fe80::1a2b:3c4d:5e6f:7a8b", "fd12:3456:789a:1001::/64",
		"8944 1000 3012 3450 789", "8944-1000-3012-3450-789F", "8944 1000 3012 3450 (spare)", "2.4.1 (build 9f3c2ab17e44d0c1)",
	} {
		// The last ids lie in the districts that those cells begin with.
		for _, more := range []string{"", "fd01000000000001,\n2002000000000001,\n9f01000000000001,\n"} {
			if _, err := read("Gateway ID,Address\n0101000000000001," + cell + "\n" + more); err != nil {
				t.Errorf("%s: %v", cell, err)
			}
		}
	}
}

func TestWhatASpreadsheetHasLeftOfAnIDIsABadRow(t *testing.T) {
	for text, want := range map[string]string{
		"0101000000000001\n#N/A\n# end\n":                                  `row 2: id "#N/A"`,
		"#REF!;;\n0101000000000001;;\n":                                    `row 1: id "#REF!"`,
		"0101000000000001\n#N/A;Mill\n":                                    "row 2 has several cells",
		"0101000000000001\n#BLOCKED!\n":                                    `row 2: id "#BLOCKED!"`,
		"Ash,\"101,000,000,000,001.00\"\nfeeder,id\nMill,0101000000000002": "row 1: ",
		"Ash;101’000’000’000’001\nfeeder;id\nMill;0101000000000002":        "row 1: ",
		"Ash,#N/A\nfeeder,id\nMill,0101000000000002\n":                     `row 1: id "#N/A"`,
		"Ash,\"101,000,000,000,001\"\nfeeder,id\nMill,0101000000000002":    "row 1: ",
		"Ash;2.000.100.000.009\nfeeder;id\nMill;00020001000000a2\n":        "row 1: ",
	} {
		if entries, err := read(text); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: got %s, %v; want an error with %q", text, summary(entries), err, want)
		}
	}
	for _, text := range []string{"# N/A means none\n#\n0101000000000001\n", "#0101000000000009\n#0xa1\n#north, then south\n#keep sorted!\n0101000000000001\n", "Version,2.5\nfeeder,id\nMill,0101000000000002\n", "feeder,id\nMill,0101000000000002\nTotal,#REF!\n"} {
		if entries, err := read(text); err != nil || len(entries) != 1 {
			t.Errorf("%q: got %s, %v", text, summary(entries), err)
		}
	}
}

func TestAnErrorValueIsABadRowInAnyLanguage(t *testing.T) {
	for _, value := range []string{"#WAARDE!", "#N/D!", "#I/T", "#Н/Д", "#¡VALOR!", "#NENÍ_K_DISPOZICI", "#YOK", "#Error", "#Error;;", "#N/A Invalid", "########", `"#NV"`, "#DEAD"} {
		for _, text := range []string{"0101000000000001\n" + value + "\n", value + "\nid\n0101000000000001\n"} {
			if v, err := readInventory(text); err != nil || len(v.Entries) != 1 || len(v.BadRows) != 1 {
				t.Errorf("%q: got %+v, %v", text, v, err)
			}
		}
	}
}

func TestAnIDInGroupsInAnotherColumnIsNeverPassedInSilence(t *testing.T) {
	for cell, told := range map[string]bool{
		"0102-0000-0000-0009-A": true, "Bay 3 0102 0000 0000 0009": true, "0102 0000 0000 0009 0102 0000 0000 000a": true,
		"0201:0000:0000:0009 (spare)": true, "GW-0201-0000-0000-0009": true, "GW-0201000000000009": true, "201000000000009": true, "3.0100000000000002": false, "77c1-93ab-5d02-e417-B": true, "was 02:01:00:00:00:00:00:09": true,
		"fd12:3456:789a:1001::2": false, "[2001:0db8:0000:0000:0000:ff00:0042:8329]:7470": false, "fd12:3456:789a:1001::/64": false,
	} {
		v, err := readInventory("Gateway ID,Standby\n0101000000000001," + cell + "\n")
		if got := err != nil || strings.Contains(strings.Join(v.Notes, ""), "Standby"); got != told {
			t.Errorf("%s: the audit mentions the column: %v", cell, got)
		}
	}
}

func TestACommentMayStandBelowTheHeader(t *testing.T) {
	for text, want := range map[string]int{
		"id,feeder\n# checked in the spring\n0x0101000000000001,Mill\n":         1,
		"id,feeder\n0x0101000000000001,Mill\n# checked, by the crew\n":          1,
		"id,feeder\n0x0101000000000001,Mill\n# 0x0101000000000002,Mill\n":       1,
		"feeder;id\n# checked in the spring;\nMill;0x0101000000000001\n":        1,
		"name,id\n# 5 pole,0x0101000000000002\nSubstation,0x0101000000000001\n": 2,
	} {
		entries, err := read(text)
		if err != nil || len(entries) != want {
			t.Errorf("%q: got %s, %v", text, summary(entries), err)
		}
	}
}
