package audit

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// export writes ids as one of the utility's tools might, with some stray quotes.
func export(random *rand.Rand, ids []skipplus.ID, separator string) (lines []string) {
	pick := func(choices ...string) string { return choices[random.IntN(len(choices))] }
	order, spelling := random.Perm(3), pick("%s", "0x%s", `="%s"`, `"%s"`)
	line := func(cells ...string) {
		lines = append(lines, cells[order[0]]+separator+cells[order[1]]+separator+cells[order[2]])
	}
	if separator == "" {
		line = func(cells ...string) { lines = append(lines, cells[0]) }
	}
	line(pick("id", "Gateway ID", "EUI", "## Gateway ##"), "Feeder", "Remark")
	for _, id := range ids {
		remark := "ok"
		if random.IntN(5) == 0 {
			remark = pick(`"behind the barn`, `pole 6"`, `6" pole`, "\"two\nlines\"", "Total", "id")
		}
		line(fmt.Sprintf(spelling, id), pick("Mill Lane", "Total Energy Park", "Ash Count"), remark)
		if random.IntN(12) == 0 {
			lines = append(lines, pick("", "Grand Count"+separator+"6", `# spurs "North", "South" and the quarry`, `# "open`))
		}
	}
	return lines
}

func TestNoIDIsLostWithoutAWord(t *testing.T) {
	const seeds = 5000
	whole := 0
	for seed := range uint64(seeds) {
		random := rand.New(rand.NewPCG(seed, 0))
		var ids []skipplus.ID
		var lines []string
		separators := []string{",", ",", ";", "\t", ""}
		separator := separators[random.IntN(len(separators))]
		for range 1 + random.IntN(2) {
			first := len(ids)
			for range 1 + random.IntN(5) {
				ids = append(ids, skipplus.ID(0x01010000000000a0+len(ids)))
			}
			if random.IntN(4) == 0 {
				separator = separators[random.IntN(len(separators))]
			}
			lines = append(lines, export(random, ids[first:], separator)...)
		}
		switch random.IntN(3) {
		case 0:
			slices.Sort(lines)
		case 1:
			random.Shuffle(len(lines), func(i, j int) { lines[i], lines[j] = lines[j], lines[i] })
		}
		text := strings.Join(lines, "\n")
		entries, err := read(text)
		if err != nil {
			continue
		}
		whole++
		for _, id := range ids {
			if !slices.ContainsFunc(entries, func(e Entry) bool { return e.ID == id }) {
				t.Fatalf("seed %d: %s is lost, with no error or bad row, from\n%s", seed, id, text)
			}
		}
	}
	if whole < seeds/4 {
		t.Errorf("only %d of %d files were read with no complaint", whole, seeds)
	}
}

