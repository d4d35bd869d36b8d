package roster_test

import (
	"cmp"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/lab/run/sim"
	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/safety"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/runtime/link"
)

var (
	firstSeed = flag.Uint64("first", 0, "the seed with which the search for short rosters begins")
	largest   = flag.Int("largest", 220, "the most gateways in that search")
)

const (
	// lookEvery is how often the search looks at every roster.
	lookEvery = 50 * time.Millisecond
	// signTakes is how long a fleet may go on trusting its rosters after its first edge to another. Those far away cannot know at once.
	signTakes = 5 * time.Second
	// watchFor covers a plot's faults and what follows from them.
	watchFor = 25 * time.Second
)

var (
	satellite = link.Profile{DelayMs: 450, JitterMs: 20, Loss: 0.01, KbitS: 256}
	rain      = link.Profile{Loss: 0.2}
	fade      = link.Profile{Loss: 1}
)

// hunt is one run of the search: no trusted roster may lack an acknowledged gateway of its fleet.
type hunt struct {
	*sim.World
	t      *testing.T
	random *rand.Rand
	// acknowledged has when each gateway that runs was.
	acknowledged map[*sim.Node]time.Duration
	// other is the second fleet of a merge, which the first has known of since metAt.
	other  map[*sim.Node]bool
	metAt  time.Duration
	agenda []action
	// checked has the state in which each roster last had all. joins counts the acknowledgements.
	checked map[*sim.Node]check
	joins   int
}

type check struct{ ids, joins int }

type action struct {
	at time.Duration
	do func()
}

func TestNoTrustedRosterLacksAnAcknowledgedGateway(t *testing.T) {
	for name, plot := range map[string]func(*hunt){
		"mass join": (*hunt).massJoin, "merge": (*hunt).merge, "cold start": (*hunt).coldStart, "black start": (*hunt).blackStart,
	} {
		for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
			t.Run(fmt.Sprint(name, "/", seed), func(t *testing.T) {
				t.Parallel()
				h := newHunt(t, seed)
				plot(h)
				h.watch()
			})
		}
	}
}

func newHunt(t *testing.T, seed uint64) *hunt {
	h := &hunt{World: sim.NewWorld(sim.Settings{Seed: seed}), t: t, random: rand.New(rand.NewPCG(seed, 1)), metAt: base.Never}
	h.acknowledged, h.other, h.checked = map[*sim.Node]time.Duration{}, map[*sim.Node]bool{}, map[*sim.Node]check{}
	size, id := 20+h.random.IntN(*largest-20), skipplus.ID(0)
	slowFrom := h.random.IntN(3 * size)
	for i := range size {
		profile := sim.FieldLink
		if i >= slowFrom && i < slowFrom+size/8 {
			profile = satellite
		}
		id += 1 + skipplus.ID(h.random.Uint64N(1<<h.random.IntN(48)))
		h.Add(id, profile)
	}
	h.OnEvent = func(at time.Duration, n *sim.Node, e base.Event) {
		switch {
		case e.Kind == base.EventJoined:
			h.acknowledged[n], h.joins = at, h.joins+1
		case e.Kind == base.EventNeighborAdded && h.other[n] != h.other[h.At(e.Peer.Address)]:
			h.metAt = min(h.metAt, at)
		}
	}
	return h
}

// split returns a stretch or a scattering of some gateways, and the rest.
func (h *hunt) split(nodes []*sim.Node, share float64) (some, rest []*sim.Node) {
	nodes = slices.Clone(nodes)
	if h.random.IntN(2) == 0 {
		h.random.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	}
	count := int(share * float64(len(nodes)))
	from := h.random.IntN(len(nodes) - count + 1)
	return nodes[from : from+count], slices.Concat(nodes[:from], nodes[from+count:])
}

func (h *hunt) any(nodes []*sim.Node) *sim.Node { return nodes[h.random.IntN(len(nodes))] }

func (h *hunt) upTo(longest time.Duration) time.Duration {
	return time.Duration(h.random.Int64N(int64(longest)))
}

func (h *hunt) after(wait time.Duration, do func()) {
	h.agenda = append(h.agenda, action{h.Now() + wait, do})
}

func (h *hunt) cut(nodes ...*sim.Node) {
	for _, n := range nodes {
		n.PowerCut()
		delete(h.acknowledged, n)
	}
}

func (h *hunt) converge(nodes []*sim.Node) {
	if err := h.Converge(nodes); err != nil {
		h.t.Fatal(err)
	}
}

// join starts newcomers at once or over some seconds, each with three seeds of a fleet.
func (h *hunt) join(newcomers, fleet []*sim.Node) {
	spread := time.Millisecond + h.upTo(10*time.Second)*time.Duration(h.random.IntN(3))/2
	for _, n := range newcomers {
		h.other[n] = h.other[fleet[0]]
		h.after(h.upTo(spread), func() { n.Start(h.any(fleet).Address(), h.any(fleet).Address(), h.any(fleet).Address()) })
	}
}

