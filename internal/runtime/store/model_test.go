package store_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/internal/base/alike"
	"fernmoor.example/fernmoor/internal/lab/run/sim"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
	"fernmoor.example/fernmoor/internal/runtime/ledger"
	"fernmoor.example/fernmoor/internal/ways/outages"
)

// This file plays a simulated fleet whose two centers have real records, and judges them by the times at which things truly happened.
// model_center_test.go has the centers, and model_sights_test.go what may befall their watches and disks between the steps.

var modelSeeds = flag.Uint64("model-seeds", 12, "how many fleets to play against the model")

const (
	// apart is more than any margin within which two events have no order.
	apart = 45 * time.Second
	// The first fleetSize-farSide gateways are the large side of a cut.
	fleetSize, farSide = 11, 5
)

var (
	epoch = time.Date(2027, 1, 5, 12, 0, 0, 0, time.UTC)
	// These are places in the fleet.
	centerPlaces, targetPlaces = [...]int{0, 10}, [...]int{3, 7, 8}
)

// stretch has no end while it lasts.
type stretch struct{ from, to time.Time }

// target is a gateway that comes and goes, and the truth about it.
type target struct {
	*sim.Node
	outages []stretch
	// retirements are the times of all. Retired says that the last thing to happen was one.
	retirements []time.Time
	retired     bool
}

type model struct {
	*sim.World
	t       *testing.T
	random  *rand.Rand
	centers []*center
	targets []*target
	// heal is nil unless there is a cut.
	heal  func()
	cuts  []stretch
	steps []string
	// interludes draws apart from the steps.
	interludes *rand.Rand
	// moves are the times at which the mover got each later address.
	moves   []time.Time
	profile alike.Text
}

func TestTheLaterOfDecisionsAndRunsStandsAndEachOutageIsListedOnceOrLiesInAGap(t *testing.T) {
	t.Parallel()
	// These seeds once found what the rest do not.
	seeds := []uint64{31, 108, 298}
	for seed := range *modelSeeds {
		seeds = append(seeds, seed)
	}
	for _, seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			m := newModel(t, seed)
			for range 3 {
				for range 25 {
					m.step()
					m.pass()
					m.interlude()
				}
				m.settle()
				for _, c := range m.centers {
					m.judgeFile(c)
				}
				for _, g := range m.targets {
					for _, c := range m.centers {
						m.judgeDecision(c, g)
						m.judgeHistory(c, g)
					}
				}
			}
			m.retireUnwatched()
			if t.Failed() {
				t.Log(strings.Join(m.steps, "\n"))
			}
		})
	}
}

func newModel(t *testing.T, seed uint64) *model {
	m := &model{World: sim.NewWorld(sim.Settings{Seed: seed}), t: t, random: rand.New(rand.NewPCG(seed, 0))}
	m.interludes = rand.New(rand.NewPCG(seed, 1))
	m.profile = alike.Of(make([]byte, m.interludes.IntN(wire.MaxProfileBytes+1)))
	for i := range fleetSize {
		m.Add(skipplus.ID(1+i), sim.FieldLink).Config.Center = true
	}
	m.must(m.Converge(m.Nodes()))
	for _, i := range targetPlaces {
		m.targets = append(m.targets, &target{Node: m.Nodes()[i]})
	}
	for _, i := range centerPlaces {
		c := &center{model: m, node: m.Nodes()[i], dir: t.TempDir(), picture: skipplus.WholeLine, undone: map[skipplus.ID]time.Time{}, setAside: map[skipplus.ID]bool{}}
		c.start(m.oneIn(2))
		m.centers = append(m.centers, c)
	}
	m.pass()
	return m
}

func (m *model) must(err error) {
	m.t.Helper()
	if err != nil {
		m.t.Fatal(err)
	}
}

func (m *model) oneIn(n int) bool { return m.random.IntN(n) == 0 }

func (m *model) now() time.Time { return epoch.Add(m.Now()).Truncate(time.Millisecond) }

func (m *model) log(format string, values ...any) {
	m.steps = append(m.steps, m.now().Format(time.TimeOnly)+" "+fmt.Sprintf(format, values...))
}

func (m *model) pass() {
	for _, n := range m.Up() {
		n.SetDate(m.now().UnixMilli())
	}
	for range apart / noticeTakes {
		m.RunFor(noticeTakes)
		for _, c := range m.centers {
			c.tick()
		}
	}
}

