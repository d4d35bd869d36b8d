package gateway

import (
	"fernmoor.example/fernmoor/internal/protocol/base"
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

// Unwatch closes the watch with this tag.
func (g *Gateway) Unwatch(now base.Time, tag uint64) {
	g.setClock(now)
	g.watcher.Close(tag)
	g.watches.Close(tag)
}
