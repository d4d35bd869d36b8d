package sim

// Each plot here goes for a moment at which some record of the dead is older than a join.

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/runtime/link"
)

var (
	plotSeeds = flag.Uint64("plot-seeds", 2, "how many seeds each plot for a false denial is played with")
	plotFleet = flag.Int("plot-fleet", 200, "how many gateways it is played on, from 200 up")
	// districtAt is where the district starts.
	districtAt int
)

const (
	// Origins and seeds lie below safeBelow.
	safeBelow      = 60
	askEvery       = 20 * time.Millisecond
	distantTimeout = 10 * time.Second
)

// plot is a fleet in which the wards are asked about all the time, from the moment that each is acknowledged.
type plot struct {
	fleet
	nodes  []*Node
	random *rand.Rand
	wards  []*Node
	// patient gives each call distantTimeout. The default is no longer than a distant ward's round trip.
	patient bool
	// answered counts the definite answers, and denials describes the false ones.
	answered int
	denials  []string
	calls    []*Call
	joinedAt map[*Node]time.Duration
}

// play runs for a while, or until done.
func (p *plot) play(period time.Duration, done func() bool) {
	for end := p.Now() + period; p.Now() < end && (done == nil || !done()); p.RunFor(askEvery) {
		if len(p.wards) == 0 {
			continue
		}
		ward := p.wards[p.random.IntN(len(p.wards))]
		if !ward.Status().Joined {
			continue
		}
		call := LookupCall(ward.ID())
		if reach := skipplus.ID([]int{0, idSpacing / 20, 4 * idSpacing}[p.random.IntN(3)]); reach > 0 {
			call = RangeCall(skipplus.Range{From: ward.ID() - reach, To: ward.ID() + reach})
		}
		if p.patient {
			call.Timeout = distantTimeout
		}
		call.Done = func(c *Call) { p.judge(c, ward) }
		p.nodes[p.random.IntN(safeBelow)].Ask(p.Now(), call)
		p.calls = append(p.calls, call)
	}
}

func (p *plot) judge(c *Call, ward *Node) {
	if c.Aborted || c.Answer.Outcome == search.Retry {
		return
	}
	p.answered++
	if c.Answer.Gateway != ward.Pointer() && !slices.Contains(c.Answer.Members, ward.Pointer()) {
		p.denials = append(p.denials, fmt.Sprintf("%v for %d to %d, asked %v and answered %v after the join of %d",
			c.Answer.Outcome, c.Range.From, c.Range.To, c.Began-p.joinedAt[ward], c.Ended-p.joinedAt[ward], ward.ID()))
	}
}

func (p *plot) wait(period time.Duration) { p.play(period, nil) }

// upTo draws a time.
func (p *plot) upTo(most time.Duration) time.Duration {
	return time.Duration(p.random.Int64N(int64(most)))
}

// newcomer starts a ward with a new id, so many tenths of the way from a gateway to the next.
func (p *plot) newcomer(after, tenths int, profile link.Profile) *Node {
	n := p.Add(p.nodes[after].ID()+skipplus.ID(tenths*idSpacing/10), profile)
	p.start(n)
	return n
}

func (p *plot) start(ward *Node) {
	ward.Start(p.nodes[p.random.IntN(safeBelow)].Address())
	p.wards = append(p.wards, ward)
}

func (p *plot) cut(from, to int) {
	for _, n := range p.nodes[from:to] {
		n.PowerCut()
	}
}

// comeBack starts a dead gateway at a new address, with an empty disk.
func (p *plot) comeBack(i int) {
	n := p.nodes[i]
	n.SetDisk(nil)
	n.Readdress(p.Address(spareSlot + i))
	p.start(n)
}

// orphan cuts the power to a district but for one ward, and to that one's neighbors elsewhere. Nobody but the
// origins is left to speak for it, so it must notice, and find its new neighbors, before those gain tenure.
func (p *plot) orphan(from, to int) {
	p.wait(p.upTo(3 * time.Second))
	ward := p.nodes[from+p.random.IntN(to-from)]
	for i, n := range p.nodes {
		if n != ward && (from <= i && i < to || i >= safeBelow && holds(ward, n)) {
			n.PowerCut()
		}
	}
	p.wards = append(p.wards, ward)
}

func joined(n *Node) func() bool { return func() bool { return n.Status().Joined } }

// distant has a round trip of 3 s with a field link.
var distant = link.Profile{DelayMs: 1450}

