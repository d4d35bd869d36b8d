package detector_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/datadriven"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/coretest"
	"fernmoor.example/fernmoor/internal/protocol/peer"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// TestScenarios plays the files in testdata against gateway 2000, whose neighbors echo in 90 ms. After each command as
// long passes as "for" says. The output is each change in a neighbor's state, and how many gateways got each kind of word.
func TestScenarios(t *testing.T) {
	states := [...]string{peer.Alive: "alive", peer.Suspect: "suspect", peer.Presumed: "presumed dead", peer.Dead: "dead", peer.Abandoned: "abandoned"}
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		o := newObserver(t)
		neighbors := slices.Clone(o.Table.Neighbors)
		shown := make([]peer.State, len(neighbors))
		datadriven.RunTest(t, path, func(t *testing.T, d *datadriven.TestData) string {
			var out strings.Builder
			var period base.Time
			d.MaybeScanArgs(t, "for", &period)
			o.sent = nil
			o.play(t, d)
			for began := o.Self.Now; o.Self.Now < began+period; {
				o.step()
				for i, n := range neighbors {
					if n.State() != shown[i] {
						shown[i] = n.State()
						fmt.Fprintf(&out, "%v: %d is %s\n", o.Self.Now-began, n.ID, states[n.State()])
					}
				}
			}
			for _, word := range [][]string{{"Sync", "Lag"}, {"Suspect", "IDs"}, {"Seek"}, {"Verdict"}} {
				if told := o.receivers(with(word[0], word[1:]...)); len(told) > 0 {
					fmt.Fprintf(&out, "%s to %d\n", strings.Join(word, " with "), len(told))
				}
			}
			return out.String()
		})
	})
}

func (o *observer) play(t *testing.T, d *datadriven.TestData) {
	var lag, stall base.Time
	d.MaybeScanArgs(t, "stall", &stall)
	d.MaybeScanArgs(t, "lag", &lag)
	if d.HasArg("busy") { // its process has never ceased to run
		o.Self.Processor.Note(o.Self.Now, o.Self.Now)
	}
	if d.Cmd == "late" {
		o.Self.NoteLag(lag)
	}
	for _, id := range coretest.IDs(d) {
		n := o.Table.Neighbors.Find(id)
		if n == nil {
			d.Fatalf(t, "%d is no neighbor", id)
		}
		switch d.Cmd {
		case "silent": // and a query to it has gone unanswered
			o.silence(n)
		case "answers":
			delete(o.silent, id)
		case "says":
			o.lag[id], o.stall[id] = uint8(lag/wire.SlackUnit), uint8(stall/wire.StallUnit)
			o.sync(n, wire.Sync{Lag: o.lag[id], Stall: o.stall[id]})
		case "condemned": // by another of its neighbors
			o.Detector.OnVerdict(&wire.Verdict{ID: id, Boot: n.Boot})
		default:
			d.Fatalf(t, "no such command")
		}
	}
}
