package verdict

import (
	"strings"
	"testing"

	"fernmoor.example/fernmoor/internal/lab/run/scenario"
)

// Each folder is what that release's "fernlab play" wrote.
func TestRecordsOfEarlierReleasesOpen(t *testing.T) {
	for _, release := range []string{"68a61b5", "8ef3dc8", "56ad384"} {
		t.Run(release, func(t *testing.T) {
			s, err := scenario.Load("testdata/stored/scenario")
			if err != nil {
				t.Fatal(err)
			}
			merge := Merge{Dirs: []string{"testdata/stored/" + release}}
			result, err := merge.Judge(s, t.TempDir())
			if err != nil {
				t.Fatal(err)
			}
			if r := result.Report; !r.OK || len(r.Notes) > 0 || r.Lookups.Count != 2 || r.Ranges.Count != 1 || r.Joins.Count != 1 {
				t.Errorf("not all was read:\n%s", r.Summary())
			}
			// These are the figures that 56ad384 itself drew from its record.
			if r := result.Report; release == "56ad384" && (r.Lookups.P50MS != 10.129 || r.Lookups.P99MS != 18.47 || r.Ranges.P50MS != 17.755 || r.Joins.P99MS != 174.274) {
				t.Errorf("the times differ:\n%s", r.Summary())
			}
			s.Fleet[0].RoundDatagrams = 8
			if _, err := merge.Judge(s, t.TempDir()); err == nil || !strings.Contains(err.Error(), "another scenario") {
				t.Errorf("with a gateway's budget changed: %v", err)
			}
		})
	}
}