func TestRearrangedFilesReadWhole(t *testing.T) {
	for name, text := range map[string]string{
		"sorted":               "Ash,0101000000000001\nFeeder,Gateway ID\nMill,01020000000000a2\n",
		"at the end":           "Ash,0101000000000001\nMill,01020000000000a2\nfeeder,id\n",
		"joined":               "Feeder,EUI\nAsh,0101000000000001\nFeeder,Gateway ID\nMill,01020000000000a2\n",
		"joined the other way": "Feeder,Gateway ID\nAsh,0101000000000001\nFeeder,EUI\nMill,01020000000000a2\n",
		"counts":               "Feeder,id\nAsh,0101000000000001\nAsh Count,1\nMill,01020000000000a2\nMill Count,1\nGrand Count,2\n",
		"titles":               "Under 0100000000000000/8\nMay,2027\nFeeder,id\nAsh,0101000000000001\nMill,01020000000000a2\n",
		"a remark":             "Feeder,id,note\nAsh,0101000000000001,\"new,\nwas 0101000000000009 till May\"\nMill,01020000000000a2\n",
	} {
		if entries, err := read(text); err != nil || summary(entries) != "0101000000000001 Ash, 01020000000000a2 Mill" {
			t.Errorf("%s: got %s, %v", name, summary(entries), err)
		}
	}
	for _, title := range []string{"Feeder:,F12", "Dec,2026", "list,2026-Q4-gateways", "list,2027-01-06-export.csv", "list,FY27-asset-register", "export,20270106155417", "at,2027-01-06T15:54:17", "Revision,B", "Export 123e4567-e89b-12d3-a456-426614174000", "# replaced 0101000000000009 in May"} {
		if entries, err := read(title + "\nFeeder,id\nAsh,0101000000000001\n"); err != nil || len(entries) != 1 {
			t.Errorf("under %q: got %s, %v", title, summary(entries), err)
		}
	}
	for _, list := range []string{"# sorted by feeder, id\n1\n2\n", "1\n# Mill Lane; gateway ID\n2;\n", "#,id\n7,a1\n8,a2\n", "1\n## Gateway ##\n2\n# end\n", "1\n# spurs \"North\", \"South\" and more\n2\n", "1\nid\n2\n"} {
		if entries, err := read(list); err != nil || len(entries) != 2 {
			t.Errorf("%q: got %s, %v", list, summary(entries), err)
		}
	}
}

func TestRowsThatCouldHideAGatewayAreReported(t *testing.T) {
	for text, want := range map[string]string{
		"id,note\na1,\"open\na2,x\na3,pole 6\"\n":                                                                  `row 2: a quoted cell holds "a2"`,
		"Ash,0101000000000001\nAsh,TBD\nfeeder,id\n":                                                               `row 2: id "TBD"`,
		"Ash,01010000000O0fff\nfeeder,id\nMill,0101000000000002\n":                                                 "row 1: ",
		"Ash,0101000000000001\nAsh,\nfeeder,id\n":                                                                  "row 2: the id is empty",
		"0101000000000001\n0101000000000fe7 (spare)\nid\n":                                                         "row 2: ",
		"0101000000000001\nTBD\nid\n":                                                                              "row 2: ",
		"0101000000000fe7 (spare),\nid,feeder\n0101000000000002,Mill\n":                                            "row 1: ",
		"O101000000000fe7*\nid\n0101000000000002\n":                                                                "row 1: ",
		"id,note\n1,\"open\n2,pole 6\"\n3,x\n":                                                                     `row 2: a quoted cell holds "2"`,
		"feeder,id\nAsh,17\nTotal Energy Park,18\n":                                                                "row 3: this could be a total",
		"Ash;0101000000000001\nfeeder,id\nMill,0101000000000002\n":                                                 "row 1: ",
		"id,feeder\n0101000000000001,Ash0101000000000002,Mill\n":                                                   "row 2: the row has more cells",
		"id,Partner\n0101000000000001,02010000000000a2\n":                                                          `or in "Partner"`,
		"id,EUI\n0101000000000001,\n0101000000000002,101000000000003\n":                                            `or in "EUI"`,
		"id,note\n0101000000000001,\n0101000000000002 (spare),Total\n":                                             "row 3: ",
		"id,note\n0101000000000001,\nspare 0101000000000002,Count\n":                                               "row 3: ",
		"0101000000000001\n0101000000000002 not in total\n":                                                        "row 2: ",
		"Site,id\nAsh,00020001000000a2\nTotal Garage,O002000100000009\n":                                           "row 3: ",
		"Site,id\nAsh,00020001000000a2\nTotal,2000100000009\n":                                                     "row 3: ",
		"Site,id,note\nAsh,00020001000000a2,\"gate\nMill,2000100000009,12\"\n":                                     "row 2: a quoted cell",
		"id,Partner\n00020001000000a2,2000100000009\n":                                                             `or in "Partner"`,
		"Site,Uplink,id,note\nA,00020001000000a1,00020001000000a1,\nB, north,00020001000000a1,00020001000000a2,\n": "row 3: the row has more",
		"id,feeder\n0101000000000001,Mill\n0101000000000002,\"\n0101000000000003,\"\n":                             "row 3: a quoted cell",
		"feeder\tid\nMill\ta1\n\"\ta2\n\"\ta3\n":                                                                   `row 3: a quoted cell holds "a2"`,
		"id,Feeder,Feeder Gateway ID\n0101000000000001,Mill,0101000000000012\n":                                    `or in "Feeder Gateway ID"`,
		"id,Partner\n0101000000000001,02010000000000a2 (spare)\n":                                                  `which has 02010000000000a2`,
		"id,Partner\n0101000000000001,spare: 0101 0000 0000 0002\n":                                                `or in "Partner"`,
		"id,Partners\n0101000000000001,0101000000000001 / 0101000000000002\n":                                      `which has 0101000000000002`,
		"id,note\n0101000000000001,0x0101000000000002 too\n":                                                       `or in "note"`,
		"id,note\na1,\na2 (spare),Sum\n":                                                                           "row 3: ",
		"id,feeder\n0101000000000001,Ash\nTotal,0101000000000002\n":                                                `row 3: id "Total"`,
	} {
		if entries, err := read(text); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: got %s, %v; want an error with %q", text, summary(entries), err, want)
		}
	}
}

