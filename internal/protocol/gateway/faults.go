package gateway

import (
	"math/rand/v2"
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// Plant is a fault: it stores pointers unchecked, as proved neighbors. With
// replace it first erases every pointer, view, hint, seed and remembered peer.
func (g *Gateway) Plant(now Time, pointers []Planted, replace bool) {
	g.setClock(now)
	g.contacts.Plant(pointers, replace)
}

// Scramble is a fault: it sets every protocol variable to junk, drawing ids and
// addresses from junk. It keeps the addresses in the table, so the fleet stays connected.
func (g *Gateway) Scramble(now Time, random *rand.Rand, junk []wire.Pointer) {
	g.setClock(now)
	s := base.Scrambler{Rand: random, Now: now, Junk: append(slices.Clone(junk), wire.Pointer{ID: g.self.ID, Address: g.port.Address()})}
	g.behindSince = s.Time()
	g.self.Scramble(s)
	g.port.Scramble(s)
	g.pacer.Scramble(s)
	g.table.Scramble(s)
	g.census.Scramble(s)
	g.mark.Scramble(s)
	g.inquiries.Scramble(s)
	g.detector.Scramble(s)
	g.contacts.Scramble(s)
	g.tenure.Scramble(s)
	g.roster.Scramble(s)
	g.replier.Scramble(s)
	g.router.Scramble(s)
	g.searches.Scramble(s)
	g.publisher.Scramble(s)
	g.watcher.Scramble(s)
}
