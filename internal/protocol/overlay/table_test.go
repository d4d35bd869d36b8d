package overlay

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/coretest"
	"fernmoor.example/fernmoor/internal/protocol/peer"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// fixture is a table whose hooks write a log.
type fixture struct {
	Table
	log strings.Builder
}

func newFixture(id skipplus.ID) *fixture {
	self := base.NewSelf(time.Hour, id, skipplus.DefaultNetwork, base.DefaultRound, base.DefaultBudget, rand.NewPCG(1, 2), func(base.Event) {})
	f := new(fixture)
	f.Table = New(&self, f)
	f.Use(new(Workspace))
	return f
}

func (f *fixture) say(format string, args ...any) { fmt.Fprintf(&f.log, format+"\n", args...) }

func (f *fixture) Added(*Neighbor) {}
func (f *fixture) Removed(n *Neighbor, why Removal) {
	f.say("removes %d: %s", n.ID, map[Removal]string{Displaced: "displaced", Departed: "departed"}[why])
}

func (f *fixture) Reinstated(n *Neighbor)              { f.say("reinstates %d", n.ID) }
func (f *fixture) Sighted(wire.Pointer, skipplus.Bits) {}
func (*fixture) Forgot(*Neighbor, []wire.Pointer)      {}
func (f *fixture) Unsighted(id skipplus.ID)            { f.say("loses sight of %d", id) }

func (f *fixture) PresumedDead(n *Neighbor, lastView []wire.Pointer) {
	f.say("presumes %d dead, whose view was %s", n.ID, coretest.Names(lastView))
}

func (f *fixture) add(ids ...skipplus.ID) {
	for _, id := range ids {
		if bits := f.self.BitsOf(id); f.Rule().Wants(id, bits) {
			f.Add(coretest.Peer(id), bits).Echoed(0, 0)
		} else {
			f.say("does not want %d", id)
		}
	}
}

// syncTo returns what the table would tell a neighbor, with so much room for its view.
func (f *fixture) syncTo(id skipplus.ID, room int) *wire.Sync {
	m, n := &wire.Sync{}, f.Neighbors.Find(id)
	if n == nil {
		m.Wanted = f.Rule().Wants(id, f.self.BitsOf(id))
		return m
	}
	m.Neighbor, m.Wanted = true, true
	if f.PublishView(); n.Welcome() && !f.ToldView(n) {
		f.DescribeView(n, m, room)
	}
	n.StateViews(m)
	n.TellAt = base.Never
	return m
}

func (f *fixture) hear(id skipplus.ID, m *wire.Sync) {
	n := f.Neighbors.Find(id)
	f.ApplyView(n, m)
	n.HearNeed(m, f.self.Now)
}

func (f *fixture) show() {
	f.PublishView()
	for _, n := range f.Neighbors {
		due := "none"
		if n.TellAt != base.Never {
			due = "in " + max(n.TellAt-f.self.Now, 0).String()
		}
		f.say("%d: %s, view %s, news %s", n.ID, [...]string{"one-way", "invited", "loading", "damaged", "current"}[n.edge], coretest.Names(f.ViewOf(n)), due)
	}
}

// TestScenarios plays the files in testdata. Each command begins with the gateway that it is about.
func TestScenarios(t *testing.T) {
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		tables := map[skipplus.ID]*fixture{}
		table := func(id skipplus.ID) *fixture {
			if tables[id] == nil {
				tables[id] = newFixture(id)
			}
			return tables[id]
		}
		datadriven.RunTest(t, path, func(t *testing.T, d *datadriven.TestData) string {
			ids := coretest.IDs(d)
			f := table(ids[0])
			f.log.Reset()
			if d.Cmd == "sync" {
				f.playSync(t, d, table(ids[1]))
			} else {
				f.play(t, d, ids[1:])
			}
			return f.log.String()
		})
	})
}

func (f *fixture) playSync(t *testing.T, d *datadriven.TestData, to *fixture) {
	room := 400
	d.MaybeScanArgs(t, "room", &room)
	m := f.syncTo(to.self.ID, room)
	f.say("sends %s", coretest.Describe(m))
	if !d.HasArg("lost") {
		to.log.Reset()
		to.hear(f.self.ID, m)
		f.log.WriteString(to.log.String())
	}
}

