package roster_test

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/lab/run/sim"
	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/contact"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// coldStart is a fleet that starts as the lab's real ones do: with empty disks, and its true neighbors planted.
type coldStart struct {
	*sim.World
	joined int
}

func emptyColdStart(seed uint64, workers int) *coldStart {
	c := &coldStart{World: sim.NewWorld(sim.Settings{Seed: seed, Workers: workers})}
	c.OnEvent = func(_ time.Duration, _ *sim.Node, e base.Event) {
		if e.Kind == base.EventJoined {
			c.joined++
		}
	}
	return c
}

func newColdStart(seed uint64, size int) *coldStart {
	c, random := emptyColdStart(seed, runtime.GOMAXPROCS(0)), rand.New(rand.NewPCG(seed, 1))
	for i := range size {
		c.Add(skipplus.ID(i/32<<32+i%32*16+random.IntN(16)), sim.FieldLink)
	}
	c.start()
	return c
}

func (c *coldStart) start() {
	expected := sim.Expect(c.Nodes())
	for i, n := range expected.Nodes {
		var planted []contact.Planted
		for _, pointer := range expected.Neighbors(i) {
			planted = append(planted, contact.Planted{Pointer: pointer})
		}
		n.Start()
		n.Plant(planted, false)
	}
}

func (c *coldStart) allJoined() bool { return c.joined == len(c.Nodes()) }

func (c *coldStart) allBuilt() bool {
	return !slices.ContainsFunc(c.Nodes(), func(n *sim.Node) bool { return n.Status().RosterIDs < len(c.Nodes()) })
}

func (c *coldStart) allTrusted() bool {
	return !slices.ContainsFunc(c.Nodes(), func(n *sim.Node) bool {
		saved, trusted := n.TrustedRoster()
		return !trusted || saved.Known.Len() != len(c.Nodes())
	})
}

// sent is the mean over the gateways.
func (c *coldStart) sent() (datagrams, kilobytes float64) {
	for _, n := range c.Nodes() {
		counters := n.Status().Counters
		datagrams, kilobytes = datagrams+float64(counters.SentDatagrams), kilobytes+float64(counters.SentBytes)/1000
	}
	return datagrams / float64(len(c.Nodes())), kilobytes / float64(len(c.Nodes()))
}

func BenchmarkColdStart(b *testing.B) {
	for _, size := range []int{1000, 4000, 8000, 16000, 60000} {
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			for b.Loop() {
				c := newColdStart(1, size)
				reach := func(stage string, done func() bool) {
					if !c.RunUntil(5*time.Minute, done) {
						b.Fatal("never", stage)
					}
					datagrams, kilobytes := c.sent()
					b.ReportMetric(c.Now().Seconds(), stage+"-s")
					b.ReportMetric(datagrams, stage+"-datagrams")
					b.ReportMetric(kilobytes, stage+"-kB")
				}
				reach("joined", c.allJoined)
				reach("built", c.allBuilt)
				reach("trusted", c.allTrusted)
			}
		})
	}
}

func TestANewFleetTrustsItsRostersSoonAfterItIsFounded(t *testing.T) {
	t.Parallel()
	c := newColdStart(1, 600)
	if !c.RunUntil(soon, c.allJoined) || !c.RunUntil(4*time.Second, c.allTrusted) {
		t.Errorf("at %v, %d have joined, and not all trust their rosters", c.Now(), c.joined)
	}
}

func TestANewcomerPullsTheRosterOfAFullFleetInAFewSeconds(t *testing.T) {
	t.Parallel()
	const running, listed = 20, 60000
	world, ids := sim.NewWorld(sim.Settings{Seed: 1}), make([]skipplus.ID, listed)
	for i := range ids {
		ids[i] = skipplus.ID(i/32<<32 + i%32*2)
	}
	for _, id := range ids[:running] {
		n := world.Add(id, sim.FieldLink)
		n.SetRoster(ids)
		n.Start(world.Address(0))
	}
	world.RunFor(time.Minute)
	newcomer := world.Add(1, sim.FieldLink)
	newcomer.Start(world.Address(0))
	// A round trip for each page would take 25 s.
	if !world.RunUntil(10*time.Second, func() bool { return newcomer.Status().RosterIDs > listed }) {
		t.Errorf("it has %d ids", newcomer.Status().RosterIDs)
	}
	t.Log(world.Now() - time.Minute)
}