func (m *model) step() {
	c, g := m.centers[m.random.IntN(len(m.centers))], m.targets[m.random.IntN(len(m.targets))]
	switch kind := m.random.IntN(20); {
	case kind < 2 || kind < 11 && g.Up():
		if m.comeOrGo(g); c.ledger != nil && m.oneIn(8) {
			m.RunFor(noticeTakes / 2)
			c.stop(true)
		}
	case c.ledger == nil:
		c.start(m.oneIn(4))
	case kind < 11:
		c.reverse(g)
	case kind < 13:
		m.cutOrHeal()
	case kind < 15:
		c.stop(m.oneIn(2))
	case c.earlier:
		c.stop(true)
		c.start(false)
	default:
		[]func(){c.backUp, c.restore, c.reload, c.changePicture, c.fillHistory}[kind-15]()
	}
}

func (m *model) comeOrGo(g *target) {
	if m.log("%d runs: %t", g.ID(), !g.Up()); g.Up() {
		g.PowerCut()
		g.outages = append(g.outages, stretch{from: m.now()})
	} else {
		g.Start(m.Nodes()[1].Address(), m.Nodes()[fleetSize-2].Address())
		g.outages[len(g.outages)-1].to, g.retired = m.now(), false
	}
}

func (m *model) cutOrHeal() {
	if m.log("there is a cut: %t", m.heal == nil); m.heal == nil {
		m.heal, m.cuts = m.Partition(m.Nodes()[fleetSize-farSide:]), append(m.cuts, stretch{from: m.now()})
		return
	}
	m.heal()
	m.heal = nil
	m.pass()
}

func isFar(n *sim.Node) bool { return n.Index() >= fleetSize-farSide }

// settle ends all faults, and has both centers record everything under this release.
func (m *model) settle() {
	for _, c := range m.centers {
		if c.ledger != nil {
			c.stop(true)
		}
		c.picture, c.inventory = skipplus.WholeLine, nil
		c.start(false)
		m.pass()
	}
	if m.heal != nil {
		m.cutOrHeal()
	}
	m.pass()
}

// judgeDecision lets a retirement yield only to an undoing under release 0.5.0 that may have been later, and then only with a notice.
func (m *model) judgeDecision(c *center, g *target) {
	if retired := c.has(ledger.Retired, g.ID()); retired == g.retired {
		return
	}
	doubted := g.retired && slices.ContainsFunc(m.centers, func(c *center) bool { return c.undone[g.ID()].After(g.retirements[len(g.retirements)-1]) })
	if !doubted || !slices.ContainsFunc(m.centers, func(c *center) bool { return c.setAside[g.ID()] }) {
		m.t.Errorf("decision: at %s, center %d has %d as retired: %t; in doubt: %t", m.now(), c.node.ID(), g.ID(), !g.retired, doubted)
	}
}

func (m *model) judgeHistory(c *center, g *target) {
	report := c.report(g.ID())
	fail := func(format string, values ...any) {
		m.t.Errorf("%s, of %d at center %d", fmt.Sprintf(format, values...), g.ID(), c.node.ID())
	}
	for _, o := range g.outages {
		// It is no outage while the gateway is retired.
		times := []time.Time{o.from}
		if !o.to.IsZero() && !slices.ContainsFunc(g.retirements, o.to.After) {
			times = append(times, o.to)
		}
		for _, at := range times {
			inGap := slices.ContainsFunc(report.Gaps, func(gap outages.Gap) bool { return !at.Before(gap.From) && !at.After(gap.To) })
			listed := slices.ContainsFunc(report.Outages, func(l *outages.Outage) bool {
				return !at.Before(earliest(l.Start)) && (l.EndedBy == "" || l.EndedBy == fernmoor.EventUnlisted || !at.After(l.End.Time))
			})
			if !inGap && !listed {
				fail("hole: nothing covers %s", at)
			}
		}
	}
	// Each that is listed needs a death or a cut of its own. The narrowest dates choose first.
	causes := slices.SortedFunc(slices.Values(slices.Concat(g.outages, m.cuts)), func(a, b stretch) int { return a.from.Compare(b.from) })
	slices.SortFunc(report.Outages, func(a, b *outages.Outage) int { return a.Start.Time.Compare(b.Start.Time) })
	for _, l := range report.Outages {
		if i := slices.IndexFunc(causes, func(o stretch) bool { return !o.from.Before(earliest(l.Start)) && !o.from.After(l.Start.Time) }); i < 0 {
			fail("invented: %+v", *l)
		} else {
			causes = slices.Delete(causes, i, i+1)
		}
		if l.EndedBy == fernmoor.EventRetired && l.Seconds > 0 && !slices.ContainsFunc(g.retirements, l.End.Time.Equal) {
			fail("end: nothing was retired at %s", l.End.Time)
		}
	}
}

func earliest(d fernmoor.Date) time.Time {
	if d.Witnessed {
		return d.Time.Add(-2 * noticeTakes)
	}
	return d.After
}
