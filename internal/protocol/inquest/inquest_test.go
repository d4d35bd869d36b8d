package inquest

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/canvass"
	"fernmoor.example/fernmoor/internal/protocol/claims"
	"fernmoor.example/fernmoor/internal/protocol/coretest"
	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/repairtest"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
	"fernmoor.example/fernmoor/internal/protocol/witness"
)

const own = 500

// fixture is one gateway in a fleet that answers from a script.
type fixture struct {
	*repairtest.Rig
	claims   claims.Claims
	witness  witness.Witness
	inquests Inquests
	// script has the report on each subject. Neighbors that are not in it answer for themselves, and nobody knows of the rest.
	script  map[skipplus.ID]*wire.Report
	pending []wire.Query
	asked   []skipplus.ID
}

func newFixture(neighbors ...skipplus.ID) *fixture {
	f := &fixture{Rig: repairtest.NewRig(own, neighbors...), script: map[skipplus.ID]*wire.Report{}}
	f.Self.Joined = false
	f.claims = claims.New(&f.Self, &f.Port, &f.Pacer, &f.Table, &f.Detector, &f.Contacts)
	f.witness = witness.New(&f.Self, &f.Pacer, &f.Table, &f.Contacts)
	f.inquests = New(Parts{Self: &f.Self, Pacer: &f.Pacer, Table: &f.Table, Contacts: &f.Contacts, Claims: &f.claims, Witness: &f.witness, Router: f})
	for _, side := range base.BothSides {
		if n := f.Table.Adjacent(side); n != nil {
			f.claims.OnClaims(n, &wire.Claims{Adjacent: true})
		}
	}
	return f
}

func (f *fixture) Launch(q *wire.Query) {
	f.pending, f.asked = append(f.pending, *q), append(f.asked, q.Subject)
}

func (f *fixture) answer(q wire.Query) {
	m, scripted := f.script[q.Subject]
	switch {
	case !scripted && f.Neighbor(q.Subject) != nil:
		m = coretest.Word(wire.Alive, 0, 0, q.Subject)
	case !scripted:
		m = coretest.Word(wire.Unknown, 0, 0, q.Subject)
	case m == nil:
		return
	}
	if m.Nonce = q.Nonce; f.inquests.Awaits(q.Nonce) {
		f.inquests.OnReport(m)
	}
}

func (f *fixture) run(period base.Time) {
	next := f.Self.Now
	for end := f.Self.Now + period; f.Self.Now < end; f.Self.Now += 50 * time.Millisecond {
		pending := f.pending
		f.pending = nil
		for _, q := range pending {
			f.answer(q)
		}
		for _, n := range f.Table.Neighbors {
			n.HeardAt = f.Self.Now
		}
		f.claims.Review()
		if f.inquests.Review(); f.inquests.Due() || next <= f.Self.Now || len(pending) > 0 {
			next = f.inquests.Advance()
		}
	}
}

// TestScenarios plays the files in testdata against gateway 500. Only "wait" lets time pass. Its output
// is whom the gateway has asked about, apart from itself and its neighbors, and its claims.
func TestScenarios(t *testing.T) {
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		var f *fixture
		datadriven.RunTest(t, path, func(t *testing.T, d *datadriven.TestData) string {
			switch d.Cmd {
			case "start":
				f = newFixture(coretest.IDs(d)...)
			case "wait":
				var period time.Duration
				d.ScanArgs(t, "for", &period)
				f.run(period)
				return f.describe()
			default:
				f.play(t, d, coretest.IDs(d), coretest.Bounds(d))
			}
			return ""
		})
	})
}

