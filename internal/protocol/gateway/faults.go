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
	g.self.Scramble(s)
	g.port.Scramble(s)
	g.pacer.Scramble(s)
	g.table.Scramble(s)
	g.census.Scramble(s)
	g.inquiries.Scramble(s)
	g.detector.Scramble(s)
	g.contacts.Scramble(s)
	g.gaps = gaps{claims: [2]wire.Bound{s.Bound(), s.Bound()}, sealed: [2]bool{s.Flag(), s.Flag()}, calmSince: s.Time(), announced: s.Flag()}
	g.gaps.grants = []grant{{to: s.Pointer(), boot: s.Uint64(), bound: s.Bound(), nonce: s.Uint32(), dueAt: s.Time(), until: s.Time()}}
	g.scrambleSearches(s)
}

// scrambleSearches spares the requests of clients, which are not protocol state, and their proofs.
func (g *Gateway) scrambleSearches(s base.Scrambler) {
	g.requests, g.unanswered = requests{s.Rate(), uint8(s.Uint32())}, []unanswered{{want: s.Range(), at: s.Time()}}
	g.heat = heat{demand: s.Rate(), ranging: s.Rate(), drainedAt: s.Time(), edition: uint8(s.Uint32()), remindAt: s.Time(), knockAt: s.Time()}
	g.heat.renewAt, g.bundles.sentAt, g.bundles.spent = s.Time(), s.Time(), s.Rate()
	g.repeats = []queryKey{{nonce: s.Uint64(), from: s.Pointer().ID}}
	for range s.IntN(4) {
		query := wire.Query{To: s.Pointer(), Origin: s.Pointer().Address, Nonce: s.Uint64(), Range: s.Range(), Careful: s.Flag()}
		g.receipts.awaited = append(g.receipts.awaited, awaited{query: query, to: s.Pointer(), number: uint16(s.Uint32()), dueAt: s.Time()})
		junk := &shield{until: s.Time(), deputy: s.Flag(), teller: s.Pointer(), load: s.Rate(), toldAt: s.Time(), swampedAt: s.Time()}
		junk.widenedAt = s.Time()
		junk.Shield = wire.Shield{
			Subject: s.Pointer().ID, Edition: uint8(s.Uint32()), Topic: s.Range(), Gap: s.Flag(), Mending: s.Flag(), Swamped: s.Flag(), Widen: s.Flag(),
			LifeMillis: uint16(s.Uint32()), PollMillis: uint16(s.Uint32()),
		}
		g.tell(g.table.Neighbors, &junk.Shield, s.Flag())
		g.bundle(&wire.Report{Run: []wire.Pointer{s.Pointer()}}, askerOf(&query))
		junk.polledAt, junk.members, junk.waiters = s.Time(), s.IntN(1<<20), []waiter{{query: query, ticket: s.Uint64(), until: s.Time(), pollAt: s.Time()}}
		if s.Flag() {
			junk.until = s.Now + shieldLife
		}
		g.shields = append(slices.DeleteFunc(g.shields, func(old *shield) bool { return old.Subject == junk.Subject }), junk)
	}
}
