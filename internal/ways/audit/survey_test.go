package audit

import (
	"context"
	"encoding/csv"
	"errors"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/internal/ways/directorytest"
)

// agent gives the fake a client's Status, and can fail after some pages.
type agent struct {
	*directorytest.Fake
	failAfterPages int64
}

var errAgentGone = errors.New("the agent is gone")

func (a agent) Status(context.Context) (fernmoor.Status, error) { return a.Self, nil }

func (a agent) Range(ctx context.Context, r fernmoor.Range, limit int) (fernmoor.Page, error) {
	if a.failAfterPages > 0 && a.Pages.Load() >= a.failAfterPages {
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

// audit runs on a fake clock, and returns how long the pacing made it take.
func audit(t *testing.T, directory Directory, entries []Entry) (report Report, took time.Duration, err error) {
	synctest.Test(t, func(t *testing.T) {
		start := time.Now()
		report, err = Run(t.Context(), directory, entries, func(int, int) {})
		took = time.Since(start)
	})
	return report, took, err
}

func TestWholeFleetTakesPagesNotLookups(t *testing.T) {
	fleet := directorytest.NewFake(1500, 40)
	entries := inventoryOf(fleet.Members, 1)
	fleet.Remove(directorytest.FeederID(1, 1), directorytest.FeederID(2, 40), directorytest.FeederID(1500, 40))
	report, _, err := audit(t, agent{Fake: fleet}, entries)
	if want := (Tally{Found: 59997, NotFound: 3}); err != nil || report.Total != want {
		t.Fatalf("got %+v, %v; want %+v", report.Total, err, want)
	}
	if got := report.Feeders[1]; got.Name != "0102" || got.Tally != (Tally{Found: 39, NotFound: 1}) {
		t.Errorf("second feeder: %+v", got)
	}
	if got := report.Gateways[1]; got.Address != fleet.Members[0].Address {
		t.Errorf("second row: %+v", got)
	}
	if fleet.Pages.Load() > 300 || fleet.Lookups.Load() > minIDsToPage {
		t.Errorf("took %d pages and %d lookups", fleet.Pages.Load(), fleet.Lookups.Load())
	}
}

func TestSampleTakesPacedLookupsNotTheWholeFleet(t *testing.T) {
	fleet := directorytest.NewFake(1500, 40)
	report, took, err := audit(t, agent{Fake: fleet}, inventoryOf(fleet.Members, 100))
	if err != nil || report.Total != (Tally{Found: 600}) {
		t.Fatalf("got %+v, %v", report.Total, err)
	}
	if listed := fleet.Listed.Load(); listed > 1000 {
		t.Errorf("pages listed %d gateways to settle 600", listed)
	}
	if rate := float64(fleet.Lookups.Load()) / took.Seconds(); rate > 80.01 {
		t.Errorf("%.0f lookups a second, of a budget of 320", rate)
	}
}

func TestOnlyWhatIsUnsureStaysUndecided(t *testing.T) {
	fleet := directorytest.NewFake(3, 20)
	entries := inventoryOf(fleet.Members, 1)
	unsure, absent := directorytest.FeederID(2, 5), directorytest.FeederID(3, 5)
	fleet.Remove(unsure, absent)
	fleet.Repairing = []fernmoor.Range{fernmoor.Prefix(unsure, 16)}
	report, _, err := audit(t, agent{Fake: fleet}, entries)
	if err != nil || report.Total != (Tally{Found: 58, NotFound: 1, Undecided: 1}) {
		t.Fatalf("got %+v, %v", report.Total, err)
	}
	if got := report.Gateways[24]; got.Outcome != Undecided || !strings.Contains(got.Note, "repaired") {
		t.Errorf("the unsure row: %+v", got)
	}
}

func TestFindingsSurviveALostAgent(t *testing.T) {
	fleet := directorytest.NewFake(100, 40)
	report, _, err := audit(t, agent{fleet, 3}, inventoryOf(fleet.Members, 1))
	if total := report.Total; !errors.Is(err, errAgentGone) || total.Found == 0 || total.NotFound != 0 || total.All() != 4000 {
		t.Fatalf("got %+v, %v", total, err)
	}
}

func TestIsolatedAgentIsNotAsked(t *testing.T) {
	fleet := directorytest.NewFake(1, 10)
	fleet.Self.Neighbors = nil
	report, _, err := audit(t, agent{Fake: fleet}, inventoryOf(fleet.Members, 1))
	if !isRetry(err) || report.Total != (Tally{Undecided: 10}) || fleet.Pages.Load()+fleet.Lookups.Load() != 0 {
		t.Fatalf("got %+v, %v", report.Total, err)
	}
}

func TestRepeatedIDCountsOnceAndKeepsItsRow(t *testing.T) {
	report := newReport([]Entry{{Row: 2, ID: 7}, {Row: 3, ID: 7}}, map[fernmoor.ID]Finding{7: {Outcome: Found}})
	if report.Total.All() != 1 || report.Gateways[1].Repeats != 2 {
		t.Fatalf("got %+v", report)
	}
}

func TestCSVHoldsNoFormulaAndReadsBack(t *testing.T) {
	for feeder, want := range map[string]string{
		"=1+1": "'=1+1", "+1": "'+1", "-1": "'-1", "@SUM(A1)": "'@SUM(A1)", "a;=1+1": "a;'=1+1",
		"0101000000000000": "'0101000000000000", "North-East": "North-East",
	} {
		var file strings.Builder
		entry := Entry{Row: 2, ID: 0x1234567890123450, Feeder: feeder}
		if err := newReport([]Entry{entry}, nil).WriteCSV(&file); err != nil {
			t.Fatal(err)
		}
		lines, err := csv.NewReader(strings.NewReader(file.String())).ReadAll()
		if err != nil || lines[1][2] != want {
			t.Errorf("feeder %q: got %q, %v; want %q", feeder, lines, err, want)
		}
		if again, err := read(file.String()); err != nil || again[0].ID != entry.ID {
			t.Errorf("read back %+v, %v", again, err)
		}
	}
}
