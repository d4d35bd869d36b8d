package sim

import (
	"cmp"
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/lab/judge/record"
	"fernmoor.example/fernmoor/internal/protocol/base"
)

// observation is held until its window is over. It has one of the fields after node.
type observation struct {
	at      time.Duration
	node    *Node
	event   base.Event
	call    *Call
	metered record.Event
	later   func(at time.Duration)
}

// report stands for an observation while they are sorted: its node's index, then its place in that node's shard.
type report struct {
	at          time.Duration
	node, place uint32
}

// report hands out the shards' observations, in an order that does not depend on the sharding.
func (w *World) report() {
	batch := w.reports[:0]
	for _, s := range w.shards {
		s.observations, s.reported = s.reported[:0], s.observations
		for place := range s.reported {
			batch = append(batch, report{s.reported[place].at, uint32(s.reported[place].node.index), uint32(place)})
		}
	}
	slices.SortFunc(batch, func(a, b report) int {
		if a.at != b.at {
			return cmp.Compare(a.at, b.at)
		}
		return cmp.Or(cmp.Compare(a.node, b.node), cmp.Compare(a.place, b.place))
	})
	for _, r := range batch {
		o := &w.shards[w.homes[r.node]].reported[r.place]
		switch {
		case o.call != nil:
			o.call.report()
		case o.metered != nil:
			w.onMetered(o.metered)
		case o.later != nil:
			o.later(o.at)
		case w.OnEvent != nil:
			w.OnEvent(o.at, o.node, o.event)
		}
	}
	w.reports = batch
}
