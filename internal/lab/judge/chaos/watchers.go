package chaos

import (
	"slices"

	"fernmoor.example/fernmoor/internal/lab/judge/record"
	"fernmoor.example/fernmoor/internal/lab/run/scenario"
	"fernmoor.example/fernmoor/internal/lab/run/sim"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// plotWatchers keeps the larger fleets cheap.
const plotWatchers = 6

// planWatches has some gateways watch a range or two, mostly one that a plot or a crowd asks about.
func (p *plan) planWatches() {
	watchers := p.some()
	if p.plotted {
		watchers = watchers[:min(len(watchers), plotWatchers)]
	}
	for _, g := range watchers {
		for range 1 + p.random.IntN(2) {
			from := p.anyID()
			to := pick(p.random, []skipplus.ID{from, p.anyID(), p.anyID(), skipplus.MaxID})
			ids := skipplus.Range{From: min(from, to), To: max(from, to)}
			if aimed := slices.DeleteFunc(slices.Clone(p.asks), func(a ask) bool { return a.gap == 0 }); len(aimed) > 0 && !p.oneIn(3) {
				ids = pick(p.random, aimed).ids
			}
			p.scenario.Watches[g.ID] = append(p.scenario.Watches[g.ID], ids)
		}
	}
}

// lists are what the watchers' clients make of their events.
type lists map[skipplus.ID]*list

type list struct {
	members map[skipplus.ID]scenario.Slot
	synced  bool
}

func (all lists) follow(event record.Event) {
	e, ok := event.(record.Watched)
	if !ok {
		return
	}
	switch l := all[e.Gateway]; e.News {
	case record.Begun:
		all[e.Gateway] = &list{members: map[skipplus.ID]scenario.Slot{}}
	case record.Up:
		l.members[e.Peer.ID] = e.Peer.Slot
	case record.Left, record.Silent:
		delete(l.members, e.Peer.ID)
	case record.Synced, record.Stale:
		l.synced = e.News == record.Synced
	case record.Suspect:
	}
}

// demandTruth wants each watcher that is not alone to be synced, with all of its overlay listed, and nobody that is off.
func (all lists) demandTruth(world *sim.World, watches map[skipplus.ID][]skipplus.Range, overlays []*sim.Expectation) error {
	for _, overlay := range overlays {
		for _, watcher := range overlay.Nodes {
			l := all[watcher.ID()]
			if l == nil || len(overlay.Nodes) == 1 {
				continue
			}
			if !l.synced {
				return failf(StaleWatch, "in a settled fleet, the watch at %v is not synced", watcher.ID())
			}
			for _, n := range world.Nodes() {
				slot, listed := l.members[n.ID()]
				watched := slices.ContainsFunc(watches[watcher.ID()], func(r skipplus.Range) bool { return r.Contains(n.ID()) })
				if listed && (!n.Up() || world.Address(int(slot)) != n.Address()) || !listed && watched && slices.Contains(overlay.Nodes, n) {
					return failf(StaleWatch, "in a settled fleet, the watch at %v is wrong about %v: listed %t, at slot %d", watcher.ID(), n.ID(), listed, slot)
				}
			}
		}
	}
	return nil
}
