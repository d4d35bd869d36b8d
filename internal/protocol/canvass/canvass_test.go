package canvass

import (
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/coretest"
	"fernmoor.example/fernmoor/internal/protocol/proof"
	"fernmoor.example/fernmoor/internal/protocol/repairtest"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

var (
	word = coretest.Word
	want = skipplus.Range{From: 100, To: 200}
)

type fixture struct {
	*repairtest.Rig
	*Canvass
	proof    proof.Proof
	launched []wire.Query
	next     base.Time
}

func newFixture(credit int, clues ...skipplus.ID) *fixture {
	f := &fixture{Rig: repairtest.NewRig(500)}
	f.Canvass = New(&f.Self, &f.Pacer, f, wire.Query{Nonce: 9}, credit)
	f.Follow(clues...)
	return f
}

func (f *fixture) Launch(q *wire.Query) { f.launched = append(f.launched, *q) }

// step returns whom one step asks about.
func (f *fixture) step() (ids []skipplus.ID) {
	f.launched = nil
	f.next = f.Step(&f.proof, want)
	for _, q := range f.launched {
		ids = append(ids, q.Subject)
	}
	return ids
}

func (f *fixture) hear(m *wire.Report, near ...skipplus.ID) {
	m.Near = near
	f.proof.Add(m)
	f.Learn(m)
}

func (f *fixture) mustAsk(t *testing.T, ids ...skipplus.ID) {
	t.Helper()
	if got := f.step(); !slices.Equal(slices.Sorted(slices.Values(got)), ids) {
		t.Fatalf("it asks about %d, want %d", got, ids)
	}
}

func TestItMakesItsWayFromTheNearestCluesToTheLastHole(t *testing.T) {
	f := newFixture(MaxClues, 10, 20, 30, 40)
	if got := f.step(); !slices.Contains(got, 40) || slices.Contains(got, 10) {
		t.Fatalf("it asks about %d", got)
	}
	if q := f.launched[0]; !q.Canvass || q.Way != wire.ByBits || q.Nonce != 9 || q.Range != want {
		t.Fatalf("it sent %+v", q)
	}
	f.hear(word(wire.Dead, 30, 90, 40), 150)
	f.mustAsk(t, 90, 150)
	f.hear(word(wire.Dead, 40, 150, 90))
	f.hear(word(wire.Dead, 90, 210, 150))
	f.mustAsk(t, 210)
	f.hear(word(wire.Alive, 150, 0, 210))
	if f.mustAsk(t); f.next != base.Never {
		t.Error("it goes on with no hole left")
	}
}

func TestAClueIsTriedByOtherWaysAndThenGivenUp(t *testing.T) {
	f := newFixture(1, 150)
	var copies []uint8
	for f.step(); f.next != base.Never; f.step() {
		copies = append(copies, f.launched[0].Copy)
		f.mustAsk(t) // not before it is due
		f.hear(word(wire.Unknown, 0, 0, 150))
		f.Self.Now = f.next
	}
	if len(slices.Compact(copies)) != maxTries {
		t.Errorf("it sent the copies %d", copies)
	}
}

func TestASuspectIsLeftToItsWitnessUntilTheVerdictIsOverdue(t *testing.T) {
	f := newFixture(1, 150)
	for range 2 * maxTries {
		f.mustAsk(t, 150)
		m := word(wire.Suspected, 0, 0, 150)
		m.Due = wire.InPaceUnits(2 * time.Second)
		f.hear(m)
		f.Self.Now += 2 * time.Second
		f.mustAsk(t)
		f.Self.Now = f.next
	}
}

func TestOnlyTheSilentEarnMoreQuestions(t *testing.T) {
	f := newFixture(2, 110, 120, 130, 140)
	f.mustAsk(t, 110, 120)
	f.Allow(1)
	f.mustAsk(t, 130)
	f.hear(word(wire.Alive, 0, 0, 110), 120)
	f.mustAsk(t)
	f.hear(word(wire.Dead, 110, 130, 120))
	f.mustAsk(t, 140)
}

func TestAVerdictWithoutItsClaimIsAskedOfAnotherWitness(t *testing.T) {
	f := newFixture(MaxClues, 90)
	f.mustAsk(t, 90)
	f.hear(word(wire.Dead, 80, 0, 90))
	f.Self.Now += Hedge(&f.Pacer)
	f.mustAsk(t, 90)
}

func TestTheDroppedAndTheAwaitedAreNotAskedAbout(t *testing.T) {
	f := newFixture(MaxClues, 110, 120, 130, 140)
	f.Drop(110)
	f.Awaited, f.Leftward = func(id skipplus.ID) bool { return id == 120 }, true
	if got := f.step(); !slices.Equal(got, []skipplus.ID{140, 130}) {
		t.Errorf("it asks about %d", got)
	}
}

func TestCluesAreCappedAndAStepKeepsToTheBudget(t *testing.T) {
	f := newFixture(MaxClues, repairtest.Span(100, 100+2*MaxClues, 1)...)
	if held, asked := f.Inside(skipplus.Range{To: skipplus.MaxID}), len(f.step()); held != MaxClues || asked == 0 || asked > f.Self.Budget {
		t.Errorf("it holds %d clues, and asks about %d at once", held, asked)
	}
	if f.next > f.Self.Now+f.Self.Round {
		t.Error("the rest wait for over a round")
	}
}
