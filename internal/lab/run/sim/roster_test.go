package sim

import (
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/lab/judge/record"
	"fernmoor.example/fernmoor/internal/protocol/roster"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// endGeneration restarts a gateway with a disk that says that the week is over, and runs until all of its part have moved on.
func (f fleet) endGeneration(part []*Node) {
	f.t.Helper()
	first := part[0]
	first.Save()
	first.PowerCut()
	first.disk.roster.Age = roster.GenerationLasts
	next := first.disk.roster.Generation + 1
	first.Start()
	behind := func(n *Node) bool { return n.core.Roster().Generation != next }
	if !f.RunUntil(2*time.Minute, func() bool { return !slices.ContainsFunc(part, behind) }) {
		f.t.Fatalf("not all are in generation %d", next)
	}
}

// sweepOf is more than it takes to renew so many ids.
func sweepOf(ids int) time.Duration { return time.Minute + time.Duration(ids)*2*time.Second }

func trusting(nodes []*Node) []*Node {
	return slices.DeleteFunc(slices.Clone(nodes), func(n *Node) bool { return !n.core.RosterTrusted() })
}

func TestTheEndOfAGenerationGoesUnnoticed(t *testing.T) {
	f, nodes := convergedFleet(t, 120)
	f.RunFor(20 * time.Second)
	idle := f.bytesPerSecond(20 * time.Second)
	f.endGeneration(nodes)
	seconds, sent := sweepOf(len(nodes))/time.Second, 0.0
	for range seconds {
		if count := len(trusting(nodes)); count < len(nodes)*3/4 {
			t.Fatalf("only %d rosters are trusted", count)
		}
		sent += f.bytesPerSecond(time.Second)
	}
	if rate := sent / float64(seconds); rate > 1.5*idle {
		t.Errorf("each sends %.0f bytes a second, against %.0f before", rate, idle)
	}
	for _, n := range nodes {
		if renewed := n.core.Roster().Renewed.Len(); renewed != len(nodes) {
			t.Fatalf("%v has renewed %d ids", n.ID(), renewed)
		}
	}
}

func TestASplitThatOutlastsAGenerationHealsWithNoShortRosterTrusted(t *testing.T) {
	f, nodes := convergedFleet(t, 90)
	left, right := nodes[:30], nodes[30:]
	heal := f.Partition(left)
	f.RunFor(30 * time.Second)
	for _, part := range [...][]*Node{left, right, right, left, left} {
		f.endGeneration(part)
		f.RunFor(sweepOf(len(nodes)))
	}
	if a, b := left[1].core.Roster().Known.Len(), right[1].core.Roster().Known.Len(); a != len(left) || b != len(right) {
		t.Fatalf("the sides still have %d and %d ids", a, b)
	}
	// The fleet on the right has also had many gateways that are off now, which makes its roster slow to pull.
	var off []skipplus.ID
	for id := range skipplus.ID(20000) {
		off = append(off, 1+id)
	}
	for _, n := range right {
		n.Save()
		n.PowerCut()
		n.disk.roster.Known, _ = n.disk.roster.Known.With(off...)
		n.disk.roster.Renewed = n.disk.roster.Known
		n.Start()
	}
	f.RunFor(30 * time.Second)
	heal()
	left[1].Introduce(right[1].Pointer())
	f.RunUntil(time.Minute, f.Exact)
	for end := f.Now() + 2*time.Minute; f.Now() < end; f.RunFor(time.Second) {
		for _, n := range trusting(nodes) {
			known := n.core.Roster().Known
			if i := slices.IndexFunc(nodes, func(other *Node) bool { return !known.Has(other.ID()) }); i >= 0 || known.Len() < len(off) {
				t.Fatalf("%v before the end, %v trusts a roster of %d ids", end-f.Now(), n.ID(), known.Len())
			}
		}
	}
	if count := len(trusting(nodes)); count < len(nodes) {
		t.Errorf("only %d rosters are trusted in the end", count)
	}
}

// The share varies from 70 to 96% with the seed, so it is taken over several. On each, the rest must follow soon.
func TestMostRostersAreTrustedAsAFleetIsFounded(t *testing.T) {
	t.Parallel()
	const seeds, size = 4, 400
	trusted := 0
	for seed := range uint64(seeds) {
		f, nodes := newFleet(t, Settings{Seed: seed + 1}, size)
		for i, n := range nodes {
			n.Start(nodes[i/2].Address())
		}
		for _, n := range nodes {
			f.mustJoin(n)
		}
		f.RunFor(time.Second)
		trusted += len(trusting(nodes))
		if !f.RunUntil(record.Patience, func() bool { return len(trusting(nodes)) == size }) {
			t.Errorf("seed %d: only %d are once a client has given up", seed+1, len(trusting(nodes)))
		}
	}
	if trusted < seeds*size*3/4 {
		t.Errorf("only %d of %d are, so ranges wait", trusted, seeds*size)
	}
}