// trouble may kill the editor and up to a fifth of a fleet, and bring rain and fades.
func (h *hunt) trouble(fleet []*sim.Node) {
	bits := func(n *sim.Node) skipplus.Bits { return skipplus.BitsOf(skipplus.DefaultNetwork, n.ID()) }
	editor := slices.MinFunc(fleet, func(a, b *sim.Node) int { return cmp.Compare(bits(a), bits(b)) })
	dying, living := h.split(fleet, h.random.Float64()/5)
	wet, dry := h.split(living, h.random.Float64()/3)
	fading, _ := h.split(dry, h.random.Float64()/4)
	faults := []func(){
		func() { h.cut(editor) },
		func() { h.cut(dying...) },
		func() { h.Degrade(wet, rain) },
		func() { h.after(safety.LongestFade, h.Degrade(fading, fade)) },
	}
	for _, fault := range faults {
		if h.random.IntN(2) == 0 {
			h.after(h.upTo(8*time.Second), fault)
		}
	}
}

func (h *hunt) massJoin() {
	newcomers, fleet := h.split(h.Nodes(), 0.02+0.7*h.random.Float64())
	h.converge(fleet)
	h.join(newcomers, fleet)
	h.trouble(fleet)
}

func (h *hunt) merge() {
	newcomers, rest := h.split(h.Nodes(), h.random.Float64()/4)
	other, fleet := h.split(rest, 0.2+0.3*h.random.Float64())
	h.converge(fleet)
	h.converge(other)
	h.enlarge(other, h.random.IntN(3)*h.random.IntN(5000))
	for _, n := range other {
		h.other[n] = true
	}
	h.after(h.upTo(5*time.Second), func() { h.any(fleet).Introduce(h.any(other).Pointer()) })
	h.join(newcomers, fleet)
}

// enlarge restarts a fleet with more ids on its disks, which stand for gateways that are off, and make its roster slow to pull.
func (h *hunt) enlarge(fleet []*sim.Node, more int) {
	var ids []skipplus.ID
	for _, n := range fleet {
		ids = append(ids, n.ID())
	}
	for last := h.Nodes()[len(h.Nodes())-1].ID(); more > 0; more-- {
		ids = append(ids, skipplus.ID(h.random.Uint64N(uint64(last))))
	}
	slices.Sort(ids)
	h.cut(fleet...)
	for _, n := range fleet {
		n.SetRoster(ids)
		n.Start()
	}
	h.RunUntil(time.Minute, func() bool {
		return !slices.ContainsFunc(fleet, func(n *sim.Node) bool { _, trusted := n.TrustedRoster(); return !trusted })
	})
}

func (h *hunt) coldStart() {
	late, first := h.split(h.Nodes(), h.random.Float64()/3)
	h.random.Shuffle(len(first), func(i, j int) { first[i], first[j] = first[j], first[i] })
	for i, n := range first {
		n.Start(first[i/2].Address())
	}
	h.RunFor(h.upTo(6 * time.Second))
	h.join(late, first)
	h.after(3*time.Second, func() { h.trouble(first) })
}

// blackStart brings a fleet back with newcomers, and with any share of its disks empty.
func (h *hunt) blackStart() {
	newcomers, fleet := h.split(h.Nodes(), h.random.Float64()/2)
	h.converge(fleet)
	h.blackOut(fleet, newcomers)
}

// longBlackStart does that to a part of a fleet of up to 60,000.
func (h *hunt) longBlackStart() {
	newcomers, fleet := h.split(h.Nodes(), h.random.Float64()/2)
	h.converge(fleet)
	h.enlarge(fleet, h.random.IntN(3)*30000)
	h.blackOut(fleet, newcomers)
}

// In each of these, a gateway with an empty disk once took its roster for whole after a pull from another such.
func TestAnEmptyDiskIsNotTrustedBeforeFullOnesHaveAnswered(t *testing.T) {
	for _, seed := range []uint64{9094, 9115, 9154} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			h := newHunt(t, seed)
			h.longBlackStart()
			h.watch()
		})
	}
}

func (h *hunt) blackOut(fleet, newcomers []*sim.Node) {
	h.cut(fleet...)
	emptied, _ := h.split(fleet, h.random.Float64())
	for _, n := range emptied {
		n.SetDisk(n.Disk())
	}
	for _, n := range fleet {
		h.after(h.upTo(time.Second), func() { n.Start() })
	}
	h.join(newcomers, fleet)
}

// watch plays the plot, and wants most rosters trusted in the end, or silence would pass. The eighth on satellites may pull for minutes.
func (h *hunt) watch() {
	trusted := 0
	for end := h.Now() + watchFor; h.Now() < end || trusted < len(h.Up())*6/7; h.RunFor(lookEvery) {
		for i := range h.agenda {
			if a := h.agenda[i]; a.at <= h.Now() {
				h.agenda[i].at = base.Never
				a.do()
			}
		}
		if trusted = h.look(); h.Now() > end+4*watchFor {
			h.t.Fatalf("only %d of %d rosters are trusted in the end", trusted, len(h.Up()))
		}
	}
}

// look returns how many rosters are trusted.
func (h *hunt) look() (trusted int) {
	for _, n := range h.Nodes() {
		saved, trusts := n.TrustedRoster()
		if !trusts {
			continue
		}
		trusted++
		now := check{saved.Known.Len(), h.joins}
		if h.checked[n] == now {
			continue
		}
		h.checked[n] = now
		for other, at := range h.acknowledged {
			if saved.Known.Has(other.ID()) {
				continue
			}
			if delete(h.checked, n); h.other[n] == h.other[other] || h.Now()-signTakes > h.metAt {
				h.t.Fatalf("at %v, gateway %d trusts %d ids, and lacks gateway %d, acknowledged %v before",
					h.Now(), n.Index(), saved.Known.Len(), other.Index(), h.Now()-at)
			}
		}
	}
	return trusted
}
