package audit

import (
	"context"
	"encoding/csv"
	"errors"
	"iter"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/internal/ways/directorytest"
)

// agent is a fake that fails after some pages.
type agent struct {
	*directorytest.Fake
	failAfterPages int64
}

var errAgentGone = errors.New("the agent is gone")

func (a agent) Range(ctx context.Context, r fernmoor.Range, limit int) (fernmoor.Page, error) {
	if a.Pages.Load() >= a.failAfterPages {
		return fernmoor.Page{}, errAgentGone
	}
	return a.Fake.Range(ctx, r, limit)
}

func inventoryOf(members []fernmoor.Peer, every int) (entries []Entry) {
	for i := 0; i < len(members); i += every {
		entries = append(entries, Entry{Row: i + 1, ID: members[i].ID, Feeder: members[i].ID.String()[:4]})
	}
	return entries
}

func audit(t *testing.T, directory Directory, entries []Entry) (Report, error) {
	return Run(t.Context(), directory, &Inventory{Entries: entries, feederBits: DefaultFeederBits}, func(int, int) {})
}

func TestWholeFleetTakesPagesNotLookups(t *testing.T) {
	fleet := directorytest.NewFake(1500, 40)
	entries := inventoryOf(fleet.Members, 1)
	fleet.Remove(directorytest.FeederID(1, 1), directorytest.FeederID(2, 40), directorytest.FeederID(1500, 40))
	report, err := audit(t, fleet, entries)
	if want := (Tally{Found: 59997, NotFound: 3}); err != nil || report.Total != want {
		t.Fatalf("got %+v, %v; want %+v", report.Total, err, want)
	}
	if got := report.Feeders[1]; got.Name != "0102" || got.Tally != (Tally{Found: 39, NotFound: 1}) {
		t.Errorf("second feeder: %+v", got)
	}
	if got := report.Gateways[1]; got.Address != fleet.Members[0].Address {
		t.Errorf("second row: %+v", got)
	}
	if fleet.Pages.Load() > 300 || fleet.Singles.Load() > 0 {
		t.Errorf("took %d pages and %d lookups", fleet.Pages.Load(), fleet.Singles.Load())
	}
}

func TestSampleTakesABatchNotTheWholeFleet(t *testing.T) {
	fleet := directorytest.NewFake(1500, 40)
	report, err := audit(t, fleet, inventoryOf(fleet.Members, 100))
	if err != nil || report.Total != (Tally{Found: 600}) || len(report.Unlisted) > 0 || !strings.Contains(report.Notes[0], "sample") {
		t.Fatalf("got %+v, %q, %v", report.Total, report.Notes, err)
	}
	if listed := fleet.Listed.Load(); listed > 1000 {
		t.Errorf("pages listed %d gateways to settle 600", listed)
	}
}

// timedAgent answers each request after a round trip, and counts them. The agent paces the ids of a batch, so that is one request.
type timedAgent struct {
	*directorytest.Fake
	requests, batches atomic.Int64
}

func (a *timedAgent) serve() {
	a.requests.Add(1)
	time.Sleep(100 * time.Millisecond)
}

func (a *timedAgent) Range(ctx context.Context, r fernmoor.Range, limit int) (fernmoor.Page, error) {
	a.serve()
	return a.Fake.Range(ctx, r, limit)
}

func (a *timedAgent) Lookups(ctx context.Context, batch fernmoor.Batch) iter.Seq2[fernmoor.Result, error] {
	a.batches.Add(1)
	a.serve()
	return a.Fake.Lookups(ctx, batch)
}

func TestAnAuditAsksAtAQuarterOfTheBudgetAtMost(t *testing.T) {
	for _, every := range []int{1, 100} {
		synctest.Test(t, func(t *testing.T) {
			fleet, began := &timedAgent{Fake: directorytest.NewFake(1500, 40)}, time.Now()
			if report, err := audit(t, fleet, inventoryOf(fleet.Members, every)); err != nil || report.Total.Found != len(fleet.Members)/every {
				t.Fatalf("got %+v, %v", report.Total, err)
			}
			if rate := float64(fleet.requests.Load()) / time.Since(began).Seconds(); rate > 80 || fleet.batches.Load() > 1 {
				t.Errorf("one id in %d: %.0f requests a second, of a budget of 320, and %d batches", every, rate, fleet.batches.Load())
			}
		})
	}
}

func TestLiveGatewaysThatTheFileLacksAreReported(t *testing.T) {
	fleet := directorytest.NewFake(100, 40)
	m := fleet.Members
	for name, c := range map[string]struct{ listed, lacking []fernmoor.Peer }{
		"the ends and a whole feeder": {slices.Concat(m[1:400], m[440:3999]), slices.Concat(m[:1], m[400:440], m[3999:])},
		"one feeder":                  {m[40:79], m[79:80]},
		"two feeders far apart":       {slices.Concat(m[1:40], m[3960:3999]), slices.Concat(m[:1], m[3999:])},
	} {
		report, err := audit(t, fleet, inventoryOf(c.listed, 1))
		if err != nil || report.Total != (Tally{Found: len(c.listed)}) || !slices.Equal(report.Unlisted, c.lacking) {
			t.Errorf("%s: got %+v, %v, %v", name, report.Total, report.Unlisted, err)
		}
	}
}

