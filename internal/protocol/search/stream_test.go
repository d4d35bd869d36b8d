package search_test

import (
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/coretest"
	"fernmoor.example/fernmoor/internal/protocol/route/routetest"
	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// partials takes a gateway's partial answers, and returns in order whom they name as up, waiting and down.
func (g *gateway) partials() (named [3][]skipplus.ID) {
	g.answers = slices.DeleteFunc(g.answers, func(a search.Answer) bool {
		for i, gateways := range [...][]wire.Pointer{a.Members, a.Waiting, a.Silent} {
			for _, gateway := range gateways {
				if a.Outcome == search.Partial {
					named[i] = append(named[i], gateway.ID)
				}
			}
			slices.Sort(named[i])
		}
		return a.Outcome == search.Partial
	})
	return named
}

func TestAStreamNamesSurvivorsAtOnceAndDeniesNobodyBeforeTheVerdict(t *testing.T) {
	for _, dead := range [][]skipplus.ID{{330}, {300, 310, 320, 340, 350, 360}} {
		f := newFleet(t)
		f.crash(dead...)
		for _, origin := range ids[:10] {
			f.gateways[origin].searches.Range(search.RangeRequest{Tag: 5, Range: feeder, Limit: 100, Timeout: timeout, Streamed: true})
		}
		f.run(2 * time.Second)
		for _, origin := range ids[:10] {
			g := f.gateways[origin]
			named := g.partials()
			unheard := slices.DeleteFunc(named[1], func(id skipplus.ID) bool { return slices.Contains(named[0], id) })
			if len(named[0]) != 7-len(dead) || !slices.Equal(unheard, dead) || len(named[2])+len(g.answers) > 0 {
				t.Errorf("%d has %d up, %d waiting and %d down, and %+v", origin, named[0], unheard, named[2], g.answers)
			}
		}
	}
}

func TestACollectorSendsProfilesAndSurvivorsAheadOnlyIfAsked(t *testing.T) {
	for _, asked := range []bool{false, true} {
		f, described, living := newFleet(t), map[skipplus.ID]bool{}, 0
		f.crash(330)
		f.lost = func(_, to skipplus.ID, message wire.Message) bool {
			if m, report := message.(*wire.Report); report && to == 10 {
				for i := range m.Living {
					if living++; string(m.Word(i).Profile) == routetest.Profile {
						described[m.Living[i].ID] = true
					}
				}
			}
			return false
		}
		f.gateways[20].receive(10, &wire.Query{
			To: coretest.Peer(20), Purpose: wire.List, Way: wire.Help, Range: feeder, Limit: 100, Left: wire.SpanOf(timeout), Early: asked, Detailed: asked,
		})
		if f.run(2 * time.Second); asked && len(described) != 6 || !asked && living > 0 {
			t.Errorf("asked %v: it has named %d, and described %v", asked, living, described)
		}
	}
}
