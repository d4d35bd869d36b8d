package recorded_test

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/lab/run/memdisk"
	"fernmoor.example/fernmoor/internal/lab/run/recorded"
	"fernmoor.example/fernmoor/internal/lab/run/sim"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
	"fernmoor.example/fernmoor/internal/runtime/ledger"
	"fernmoor.example/fernmoor/internal/runtime/recorder"
)

// site is one of two fleets that share a world and a network name, but no key.
type site struct {
	first  skipplus.ID
	key    wire.Key
	seeds  []netip.AddrPort
	center *recorded.Agent
	// dark and retired have died there.
	dark, retired skipplus.ID
}

const siteSize = 6

func (p *play) newSite(first skipplus.ID) *site {
	s := &site{first: first, key: p.drawKey(), dark: first + siteSize - 1, retired: first + siteSize - 2}
	var agents []*recorded.Agent
	for id := first; id < first+siteSize; id++ {
		agents = append(agents, p.Add(id, sim.FieldLink, id == first))
	}
	s.center, s.seeds = agents[0], []netip.AddrPort{agents[0].Node.Address(), agents[1].Node.Address()}
	for _, a := range agents {
		p.moveTo(s, a)
	}
	p.RunFor(time.Minute)
	for _, a := range agents[siteSize-2:] {
		a.Stop()
		p.RunFor(apart)
	}
	s.center.Decide(recorder.Request{IDs: skipplus.Only(s.retired)})
	p.RunFor(apart)
	return s
}

func (p *play) moveTo(s *site, a *recorded.Agent) {
	p.Seeds = s.seeds
	a.SetKeys(s.key)
	p.start(a)
}

// A center goes back and forth between two fleets, with a slow disk, and loses power while it sorts its files.
func TestNoRecordCrossesBetweenTwoFleets(t *testing.T) {
	search(t, func(t *testing.T, seed uint64) {
		const moves, visitorID = 6, 50
		p := &play{Fleet: recorded.NewFleet(seed), t: t, random: rand.New(rand.NewPCG(seed, 0)), truth: newTruth()}
		sites := []*site{p.newSite(1), p.newSite(ghost)}
		visitor := p.Add(visitorID, sim.FieldLink, true)
		var at *site
		for move := range moves {
			at = sites[move%2]
			pick(p, []func(){visitor.Stop, visitor.Kill, visitor.PowerCut})()
			visitor.DiskWait = pick(p, diskWaits)
			changes, stay := p.random.IntN(120), pick(p, []time.Duration{3 * time.Second, apart, time.Minute})
			p.say("it moves to %d for %v; its disk takes %v, and %d changes", at.first, stay, visitor.DiskWait, changes)
			visitor.Disk.FailAfter(changes)
			p.moveTo(at, visitor)
			p.RunFor(stay)
		}
		visitor.DiskWait = 0
		visitor.Disk.FailAfter(memdisk.Unlimited / 2)
		p.moveTo(at, visitor)
		p.RunFor(settles)
		for _, s := range sites {
			p.mustListOnly(s, s.center, visitorID)
		}
		p.mustListOnly(at, visitor, visitorID)
	})
}

// mustListOnly demands a complete list of a site's own dead. The visitor may be among them.
func (p *play) mustListOnly(s *site, center *recorded.Agent, visitor skipplus.ID) {
	for _, state := range []ledger.State{ledger.Dark, ledger.Retired} {
		want := s.dark
		if state == ledger.Retired {
			want = s.retired
		}
		deaths, complete := center.List(state)
		var ids []skipplus.ID
		for _, d := range deaths {
			if id := d.Event.Gateway.ID; id != visitor {
				ids = append(ids, id)
			}
		}
		if !complete || !slices.Equal(ids, []skipplus.ID{want}) {
			p.fail("%d has %v as %v; complete: %t", center.Node.ID(), ids, state, complete)
		}
	}
}
