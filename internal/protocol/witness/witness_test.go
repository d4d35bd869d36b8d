package witness

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/coretest"
	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/repairtest"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

const own = 500

var everything = skipplus.Range{To: skipplus.MaxID}

type fixture struct {
	*repairtest.Rig
	Witness
}

func newFixture(neighbors ...skipplus.ID) *fixture {
	f := &fixture{Rig: repairtest.NewRig(own, neighbors...)}
	f.Witness = New(&f.Self, &f.Pacer, &f.Table, &f.Contacts)
	return f
}

func (f *fixture) presume(id skipplus.ID) {
	n := f.Neighbor(id)
	view := f.Table.ViewOf(n)
	f.Table.PresumeDead(n)
	f.PresumedDead(n, view)
}

func (f *fixture) remove(id skipplus.ID, why overlay.Removal) {
	n := f.Neighbor(id)
	f.Table.Remove(n, why)
	f.Removed(n, why)
}

func describe(m wire.Report, ok bool) string {
	if !ok {
		return "nothing"
	}
	words := fmt.Sprintf("%s is %s, and claimed from %s to %s", coretest.Name(m.Run[0]),
		[...]string{wire.Suspected: "suspected", wire.Dead: "dead", wire.Departed: "departed"}[m.Fate], coretest.Bound(m.Left), coretest.Bound(m.Right))
	if m.Hoping {
		words += ", but try it"
	}
	return words
}

// TestScenarios plays the files in testdata against gateway 500. The output is the answer to a question, and who is told of an arrival.
func TestScenarios(t *testing.T) {
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		var f *fixture
		datadriven.RunTest(t, path, func(t *testing.T, d *datadriven.TestData) string {
			ids := coretest.IDs(d)
			if d.Cmd == "start" {
				f = newFixture(ids...)
				f.Self.Joined = !d.HasArg("joining")
				return ""
			}
			if answer := f.ask(d, ids); answer != "" {
				return answer
			}
			f.play(t, d, ids)
			var lines []string
			for _, s := range repairtest.Only[*wire.Arrived](f.Take()) {
				lines = append(lines, fmt.Sprintf("tells %d of %d", s.To, s.Message.ID))
			}
			return strings.Join(lines, "\n")
		})
	})
}

func (f *fixture) ask(d *datadriven.TestData, ids []skipplus.ID) string {
	switch d.Cmd {
	case "verdict":
		return describe(f.Verdict(ids[0]))
	case "bequest":
		return describe(f.Bequest(ids[0], ids[0]+1))
	case "suspicion":
		return describe(f.Suspicion(f.Neighbor(ids[0])), f.HasClaims(ids[0]))
	case "silent":
		return fmt.Sprintf("%s, mourning %t", coretest.Names(f.Silent(everything)), f.Mourning())
	case "near":
		r := skipplus.Range{From: ids[0], To: ids[1]}
		return fmt.Sprintf("%d, for a joiner %d", f.Near(r), f.Buried(r))
	}
	return ""
}

func (f *fixture) play(t *testing.T, d *datadriven.TestData, ids []skipplus.ID) {
	switch d.Cmd {
	case "will": // the other ids are its view
		f.Show(ids[0], ids[1:]...)
		f.Record(f.Neighbor(ids[0]), coretest.Relative(ids[0], coretest.Bounds(d)))
	case "presume":
		f.presume(ids[0])
	case "reinstate":
		f.Reinstated(f.Neighbor(ids[0]))
	case "condemn", "abandon", "goodbye":
		f.presume(ids[0])
		f.remove(ids[0], map[string]overlay.Removal{"condemn": overlay.Silent, "abandon": overlay.Abandoned, "goodbye": overlay.Departed}[d.Cmd])
	case "hear":
		from := repairtest.From(ids[0])
		if d.HasArg("restarted") {
			from.Boot++
		}
		f.HeardFrom(from)
	case "sight": // in the view of the first
		pointers := coretest.Pointers(d)
		f.Table.ApplyView(f.Neighbor(ids[0]), &wire.Sync{Neighbor: true, Reset: true, Added: pointers[1:]})
	case "arrive":
		f.Arrived(ids[0], !d.HasArg("told"))
	case "wait":
		var period time.Duration
		d.ScanArgs(t, "for", &period)
		f.Self.Now += period
		f.Audit()
	default:
		d.Fatalf(t, "no such command")
	}
}

