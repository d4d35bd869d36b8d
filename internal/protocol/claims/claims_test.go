package claims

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
	"fernmoor.example/fernmoor/internal/protocol/pacer"
	"fernmoor.example/fernmoor/internal/protocol/repairtest"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

const own = 500

type fixture struct {
	*repairtest.Rig
	Claims
	// silent neighbors answer no probe. The others do at once.
	silent, joining map[skipplus.ID]bool
	probed          []skipplus.ID
	// offered is the last nonce of a grant to each.
	offered map[skipplus.ID]uint32
}

func newFixture(neighbors ...skipplus.ID) *fixture {
	f := &fixture{Rig: repairtest.NewRig(own, neighbors...), silent: map[skipplus.ID]bool{}, joining: map[skipplus.ID]bool{}, offered: map[skipplus.ID]uint32{}}
	f.Self.Joined = false
	f.Claims = New(&f.Self, &f.Port, &f.Pacer, &f.Table, &f.Detector, &f.Contacts)
	return f
}

// run reviews the claims only when they have asked for it, so that a forgotten timer shows.
func (f *fixture) run(period base.Time) {
	f.Self.RepairSoon()
	for end := f.Self.Now + period; f.Self.Now < end; f.Self.Now += 10 * time.Millisecond {
		if f.Self.RepairAt <= f.Self.Now {
			f.Self.RepairAt = base.Never
			f.Review()
			f.OfferGrants(pacer.SpareRepair)
		}
		for _, n := range f.Table.Neighbors {
			if f.Probed(n.ID) && !f.silent[n.ID] {
				f.probed = append(f.probed, n.ID)
				f.Show(n.ID)
				n.Joining = f.joining[n.ID]
				f.Self.RepairSoon()
			}
		}
	}
}

// TestScenarios plays the files in testdata against gateway 500, which starts with nothing. After each command 50 ms
// pass, or as long as "for" says. The output is each grant that was sent, however often, and the state if it has changed.
func TestScenarios(t *testing.T) {
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		f, state := newFixture(), ""
		datadriven.RunTest(t, path, func(t *testing.T, d *datadriven.TestData) string {
			if d.Cmd == "start" || d.Cmd == "acknowledged" {
				f, state = newFixture(), ""
				f.Self.Joined = d.Cmd == "acknowledged"
			}
			period := 50 * time.Millisecond
			d.MaybeScanArgs(t, "for", &period)
			lines := f.play(t, d, coretest.IDs(d), coretest.Bounds(d))
			f.abut()
			f.run(period)
			for _, s := range repairtest.Only[*wire.Grant](f.Take()) {
				f.offered[s.To] = s.Message.Nonce
				if line := fmt.Sprintf("grants %d up to %s", s.To, coretest.Bound(s.Message.Bound)); !slices.Contains(lines, line) {
					lines = append(lines, line)
				}
			}
			if now := f.describe(); now != state {
				state, lines = now, append(lines, now)
			}
			return strings.Join(lines, "\n")
		})
	})
}

// abut has each new adjacent neighbor say that it is one.
func (f *fixture) abut() {
	for _, side := range base.BothSides {
		if n := f.Table.Adjacent(side); n != nil && f.gaps[side].across != boundAt(n) {
			f.OnClaims(n, &wire.Claims{Adjacent: true})
		}
	}
}

func (f *fixture) describe() string {
	words := fmt.Sprintf("claims from %s to %s", coretest.Bound(f.Bound(base.Left)), coretest.Bound(f.Bound(base.Right)))
	if f.AwaitsClearance() {
		words += ", awaits its arrival"
	}
	if f.Self.Joined {
		words += ", acknowledged"
	}
	return words
}

func (f *fixture) play(t *testing.T, d *datadriven.TestData, ids []skipplus.ID, bounds [2]wire.Bound) (lines []string) {
	switch d.Cmd {
	case "wait":
	case "start", "acknowledged", "neighbors":
		f.Befriend(ids...)
		f.Disturb()
	case "remove":
		for _, id := range ids {
			f.Table.Remove(f.Neighbor(id), overlay.Silent)
		}
		f.Disturb()
	case "silence":
		f.silent[ids[0]] = true
	case "doubt":
		f.silent[ids[0]] = true
		f.Doubt(ids[0])
	case "arrived":
		for _, side := range base.BothSides {
			f.Searched(side, f.Across(side))
		}
	case "evidence":
		for _, side := range base.BothSides {
			f.Extend(side, bounds[side])
		}
	case "joining":
		f.Befriend(ids...)
		f.joining[ids[0]], f.Neighbor(ids[0]).Joining = true, true
	case "view":
		f.Show(ids[0], ids[1:]...)
		f.silent[ids[0]] = true // an echo would empty it
	case "abandon":
		n := f.Neighbor(ids[0])
		f.Table.Remove(n, overlay.Abandoned)
		f.Removed(n, overlay.Abandoned)
	case "stall":
		f.Void()
	case "tell":
		f.Port.Begin()
		f.Accompany(f.Neighbor(ids[0]))
		f.Pacer.Send(coretest.Peer(ids[0]).Address, pacer.SpareRepair)
		lines = append(lines, coretest.Describe(f.Take()[0].Message))
	default:
		f.receive(t, d, ids[0], bounds)
	}
	return lines
}