func TestOtherColumnsStopNoAuditIfTheyHideNoGateway(t *testing.T) {
	const file = "id,Relay,IMEI,Feeder prefix\n0101000000000001,0101000000000002,356938035643809,0101000000000000\n" +
		"\"0101000000000002\n\",under 0102000000000000/16,SIM 8944100012345678,123e4567-e89b-12d3-a456-426614174000\n"
	if entries, err := read(file); err != nil || len(entries) != 2 {
		t.Errorf("got %s, %v", summary(entries), err)
	}
	v, err := Read(strings.NewReader("id,Partner\n0101000000000001,02010000000000a2\n"), ReadOptions{IDColumn: "id"})
	if err != nil || len(v.Entries) != 1 || !strings.Contains(strings.Join(v.Notes, " "), `"Partner" is not audited`) {
		t.Errorf("with the column chosen: got %+v, %v", v, err)
	}
	v, err = Read(strings.NewReader("id,Remarks\n0101000000000001,was 0101000000000009 till May\n"), ReadOptions{})
	if err != nil || !strings.Contains(strings.Join(v.Notes, " "), `"Remarks" is not audited`) {
		t.Errorf("with an id that a remark mentions: got %+v, %v", v, err)
	}
}

func TestAnIDThatHasLostItsZerosIsNoTitle(t *testing.T) {
	if entries, err := read("Ash,2000100000009\nFeeder,id\nMill,00020001000000a2\n"); err != nil || len(entries) != 2 {
		t.Errorf("got %s, %v", summary(entries), err)
	}
}

func TestDittoMarksLoseNoIDWithoutAWord(t *testing.T) {
	for seed := range uint64(2000) {
		random := rand.New(rand.NewPCG(seed, 1))
		separator, order := string(separators[random.IntN(len(separators))]), random.Perm(3)
		line := func(cells ...string) string {
			return strings.Join([]string{cells[order[0]], cells[order[1]], cells[order[2]]}, separator) + "\n"
		}
		text, count, first := line("id", "feeder", "type"), 2+random.IntN(6), []skipplus.ID{0xa1, 0x01010000000000a1}[random.IntN(2)]
		for i := range count {
			cells := []string{fmt.Sprintf("%x", uint64(first)+uint64(i)), "Mill", "recloser"}
			if column := random.IntN(len(cells)); column > 0 && i > 0 {
				cells[column] = `"`
			}
			text += line(cells...)
		}
		if entries, err := read(text); err == nil && len(entries) != count {
			t.Fatalf("seed %d: only %s, with no error or bad row, from\n%s", seed, summary(entries), text)
		}
	}
}