func TestAWitnessThatWouldNoLongerBeANeighborGivesNoVerdict(t *testing.T) {
	f := newFixture(600, 900)
	f.presume(900)
	f.remove(900, overlay.Silent)
	_, before := f.Verdict(900)
	for id := skipplus.ID(601); id < 900; id++ {
		if bits := f.Self.BitsOf(id); f.Table.Rule().Wants(id, bits) {
			f.Table.Add(coretest.Peer(id), bits)
		}
	}
	if _, after := f.Verdict(900); !before || after {
		t.Errorf("a verdict before it was displaced: %t, and after: %t", before, after)
	}
}

func TestTheOldestObituaryMakesRoomAndViewsAreCut(t *testing.T) {
	f := newFixture(400)
	for _, id := range repairtest.Span(1000, 1000+maxObituaries, 1) {
		f.Self.Now += time.Millisecond
		f.Befriend(id)
		f.Show(id, repairtest.Span(2000, 2000+2*maxViewKept, 1)...)
		f.presume(id)
		f.remove(id, overlay.Silent)
	}
	if _, kept := f.Verdict(1000); kept || len(f.obituaries) != maxObituaries || len(f.obituaries[0].view) != maxViewKept || len(f.wills) > 0 {
		t.Errorf("it keeps %d obituaries, with views of %d, and the oldest: %t", len(f.obituaries), len(f.obituaries[0].view), kept)
	}
	if near := f.Near(everything); len(near) > nearInside || !slices.IsSorted(near) {
		t.Errorf("it names %d", near)
	}
}

func TestWordOfASlowSurvivorGoesTowardItsPlaceAFewTimes(t *testing.T) {
	slow := repairtest.Span(900, 900+2*maxSurvivors, 1)
	f := newFixture(append([]skipplus.ID{600, 700, 800, 850}, slow...)...)
	for _, id := range slow {
		f.Neighbor(id).RoundTrip = 3 * time.Second
	}
	f.Show(800, append(slow, 850)...)
	if f.presume(800); len(f.survivors) != maxSurvivors {
		t.Fatalf("it speaks for %d", len(f.survivors))
	}
	var receivers []skipplus.ID
	for range 2 * survivorWords {
		f.SpeakForSurvivors()
		for _, s := range repairtest.Only[*wire.Survivor](f.Take()) {
			if s.Message.Pointer.ID == 850 || s.Message.Pointer.ID == 900 {
				receivers = append(receivers, s.To)
			}
		}
		f.Self.Now += survivorGap
	}
	if !slices.Equal(receivers, slices.Repeat([]skipplus.ID{850}, survivorWords)) {
		t.Errorf("word of 900, and of no quick neighbor, should go to 850, but went to %d", receivers)
	}
	held := f.Contacts.Len()
	if f.OnSurvivor(&wire.Survivor{Pointer: coretest.Peer(550)}); f.Contacts.Len() != held+1 || len(f.Take()) > 0 {
		t.Error("as the flank it did not take the survivor up itself")
	}
}

func TestJunkExpires(t *testing.T) {
	f := newFixture(400, 600)
	f.Record(f.Neighbor(400), [2]wire.Bound{})
	coretest.MustScrambleAll(t, &f.Witness, f.Scramble, nil)
	for range 2 * survivorWords {
		f.Audit()
		f.SpeakForSurvivors()
		f.Self.Now += obituaryLife / survivorWords
	}
	if buried := f.Buried(everything); len(buried) > 0 || len(f.wills) != 1 || len(f.survivors) > 0 {
		t.Errorf("left are the dead %d, %d wills and %d survivors", buried, len(f.wills), len(f.survivors))
	}
}