func (f *fixture) receive(t *testing.T, d *datadriven.TestData, from skipplus.ID, bounds [2]wire.Bound) {
	switch d.Cmd {
	case "grant":
		m := wire.Grant{To: own, Bound: bounds[base.SideOf(from, own)], Boot: f.Port.Boot()}
		if d.HasArg("stale") {
			m.Boot++
		}
		f.OnGrant(repairtest.From(from), &m)
	case "taken":
		f.OnTaken(&wire.Taken{Nonce: f.offered[from]})
	case "claims":
		m := wire.Claims{Bounds: coretest.Relative(from, bounds), Sealed: d.HasArg("sealed"), Settled: d.HasArg("settled"), Clear: d.HasArg("clear"), Adjacent: !d.HasArg("apart")}
		if swept := uint64(0); d.MaybeScanArgs(t, "swept", &swept) {
			m.Swept = wire.BoundAt(skipplus.ID(swept) - from)
		}
		if watched := base.Time(0); d.MaybeScanArgs(t, "watched", &watched) { // the bounds are then those of vigils
			for side, to := range m.Bounds {
				m.Bounds[side], m.Vigils[side] = wire.Bound{}, []wire.Vigil{{To: to, Age: wire.InVigilUnits(watched)}}
			}
		}
		f.OnClaims(f.Neighbor(from), &m)
	case "goodbye":
		f.Inherit(f.Neighbor(from), &wire.Goodbye{Bounds: coretest.Relative(from, bounds)})
		f.Table.Remove(f.Neighbor(from), overlay.Departed)
	default:
		d.Fatalf(t, "no such command")
	}
}

func (f *fixture) grantRight(bound wire.Bound) {
	f.OnGrant(repairtest.From(400), &wire.Grant{To: own, Bound: bound, Boot: f.Port.Boot()})
}

func TestEveryNeighborHearsOfAChangeBeforeAJoinerStopsWaiting(t *testing.T) {
	f := newFixture(100, 400, 600, 900)
	f.grantRight(wire.BoundAt(600))
	if f.run(publishedAfter); !slices.Equal(slices.Compact(slices.Sorted(slices.Values(f.probed))), []skipplus.ID{100, 400, 600, 900}) {
		t.Errorf("it has told %d", f.probed)
	}
}

func TestAWillStopsAtTheDeadWhileTheirObituariesLast(t *testing.T) {
	f := newFixture(400, 900, 950)
	f.grantRight(wire.BoundAt(600))
	f.Extend(base.Right, wire.BoundAt(900))
	told := func(id skipplus.ID) skipplus.ID {
		f.Port.Begin()
		f.Accompany(f.Neighbor(id))
		f.Pacer.Send(coretest.Peer(id).Address, pacer.SpareRepair)
		return own + repairtest.Only[*wire.Claims](f.Take())[0].Message.Bounds[base.Right].ID
	}
	witness, adjacent := told(950), told(900)
	if f.Self.Now += ObituaryLife; witness != 600 || adjacent != 900 || told(950) != 900 {
		t.Errorf("a witness is told %d and later %d, and the adjacent neighbor %d", witness, told(950), adjacent)
	}
}

func TestGrantsAreCappedAndTheClaimIsGivenUpAllTheSame(t *testing.T) {
	f := newFixture(repairtest.Span(own+1, own+2*maxGrants, 1)...)
	if f.grantRight(wire.Bound{Kind: wire.BoundEnd}); len(f.grants) != maxGrants || f.Covers(own+1) || !f.Vouches(base.Right) {
		t.Errorf("%d grants wait, and it %s", len(f.grants), f.describe())
	}
}

func TestJunkGivesWayToTheTrueClaims(t *testing.T) {
	f := newFixture(400, 600)
	coretest.MustScrambleAll(t, &f.Claims, f.Scramble, map[string]string{"vigils.side": "it is set once, and only names the slot"})
	for seed := range uint64(200) {
		f = newFixture(400, 600)
		f.Scramble(coretest.Scrambler(seed, f.Self.Now))
		for range 15 {
			f.Audit()
			f.OnClaims(f.Neighbor(400), &wire.Claims{Bounds: [2]wire.Bound{{}, wire.BoundAt(100)}, Settled: true, Adjacent: true})
			f.OnClaims(f.Neighbor(600), &wire.Claims{Bounds: coretest.Relative(600, [2]wire.Bound{wire.BoundAt(own)}), Settled: true, Adjacent: true})
			for _, side := range base.BothSides {
				if f.AwaitsClearance() {
					f.Searched(side, f.Across(side))
				}
			}
			f.run(2 * time.Second)
		}
		if !f.Self.Joined || !f.Vouches(base.Left) || !f.Vouches(base.Right) || len(f.grants) > 0 || !f.Calm() {
			t.Fatalf("seed %d: after 30 s it %s, with %d grants", seed, f.describe(), len(f.grants))
		}
	}
}
