package sim

import (
	"time"

	"fernmoor.example/fernmoor/internal/lab/judge/record"
	"fernmoor.example/fernmoor/internal/protocol/watch"
)

// watchLead is how long before t=0 the watches of a converged fleet begin. They are spread over the first half of it.
const watchLead = 10 * time.Second

// beginWatches returns at t=0, which is lead from now.
func (p *Player) beginWatches(lead time.Duration) {
	w := p.world
	zero := w.now + lead
	for i, n := range w.nodes {
		ranges := p.scenario.Watches[n.ID()]
		if len(ranges) == 0 {
			continue
		}
		const turns = 100
		w.RunTo(zero - lead + lead/2*time.Duration(i*turns/len(w.nodes))/turns)
		write := func(at time.Duration, e record.Watched) {
			e.At, e.Gateway = at-zero, n.ID()
			p.write(e)
		}
		n.Watch(Watch{
			Ranges: ranges,
			Begun:  func(at time.Duration) { write(at, record.Watched{News: record.Begun}) },
			Told: func(at time.Duration, e watch.Event) {
				write(at, record.Watched{News: newsOf(e), Peer: p.recorded(e.Gateway), Partitioned: e.Partitioned})
			},
		})
	}
	if len(p.scenario.Watches) > 0 {
		w.RunTo(zero)
	}
}

func newsOf(e watch.Event) record.News {
	if e.Reason == watch.ReasonLeft || e.Reason == watch.ReasonPower {
		return record.Left
	}
	return [...]record.News{watch.Up: record.Up, watch.Suspect: record.Suspect, watch.Down: record.Silent, watch.Synced: record.Synced, watch.Stale: record.Stale}[e.Kind]
}