func (f *fixture) play(t *testing.T, d *datadriven.TestData, ids []skipplus.ID) {
	switch d.Cmd {
	case "add":
		f.add(ids...)
	case "depart":
		f.Remove(f.Neighbors.Find(ids[0]), Departed)
	case "shun":
		f.ShunPointer(coretest.Peer(ids[0]))
	case "wait":
		f.self.Now += base.ShunFor
	case "show":
		f.show()
	case "heir":
		f.say("%d", f.Rule().Heir(ids[0]).ID)
	case "refer":
		f.say("%s", coretest.Names(f.ReferralsFor(ids[0], f.self.BitsOf(ids[0]), func(*Neighbor) bool { return false })))
	case "picks":
		for _, side := range base.BothSides {
			f.Rule().Picks(side, func(h *Hint) bool {
				shunned := f.IsShunned(f.Hints.Pointer(*h))
				f.say("%d%s", h.ID, map[bool]string{true: ", which is shunned"}[shunned])
				return !shunned
			})
		}
	default:
		d.Fatalf(t, "no such command")
	}
}

// fleet returns the tables of an exact overlay of gateways 1 to 24, with all views exchanged.
func fleet() (tables []*fixture) {
	for id := range skipplus.ID(24) {
		f := newFixture(id + 1)
		for other := range skipplus.ID(24) {
			if other != id {
				f.add(other + 1)
			}
		}
		tables = append(tables, f)
	}
	exchange(tables, 3)
	return tables
}

func exchange(tables []*fixture, rounds int) {
	for range rounds {
		for _, f := range tables {
			for _, n := range f.Neighbors {
				tables[n.ID-1].hear(f.self.ID, f.syncTo(n.ID, 400))
			}
		}
	}
}

func TestAnAuditAndAFewSyncsMendAnyJunk(t *testing.T) {
	tables := fleet()
	f := tables[11]
	describe := func() string {
		f.log.Reset()
		for _, n := range f.Neighbors {
			f.say("%v %v %v %v %v", n.Pointer, n.Bits, n.edge, f.ViewOf(n), f.ToldView(n))
		}
		for _, h := range f.Hints.Entries {
			f.say("%v %v", f.Hints.Pointer(h), h.TopBits)
		}
		return f.log.String()
	}
	want := describe()
	for seed := range uint64(300) {
		coretest.Scrambler(seed, f.self.Now).Scramble(&f.Table)
		for _, n := range f.Neighbors {
			n.Watch = peer.Watch{} // the detector's to mend
			n.Echoed(0, 0)
		}
		f.Audit()
		f.Reselect()
		if exchange(tables, 4); describe() != want {
			t.Fatalf("seed %d: the table is\n%s\nwant\n%s", seed, describe(), want)
		}
	}
}

func TestWrongBitsAloneLastFourAuditsAtMost(t *testing.T) {
	f := fleet()[11]
	want := slices.Clone(f.Hints.Entries)
	for i := range f.Hints.Entries {
		f.Hints.Entries[i].TopBits++
	}
	for range 4 {
		f.Audit()
	}
	if !slices.EqualFunc(f.Hints.Entries, want, func(a, b Hint) bool { return a.TopBits == b.TopBits }) {
		t.Errorf("the hints are %v, want %v", f.Hints.Entries, want)
	}
}

func TestTheAuditHandsOverASecondAddressAndTheOwnID(t *testing.T) {
	f := newFixture(5)
	f.add(4, 6)
	f.Neighbors = append(f.Neighbors, &Neighbor{Pointer: coretest.Peer(5)}, &Neighbor{Pointer: wire.Pointer{ID: 4, Address: coretest.Peer(9).Address}})
	f.Audit()
	if got, want := f.log.String(), "removes 5: displaced\nremoves 4: displaced\n"; got != want || len(f.Neighbors) != 2 || f.Neighbors.At(coretest.Peer(4)) == nil {
		t.Errorf("it keeps %d neighbors, and says %q", len(f.Neighbors), got)
	}
}

func TestViewsStopAtTheirDocumentedCap(t *testing.T) {
	f := newFixture(1)
	f.add(2)
	for id := range skipplus.ID(33_000) {
		f.hear(2, &wire.Sync{Neighbor: true, Added: []wire.Pointer{coretest.Peer(id)}})
	}
	if size := len(f.Hints.Entries); size != 32_768 {
		t.Errorf("it holds %d hints, and its cap is 32,768", size)
	}
}
