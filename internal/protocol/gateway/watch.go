package gateway

import (
	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/watch"
)

// Watch opens a watch, unless the gateway is at a limit. Events may come before it returns.
func (g *Gateway) Watch(now base.Time, request watch.Request) error {
	g.setClock(now)
	err := g.watcher.Open(g.watches.Open(now, request))
	if err != nil {
		g.watches.Close(request.Tag)
	}
	return err
}

// CountReturns tells a watched gateway how often it has come back from an outage in a run.
func (g *Gateway) CountReturns(now base.Time, id skipplus.ID, run, returns uint32) {
	g.setClock(now)
	g.watcher.CountReturns(id, run, returns)
}

// DoubtLease says that a leaf has been down since a word that came by a time. Its Up is given again once it has run since.
func (g *Gateway) DoubtLease(now base.Time, id skipplus.ID, heardBy base.Time) {
	g.setClock(now)
	if g.leaves != nil {
		g.leaves.follower.DoubtLease(id, heardBy)
	}
}

// Unwatch closes the watch with this tag.
func (g *Gateway) Unwatch(now base.Time, tag uint64) {
	g.setClock(now)
	g.watcher.Close(tag)
	g.watches.Close(tag)
}