func (f *fixture) describe() string {
	asked := slices.DeleteFunc(f.asked, func(id skipplus.ID) bool { return id == own || f.Neighbor(id) != nil })
	slices.Sort(asked)
	f.asked = nil
	words := []string{
		fmt.Sprintf("asks about %d", slices.Compact(asked)),
		fmt.Sprintf("claims from %s to %s", coretest.Bound(f.claims.Bound(base.Left)), coretest.Bound(f.claims.Bound(base.Right))),
	}
	for _, side := range base.BothSides {
		if id, kept := f.claims.Grave(side); kept {
			words = append(words, fmt.Sprintf("remembers %d", id))
		}
	}
	if f.Self.Joined {
		words = append(words, "acknowledged")
	}
	return strings.Join(words, ", ")
}

func (f *fixture) grant(from skipplus.ID, bound wire.Bound) {
	f.claims.OnGrant(repairtest.From(from), &wire.Grant{To: own, Bound: bound, Boot: f.Port.Boot()})
}

func (f *fixture) play(t *testing.T, d *datadriven.TestData, ids []skipplus.ID, bounds [2]wire.Bound) {
	switch d.Cmd {
	case "alive", "suspect", "dead": // the other ids are those near
		fate := map[string]wire.Fate{"alive": wire.Alive, "suspect": wire.Suspected, "dead": wire.Dead}[d.Cmd]
		f.script[ids[0]] = &wire.Report{Fate: fate, Run: repairtest.Peers(ids[0]), Left: bounds[0], Right: bounds[1], Near: ids[1:]}
	case "lose":
		f.script[ids[0]] = nil
	case "neighbors":
		f.Befriend(ids...)
	case "remove":
		f.Table.Remove(f.Neighbor(ids[0]), overlay.Silent)
	case "grants":
		f.grant(1, bounds[base.Right])
		f.grant(999, bounds[base.Left])
	case "spared":
		f.witness.Record(f.Neighbor(ids[0]), coretest.Relative(ids[0], bounds))
		f.claims.OnClaims(f.Neighbor(ids[0]), &wire.Claims{Bounds: coretest.Relative(ids[0], bounds), Clear: true, Adjacent: true})
	default:
		d.Fatalf(t, "no such command")
	}
}

func TestAWideGapIsLeftToTheHoldDown(t *testing.T) {
	f := newFixture(400, 9000)
	f.grant(1, wire.BoundAt(600))
	f.script[600] = coretest.Word(wire.Dead, own, 601, 600)
	f.script[600].Near = repairtest.Span(601, 601+maxEstate, 1)
	if f.run(3 * time.Second); slices.Contains(f.asked, 600+maxEstate/2) || !slices.Contains(f.asked, 600) {
		t.Errorf("it asked about %d", f.asked)
	}
}

func TestAnArrivalsStrangersAreCapped(t *testing.T) {
	f := newFixture(400, 9000)
	f.script[400] = &wire.Report{Run: repairtest.Peers(400), Near: repairtest.Span(600, 600+2*canvass.MaxClues, 1)}
	if f.run(200 * time.Millisecond); len(f.inquests.arrival.strangers) != canvass.MaxClues {
		t.Errorf("it keeps %d", len(f.inquests.arrival.strangers))
	}
}

func TestJunkInquestsEnd(t *testing.T) {
	f := newFixture(400, 600)
	coretest.MustScrambleAll(t, &f.inquests, f.inquests.Scramble, map[string]string{"estate.side": "it is the estate's place in the array"})
	for seed := range uint64(100) {
		f = newFixture(400, 600)
		f.grant(1, wire.BoundAt(600))
		f.grant(999, wire.BoundAt(400))
		f.inquests.Scramble(coretest.Scrambler(seed, f.Self.Now))
		f.pending = append(f.pending, wire.Query{}) // the gateway advances after any call
		if f.run(longestInquest + 5*time.Second); !f.Self.Joined || f.inquests.Advance() != base.Never {
			t.Fatalf("seed %d: it %s", seed, f.describe())
		}
	}
	f.inquests.Scramble(coretest.Scrambler(1, f.Self.Now))
	if f.inquests.Forget(); f.inquests.Advance() != base.Never {
		t.Error("an inquest outlived a stall")
	}
}