var plots = map[string]func(*plot){
	"new ids in a fresh dead district": func(p *plot) {
		p.cut(districtAt, districtAt+40)
		p.wait(p.upTo(3 * time.Second))
		p.newcomer(districtAt+5, 5, FieldLink)
		p.newcomer(districtAt+25, 5, FieldLink)
	},
	"new ids behind a moving front": func(p *plot) {
		for i := districtAt; i < districtAt+60; i += 4 {
			p.cut(i, i+4)
			if p.wait(300 * time.Millisecond); p.random.IntN(3) == 0 {
				p.newcomer(i+1, 5, FieldLink)
			}
		}
	},
	"new ids ahead of a moving front": func(p *plot) {
		for i := districtAt; i < districtAt+60; i += 4 {
			p.cut(i, i+4)
			if p.wait(300 * time.Millisecond); p.random.IntN(3) == 0 {
				p.newcomer(i+4+p.random.IntN(16), 1+(i/4)%9, FieldLink)
			}
		}
	},
	"joins where a front has killed the witnesses too": func(p *plot) {
		for i := districtAt; i+4 <= *plotFleet; i += 4 {
			p.cut(i, i+4)
			if p.wait(500 * time.Millisecond); i == districtAt+60 {
				p.newcomer(districtAt+p.random.IntN(20), 5, FieldLink)
				p.comeBack(districtAt + p.random.IntN(20))
			}
		}
		p.newcomer(districtAt+20+p.random.IntN(20), 5, FieldLink)
	},
	"a second trip around new ids in an old dead district": func(p *plot) {
		p.cut(districtAt, districtAt+30)
		p.wait(15 * time.Second)
		for i := 3; i < 30; i += 8 {
			p.newcomer(districtAt+i, 5, FieldLink)
		}
		p.wait(5 * time.Second)
		p.cut(districtAt-10, districtAt+40)
	},
	"a second trip of a district that came back": func(p *plot) {
		p.cut(districtAt, districtAt+30)
		p.wait(10 * time.Second)
		p.play(10*time.Second, joined(p.newcomer(districtAt+15, 5, FieldLink)))
		for _, n := range p.nodes[districtAt : districtAt+30] {
			n.Start()
		}
		p.wait(p.upTo(3 * time.Second))
		p.cut(districtAt, districtAt+30)
	},
	"new ids among the dead that returners hide": func(p *plot) {
		p.tripAndRestoreMost()
		for i := 8; i < 30; i += 10 {
			p.newcomer(districtAt+i, 5, FieldLink)
		}
		p.wait(3 * time.Second)
		p.cut(districtAt, districtAt+40)
	},
	"new ids among the dead that a second trip hides": func(p *plot) {
		p.tripAndRestoreMost()
		p.cut(districtAt, districtAt+40)
		p.wait(p.upTo(5 * time.Second))
		for i := 8; i < 30; i += 10 {
			p.newcomer(districtAt+i, 5, FieldLink)
		}
		p.wait(5 * time.Second)
		p.cut(districtAt-20, districtAt+60)
	},
	"new ids where the heirs of the dead have died": func(p *plot) {
		middle, scale := districtAt+25, max(*plotFleet/300, 1)
		p.cut(middle-15*scale, middle+15*scale)
		p.wait(12 * time.Second)
		p.cut(middle-19*scale, middle+19*scale)
		p.wait(8 * time.Second)
		p.newcomer(middle, 5, FieldLink)
		p.wait(4 * time.Second)
		p.cut(middle-35*scale, middle+35*scale)
	},
	"a return with an empty disk at the verdict": func(p *plot) {
		p.cut(districtAt, districtAt+20)
		p.schedule(4*time.Second, 20, p.nodes[:safeBelow], *LookupCall(p.nodes[districtAt+10].ID()))
		p.wait(p.upTo(4 * time.Second))
		p.comeBack(districtAt + 10)
	},
	"both flanks die at the acknowledgement": func(p *plot) {
		p.play(10*time.Second, joined(p.newcomer(districtAt+10, 5, FieldLink)))
		p.cut(districtAt, districtAt+20)
	},
	"both flanks die during a join": func(p *plot) {
		p.newcomer(districtAt+10, 5, FieldLink)
		p.wait(p.upTo(1500 * time.Millisecond))
		p.cut(districtAt, districtAt+20)
	},
	"both flanks die during three joins": func(p *plot) {
		for _, tenths := range []int{3, 5, 7} {
			p.newcomer(districtAt+10, tenths, FieldLink)
		}
		p.wait(p.upTo(1500 * time.Millisecond))
		p.cut(districtAt, districtAt+20)
	},
	"a distant joiner": func(p *plot) {
		p.patient = true
		p.play(time.Minute, joined(p.newcomer(districtAt, 5, distant)))
	},
	"a joiner that cannot reach its flanks at first": func(p *plot) {
		n, flanks := p.newcomer(districtAt, 5, FieldLink), p.nodes[districtAt:districtAt+2]
		defer p.Block([]*Node{n}, flanks)()
		p.wait(5 * time.Second)
	},
	"a join between flanks that have just faded": func(p *plot) {
		p.newcomer(districtAt, 5, FieldLink)
		defer p.Partition(p.nodes[districtAt : districtAt+2])()
		p.wait(1500 * time.Millisecond)
	},
	"a join between distant flanks": func(p *plot) {
		p.Degrade(p.nodes[districtAt:districtAt+2], link.Profile{DelayMs: 700})
		p.wait(70 * time.Second)
		p.newcomer(districtAt, 5, FieldLink)
	},
	"a distant survivor": func(p *plot) {
		p.Degrade(p.nodes[districtAt+20:][:1], distant)
		p.wait(70 * time.Second)
		p.wards = append(p.wards, p.nodes[districtAt+20])
		p.cut(districtAt, districtAt+20)
		p.cut(districtAt+21, districtAt+40)
	},
	"an orphan in a dead district":     func(p *plot) { p.orphan(districtAt, districtAt+60) },
	"an orphan at the end of the line": func(p *plot) { p.orphan(districtAt, *plotFleet) },
	"a storm after a heal, with joins while it was cut": func(p *plot) {
		heal := p.Partition(p.nodes[districtAt : districtAt+30])
		p.wait(15 * time.Second)
		p.play(10*time.Second, joined(p.newcomer(districtAt+15, 5, FieldLink)))
		wards := p.wards
		p.finish(p.calls)
		p.wards = nil
		heal()
		p.wait(30 * time.Second)
		p.wards = append(wards, p.nodes[districtAt+7])
		p.cut(districtAt-5, districtAt+7)
		p.cut(districtAt+8, districtAt+35)
	},
	"witnesses that are displaced before a return": func(p *plot) {
		p.cut(districtAt, districtAt+10)
		p.wait(8 * time.Second)
		for i := districtAt - 30; i < districtAt+40; i++ {
			p.Add(p.nodes[i].ID()+1, FieldLink).Start(p.nodes[i%safeBelow].Address())
		}
		p.wait(8 * time.Second)
		p.comeBack(districtAt + 4)
		p.newcomer(districtAt+6, 5, FieldLink)
		p.wait(5 * time.Second)
		for _, n := range p.Nodes()[*plotFleet:][:70] {
			n.PowerCut()
		}
	},
}

