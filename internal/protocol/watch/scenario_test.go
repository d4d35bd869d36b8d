package watch

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"

	"fernmoor.example/fernmoor/internal/protocol/coretest"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// TestScenarios plays the files in testdata. Each command is followed by a short time, or that given as for=.
// The output names the gateways that were asked, the searches and the events.
func TestScenarios(t *testing.T) {
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		r, tag := newRig(t), uint64(0)
		datadriven.RunTest(t, path, func(t *testing.T, d *datadriven.TestData) string {
			ids, period := coretest.IDs(d), moment
			d.MaybeScanArgs(t, "for", &period)
			switch d.Cmd {
			case "start":
				r.start(ids...)
			case "crash":
				r.stop(ids...)
			case "news-from":
				r.news(ids[0])
			case "watch":
				tag++
				if err := r.watch(tag, skipplus.Range{From: ids[0], To: ids[1]}); err != nil {
					t.Fatal(err)
				}
			case "close-last":
				r.watcher.Close(tag)
			case "lose-link", "regain-link":
				r.deaf = d.Cmd == "lose-link"
			default:
				t.Fatalf("there is no command %q", d.Cmd)
			}
			return r.describe(period)
		})
	})
}

func (r *rig) describe(period time.Duration) string {
	var asked []string
	r.searched = nil
	for _, l := range r.run(period) {
		if _, ok := l.message.(*wire.Subscribe); ok && !slices.Contains(asked, coretest.Place(l.to)) {
			asked = append(asked, coretest.Place(l.to))
		}
	}
	var out strings.Builder
	for i, list := range [][]string{asked, r.searched, r.events} {
		if len(list) > 0 {
			fmt.Fprintf(&out, "%s: %s\n", [...]string{"asked", "searched", "events"}[i], strings.Join(list, ", "))
		}
	}
	r.events = nil
	return out.String()
}
