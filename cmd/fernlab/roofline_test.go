package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestRooflineIsInTheOutputTheReportAndThePage(t *testing.T) {
	out := t.TempDir()
	for dir, args := range map[string][]string{
		out:                              {"run", "storm:30:1", "--sim", "--roofline", "--out", out},
		filepath.Join(out, "storm-30-1"): {"sweep", "storm", "--gateways", "30", "--seed", "1", "--roofline", "--out", out},
	} {
		code, output := executeForTest(t, args...)
		page, err := os.ReadFile(filepath.Join(dir, "report.html"))
		if code != 0 || err != nil {
			t.Fatalf("%v: exit %d, %v\n%s", args, code, err, output)
		}
		for _, want := range []string{"Steps of damaged feeders", "Steps of joins", "a death", "Offered"} {
			if !strings.Contains(output, want) || !strings.Contains(string(page), want) {
				t.Errorf("%v: the output or the page lacks %q", args, want)
			}
		}
		if r := readReport(t, dir).Roofline; r == nil || len(r.Waits) != 6 || r.Waits[0].P50.FloorMS == 0 {
			t.Errorf("%v: report.json has %+v", args, r)
		}
	}
}