func TestOnlyWhatIsUnsureStaysUndecided(t *testing.T) {
	fleet := directorytest.NewFake(3, 20)
	entries := inventoryOf(fleet.Members, 1)
	unsure, absent := directorytest.FeederID(2, 5), directorytest.FeederID(3, 5)
	fleet.Remove(unsure, absent)
	fleet.Repairing = []fernmoor.Range{fernmoor.Prefix(unsure, 16)}
	report, err := audit(t, fleet, entries)
	if err != nil || report.Total != (Tally{Found: 58, NotFound: 1, Undecided: 1}) {
		t.Fatalf("got %+v, %v", report.Total, err)
	}
	if got := report.Gateways[24]; got.Outcome != Undecided || !strings.Contains(got.Note, "repaired") {
		t.Errorf("the unsure row: %+v", got)
	}
}

func TestFindingsSurviveALostAgent(t *testing.T) {
	fleet := directorytest.NewFake(100, 40)
	report, err := audit(t, agent{fleet, 3}, inventoryOf(fleet.Members, 1))
	if total := report.Total; !errors.Is(err, errAgentGone) || total.Found == 0 || total.NotFound != 0 || total.All() != 4000 {
		t.Fatalf("got %+v, %v", total, err)
	}
}

func TestCutOffAgentDeniesNobody(t *testing.T) {
	fleet := directorytest.NewFake(4, 40)
	entries := inventoryOf(fleet.Members, 1)
	fleet.Members, fleet.Partitioned = fleet.Members[:2], true
	if report, err := audit(t, fleet, entries); err != nil || !report.Partitioned || report.Total != (Tally{Found: 2, Undecided: 158}) {
		t.Fatalf("got %+v, %v", report.Total, err)
	}
}

func TestRepeatedIDCountsOnceAndKeepsItsRow(t *testing.T) {
	report := newReport(&Inventory{Entries: []Entry{{Row: 2, ID: 7}, {Row: 3, ID: 7}}}, map[fernmoor.ID]Finding{7: {Outcome: Found}})
	if report.Total.All() != 1 || report.Gateways[1].Repeats != 2 {
		t.Fatalf("got %+v", report)
	}
}

func csvOf(t *testing.T, text string, unlisted ...fernmoor.Peer) string {
	inventory, err := readInventory(text)
	if err != nil {
		t.Fatal(err)
	}
	var file strings.Builder
	report := newReport(inventory, nil)
	report.Unlisted = unlisted
	if err := inventory.WriteCSV(&file, report); err != nil {
		t.Fatal(err)
	}
	return file.String()
}

func TestCSVHoldsNoFormulaAndReadsBack(t *testing.T) {
	for cell, want := range map[string]string{
		"=1+1": "'=1+1", "+1+1": "'+1+1", "-1+1": "'-1+1", "@SUM(A1)": "'@SUM(A1)", "a;=1+1": "a;'=1+1",
		"0101000000000000": "'0101000000000000", "North-East": "North-East",
		"-1e1": "'-1e1", "-1.5+A1": "'-1.5+A1", "-1;=A1": "'-1;'=A1", "--1": "'--1", "-": "'-",
	} {
		file := csvOf(t, "id,feeder,"+cell+"\n0x1234567890123450,"+cell+","+cell)
		lines, err := csv.NewReader(strings.NewReader(file)).ReadAll()
		if err != nil || lines[1][2] != want || lines[0][7] != want || lines[1][7] != want {
			t.Errorf("%q: got %q, %v; want %q", cell, lines, err, want)
		}
		if again, err := read(file); err != nil || again[0].ID != 0x1234567890123450 {
			t.Errorf("read back %+v, %v", again, err)
		}
	}
}

func TestCSVKeepsTheUsersColumns(t *testing.T) {
	live := directorytest.NewFake(1, 2).Members[1]
	file := csvOf(t, "ID,Gateway ID,Feeder,Status,Longitude\n1,0101000000000001,North,in service,-3.19\n2,TBD,North,planned\nTotal,2\n", live)
	const want = "\ufeff" + `row,id,feeder,status,address,note,repeats_row,ID (inventory),Gateway ID,Status (inventory),Longitude
2,0x0101000000000001,North,,,,,1,'0101000000000001,in service,-3.19
3,,North,bad_row,,"id ""TBD"" holds 't', which is not a hex digit",,2,TBD,planned,
,0x0101000000000002,0101000000000000/16,unlisted,10.0.0.2:7470,,,,0x0101000000000002,,
`
	if file != want {
		t.Errorf("got\n%s", file)
	}
	if again, err := readInventory(file); err != nil || len(again.Entries) != 2 || again.Entries[1].ID != live.ID || again.Entries[1].Feeder == "North" {
		t.Errorf("read back %+v, %v", again, err)
	}
}