func TestNoPlotDeniesAnAcknowledgedGateway(t *testing.T) {
	districtAt = *plotFleet * 11 / 20
	for name, act := range plots {
		for seed := range *plotSeeds {
			t.Run(fmt.Sprintf("%s/%d", name, seed), func(t *testing.T) {
				t.Parallel()
				playPlot(t, seed, act)
			})
		}
	}
}

func playPlot(t *testing.T, seed uint64, act func(*plot)) {
	p := &plot{fleet: fleet{NewWorld(Settings{Seed: seed}), t}, random: rand.New(rand.NewPCG(seed, 0)), joinedAt: map[*Node]time.Duration{}}
	for i := range *plotFleet {
		p.nodes = append(p.nodes, p.Add(skipplus.ID((int(seed)**plotFleet+i+1)*idSpacing), FieldLink)) // other ids have other bits
	}
	p.must(p.Converge(p.nodes))
	p.OnEvent = func(at time.Duration, n *Node, event base.Event) {
		if event.Kind == base.EventJoined {
			p.joinedAt[n] = at
		}
	}
	act(p)
	p.wait(15 * time.Second)
	p.finish(p.calls)
	if p.answered == 0 || p.patient && p.answered < len(p.calls) {
		t.Errorf("only %d of %d calls got a definite answer", p.answered, len(p.calls))
	}
	if len(p.denials) > 0 {
		t.Errorf("%d of %d answers are false, the first %s", len(p.denials), p.answered, p.denials[0])
	}
}

// tripAndRestoreMost cuts 40 gateways of the district, and brings back eight in every ten.
func (p *plot) tripAndRestoreMost() {
	p.cut(districtAt, districtAt+40)
	p.wait(10 * time.Second)
	for i, n := range p.nodes[districtAt : districtAt+40] {
		if i%10 < 8 {
			n.Start()
		}
	}
	p.wait(15 * time.Second)
}