func TestAMuchSlowerNeighborIsDeniedOnlySomeEchoesAfterItsVerdict(t *testing.T) {
	f := newFixture(600, 900)
	f.Neighbor(900).RoundTrip = time.Second
	f.presume(900)
	f.remove(900, overlay.Silent)
	if m, ok := f.Verdict(900); !ok || m.Fate != wire.Suspected || !m.Hoping {
		t.Errorf("at the verdict: %s", describe(m, ok))
	}
	f.Self.Now += graceEchoes * time.Second
	if m, ok := f.Verdict(900); !ok || m.Fate != wire.Dead {
		t.Errorf("after the grace: %s", describe(m, ok))
	}
}

func TestAWitnessWithNoClaimToAmendStillTellsItsFellowsOfAJoiner(t *testing.T) {
	f := newFixture(600, 700)
	f.Show(700, 600, 800)
	f.presume(700)
	f.remove(700, overlay.Silent)
	f.Take()
	f.Bequest(700, 750)
	if told := repairtest.Only[*wire.Arrived](f.Take()); len(told) != 2 || told[0].Message.ID != 750 {
		t.Errorf("told %v, want both fellows to hear of 750", told)
	}
}

func TestAWitnessThatWasNotHeldInTurnLeavesTheDenialToOthersAtFirst(t *testing.T) {
	f := newFixture(600)
	f.Table.Add(coretest.Peer(900), f.Self.BitsOf(900))
	f.presume(900)
	f.remove(900, overlay.Silent)
	if m, ok := f.Verdict(900); ok {
		t.Errorf("at the verdict: %s", describe(m, ok))
	}
	f.Self.Now += unheldGrace
	if m, ok := f.Verdict(900); !ok || m.Fate != wire.Dead {
		t.Errorf("after the grace: %s", describe(m, ok))
	}
}

func TestAGoodbyeThatWaitedOutAStallLeavesNoObituary(t *testing.T) {
	f := newFixture(400, 600)
	f.Neighbor(600).Confirmed = false
	for id, denied := range map[skipplus.ID]bool{400: true, 600: false} {
		f.presume(id)
		f.remove(id, overlay.Departed)
		if _, ok := f.Verdict(id); ok != denied {
			t.Errorf("%d may be denied: %t", id, ok)
		}
	}
}

func TestAnOldObituaryYieldsToANeighborsView(t *testing.T) {
	f := newFixture(600, 900)
	f.presume(900)
	f.remove(900, overlay.Silent)
	f.Show(600, 900)
	_, fresh := f.Verdict(900)
	f.Self.Now += 2 * base.MaxPatience
	_, old := f.Verdict(900)
	f.Table.Shun(900)
	if _, disproved := f.Verdict(900); !fresh || old || !disproved {
		t.Errorf("a verdict while fresh: %t, when old: %t, and once the hint is shunned: %t", fresh, old, disproved)
	}
}

func TestAWillFromBeforeAStallIsNotGiven(t *testing.T) {
	f := newFixture(400, 700)
	n := f.Neighbor(700)
	f.Record(n, coretest.Relative(700, claimsOf700))
	before := f.Suspicion(n)
	if n.Confirmed = false; before.Right != claimsOf700[1] || f.HasClaims(700) || f.Suspicion(n).Right != (wire.Bound{}) {
		t.Errorf("it gives %+v, and gave %+v", f.Suspicion(n), before)
	}
}

func TestARunThatDiesWithNoClaimsLeavesTheLastOnesUpToItsView(t *testing.T) {
	f := newFixture(400, 700)
	n := f.Neighbor(700)
	f.Record(n, coretest.Relative(700, claimsOf700))
	n.Boot++
	f.Show(700, 600, 750)
	f.Record(n, [2]wire.Bound{})
	f.presume(700)
	f.remove(700, overlay.Silent)
	if got := describe(f.Verdict(700)); got != "700 is dead, and claimed from 650 to 750" {
		t.Errorf("it says: %s", got)
	}
}
