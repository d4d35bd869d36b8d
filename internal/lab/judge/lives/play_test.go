package lives

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/lab/run/recorded"
	"fernmoor.example/fernmoor/internal/lab/run/sim"
	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/hostid"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/runtime/link"
)

var (
	firstSeed = flag.Uint64("first-seed", 0, "the first seed of the search")
	seedCount = flag.Uint64("seeds", 6, "how many fleets the search plays")
)

const (
	agents, origins, places, bystanders, steps = 6, 3, 5, 12, 40
	firstPlace, firstBystander                 = 1 << 32, 2 << 32
	// calm is how long after a change or a fault a synced list must be true, which is twice what W12 allows.
	calm = time.Minute
	// sureWithin is L4's time until marks end, beyond a keep-alive.
	sureWithin = 250 * time.Second
)

var (
	placeIDs = skipplus.Prefix(firstPlace, 32)
	// goodLink loses nothing, so that each flaw has a fault for its cause.
	goodLink = link.Profile{DelayMs: 20, JitterMs: 5}
)

type play struct {
	*recorded.Fleet
	t      *testing.T
	random *rand.Rand
	// The center is the first of the agents. origins are other members, which clients ask and watch through.
	center         *recorded.Agent
	origins, hosts []*sim.Node
	leaves         []*sim.Node
	places         []*place
	keepalives     []time.Duration
	views          []*view
	// mend ends the fault of the hosts or the network, and is nil unless there is one. The last ended at mendedAt.
	mend     func()
	mendedAt time.Duration
	// cutUntil is when the members were last apart, and is never while they are.
	cutUntil time.Duration
	// wipedAt is when all hosts last lost what they had seen.
	wipedAt time.Duration
	history history
	log     []string
}

func TestLeavesAreToldOfTrulyAllTheirLives(t *testing.T) {
	for i := range *seedCount {
		seed := *firstSeed + i
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			newPlay(t, seed).run()
		})
	}
}

func newPlay(t *testing.T, seed uint64) *play {
	p := &play{Fleet: recorded.NewFleet(seed), t: t, random: rand.New(rand.NewPCG(seed, 0))}
	longest := pick(p, []time.Duration{25 * time.Second, 5 * time.Minute, 5 * time.Minute, 15 * time.Minute, time.Hour})
	p.keepalives = []time.Duration{10 * time.Second, 25 * time.Second, longest, longest}
	for i := range agents {
		a := p.Add(skipplus.ID(1+i), goodLink, i == 0)
		p.Seeds = append(p.Seeds, a.Node.Address())
	}
	p.center = p.Agents[0]
	for i := range origins {
		p.origins = append(p.origins, p.World.Add(skipplus.ID(100+i), goodLink))
	}
	for i := range skipplus.ID(hostid.Sites * (1 + p.random.IntN(2))) {
		host := p.World.Add(hostid.Reserved.From+i, goodLink)
		host.MakeHost()
		host.Config.Budget, p.hosts = 256, append(p.hosts, host)
	}
	p.addBoxes()
	p.noteJoins()
	p.warmUp()
	return p
}

func (p *play) addBoxes() {
	addLeaf := func(id skipplus.ID) *sim.Node {
		n := p.World.Add(id, goodLink)
		n.MakeLeaf(sim.LeafSettings{Keepalive: 25 * time.Second})
		n.PutBehindNAT(pick(p, []time.Duration{30 * time.Second, 30 * time.Second, 2 * time.Hour}))
		p.leaves = append(p.leaves, n)
		return n
	}
	for i := range skipplus.ID(bystanders * len(p.hosts) / hostid.Sites) {
		addLeaf(firstBystander + i)
	}
	for i := range skipplus.ID(places) {
		id := firstPlace + i
		p.places = append(p.places, &place{id: id, leaf: addLeaf(id), clone: addLeaf(id), member: p.World.Add(id, goodLink), decidedAt: never})
	}
}

// noteJoins leaves the agents' events to their keepers.
func (p *play) noteJoins() {
	toKeeper := p.OnEvent
	p.OnEvent = func(at time.Duration, n *sim.Node, event base.Event) {
		if n.Index() < agents {
			toKeeper(at, n, event)
		}
		if where := p.placeOf(n.ID()); where != nil && event.Kind == base.EventJoined {
			for _, r := range where.where(func(r *run) bool { return r.box == n && r.ended == never && r.joined == never }) {
				r.joined, where.changedAt = at, at
			}
		}
	}
}

func (p *play) warmUp() {
	for _, a := range p.Agents {
		a.Start()
	}
	for _, n := range slices.Concat(p.origins, p.hosts) {
		n.Start(p.Seeds...)
	}
	p.RunFor(calm)
	for _, n := range p.leaves[:len(p.leaves)-2*places] {
		n.Start(p.hostSeeds()...)
	}
	for _, where := range p.places {
		p.begin(where, where.leaf)
	}
	p.watch()
	p.pass(pick(p, []time.Duration{calm, 5*time.Minute + sureWithin}))
}

func (p *play) hostSeeds() []netip.AddrPort {
	return []netip.AddrPort{p.hosts[0].Address(), p.hosts[1].Address()}
}

func (p *play) placeOf(id skipplus.ID) *place {
	if id < firstPlace || id >= firstPlace+places {
		return nil
	}
	return p.places[id-firstPlace]
}

func (p *play) run() {
	for range steps {
		p.step()
		p.pass(pick(p, []time.Duration{time.Second, 3 * time.Second, 8 * time.Second, 20 * time.Second, 45 * time.Second, 100 * time.Second}))
	}
	p.mendFault()
	for _, where := range p.places {
		for _, r := range where.running()[min(len(where.running()), 1):] {
			p.end(where, r)
		}
	}
	// A leaf that was refused for a member's id tries again only at its keep-alives.
	p.pass(2*p.keepalives[len(p.keepalives)-1] + sureWithin + 2*calm)
	p.judgeEnd()
}

// pass lets time go by, with requests all the while, and judges what clients are told. A long time goes in long strides.
func (p *play) pass(period time.Duration) {
	for began := p.Now(); p.Now() < began+period; {
		p.ask()
		p.RunFor(min(max(2*time.Second, (p.Now()-began)/8), began+period-p.Now()))
		p.judgeHistory()
		for _, v := range p.views {
			p.judgeList(v)
		}
	}
}

func (p *play) say(format string, values ...any) {
	p.log = append(p.log, fmt.Sprintf("%6.1f s: ", p.Now().Seconds())+fmt.Sprintf(format, values...))
}

func (p *play) fail(format string, values ...any) {
	p.t.Helper()
	if !p.t.Failed() {
		p.t.Errorf("at %.1f s, %s, after\n%s", p.Now().Seconds(), fmt.Sprintf(format, values...), strings.Join(p.log, "\n"))
	}
}

func pick[T any](p *play, from []T) T { return from[p.random.IntN(len(from))] }

func (p *play) oneIn(n int) bool { return p.random.IntN(n) == 0 }
