package check_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestTheTimelineLeavesOutWhatTheAnswersDoAndThePageSaysSo(t *testing.T) {
	h := newHistory(fleetSize)
	h.crash()
	for range 3 {
		h.lookup(11*sec, 0, 6, h.found(6, 2))
	}
	h.lookup(11*sec, 0, 5, retry)    // The target is dead, which counts.
	h.lookup(11*sec, 5, 0, noAnswer) // The origin is, which does not.
	r := h.check(t)
	requireFigures(t, map[string][2]float64{
		"counted": {float64(r.Answers.Count), 4}, "left out": {float64(r.LeftOut.OriginNotReady.Count), 1},
		"left out in that second": {float64(r.Timeline[11].LeftOut), 1},
		"table":                   {r.Answers.WorstWindowIn3S, 0.75}, "chart": {*r.Timeline[11].AnsweredIn3S, 0.75},
	})
	dir := t.TempDir()
	if err := r.Save(dir); err != nil {
		t.Fatal(err)
	}
	page, err := os.ReadFile(filepath.Join(dir, "report.html"))
	for _, want := range []string{"leave out 1 of them", "joining or had stopped<td>1<td>1", "75.00%", "no partition was healed"} {
		if !strings.Contains(string(page), want) {
			t.Errorf("the page lacks %q: %v", want, err)
		}
	}
}
