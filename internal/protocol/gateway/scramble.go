package gateway

import (
	"math/rand/v2"
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// Scramble is a fault: it sets every protocol variable to junk, drawing ids and
// addresses from junk. It keeps the addresses in the table, so the fleet stays connected.
func (g *Gateway) Scramble(now Time, random *rand.Rand, junk []wire.Pointer) {
	g.setClock(now)
	s := scrambler{random, now, append(slices.Clone(junk), wire.Pointer{ID: g.id, Address: g.address.current})}
	for _, n := range g.neighbors {
		*n = neighbor{
			Pointer: n.Pointer, slot: n.slot, bits: skipplus.Bits(s.Uint64()), boot: s.either(n.boot), counter: uint32(s.either(1<<32 - 1)),
			echo: s.Uint32(), challenge: s.challenge(), probeAt: s.time(), heardAt: s.time(), roundTrip: s.time(), floodedAt: s.time(),
			unrest: uint8(s.Uint32()), confirmed: s.flag(), doubted: s.flag(), mutual: s.flag(), welcome: s.flag(),
			viewDigest: uint32(s.either(uint64(n.viewDigest))), viewCurrent: s.flag(), viewDamaged: s.flag(), told: s.view(), tellAt: s.time(),
			presumedDead: s.flag(), joining: s.flag(), addedAt: s.time(), shunnedUntil: s.time(),
			heardCounter: s.Uint32(), slack: s.time(),
		}
	}
	for _, l := range g.leads.entries {
		*l = lead{
			Pointer: l.Pointer, standing: l.standing, bits: skipplus.Bits(s.Uint64()), direct: s.flag(), wanted: s.flag(), first: s.flag(),
			proved: s.flag(), alive: s.flag(), relayed: s.flag(), hub: s.pointer().Address, challenge: s.challenge(), dueAt: s.time(), handoff: s.Uint32(), owedReply: s.flag(), echo: s.Uint32(),
		}
	}
	for _, k := range slices.Concat(g.seeds, g.lost) {
		*k = knock{Pointer: k.Pointer, lostAt: s.time(), nonce: s.Uint32(), sentAt: s.time(), wait: s.time(), stretch: uint8(s.Uint32()), early: s.flag(), hub: s.flag()}
	}
	g.hints.entries = slices.DeleteFunc(g.hints.entries, func(hint) bool { return s.flag() })
	for range s.IntN(32) {
		g.hints.insert(uint16(s.IntN(len(g.neighbors)+4)), []sighting{{s.pointer(), skipplus.Bits(s.Uint64())}})
		g.hints.entries[s.IntN(len(g.hints.entries))].shunnedAt = tick(s.Uint32())
		g.post(&g.queries, s.pointer().Address, &wire.Query{To: s.pointer(), Origin: s.pointer().Address, Nonce: s.Uint64()})
		g.post(&g.chores, s.pointer().Address, &wire.Taken{Nonce: s.Uint32()})
	}
	g.scrambleSingles(s)
	g.scrambleSearches(s)
}

func (g *Gateway) scrambleSingles(s scrambler) {
	g.bits, g.view = skipplus.Bits(s.either(uint64(g.bits))), s.view()
	g.address = ownAddress{current: s.pointer().Address, previous: s.pointer().Address, changedAt: s.time(), pinned: s.IntN(8) == 0}
	g.repairAt, g.auditAt, g.port.mayProtestAt, g.gate.idleAt = s.time(), s.time(), s.time(), s.time()
	g.port.header.Counter = max(g.port.header.Counter, uint32(s.either(1<<32-2)))
	g.leads.changed, g.leads.rescanAt, g.leads.blocked, g.leads.gapBlocked = s.flag(), s.time(), s.flag(), s.flag()
	g.gaps = gaps{claims: [2]wire.Bound{s.bound(), s.bound()}, sealed: [2]bool{s.flag(), s.flag()}, calmSince: s.time(), announced: s.flag()}
	g.gate.drainedAt = s.time()
	g.gaps.grants = []grant{{to: s.pointer(), boot: s.Uint64(), bound: s.bound(), nonce: s.Uint32(), dueAt: s.time(), until: s.time()}}
	g.timing.quickest, g.timing.delayed = s.time(), uint8(s.Uint32())
	g.timing.smooth, g.timing.deviation, g.timing.loss = s.time(), s.time(), s.NormFloat64()
	g.liveness = liveness{
		alarmAt: s.time(), lastAlarm: s.time(), echoAt: s.time(), distrustUntil: s.time(),
		floodedUntil: s.time(), excuseAt: s.time(), doubtingUntil: s.time(), alarmingUntil: s.time(), reach: uint8(s.Uint32()), outage: s.idRange(), catchUpUntil: s.time(), disproved: []skipplus.ID{s.pointer().ID}, disprovedUntil: s.time(),
	}
	if s.IntN(8) == 0 {
		g.twin = twin{yielded: true, address: s.pointer().Address, challenge: s.challenge(), dueAt: s.time()}
	}
	if g.joined && s.flag() {
		g.joined = false
		g.driver.Notice(Event{Kind: EventUnjoined})
	}
}

// scrambleSearches spares the requests of clients, which are not protocol state, and their proofs.
func (g *Gateway) scrambleSearches(s scrambler) {
	g.requests, g.unanswered = requests{s.rate(), uint8(s.Uint32())}, []unanswered{{want: s.idRange(), at: s.time()}}
	g.heat = heat{demand: s.rate(), ranging: s.rate(), drainedAt: s.time(), edition: uint8(s.Uint32()), remindAt: s.time(), knockAt: s.time()}
	g.heat.renewAt, g.bundles.sentAt, g.bundles.spent = s.time(), s.time(), s.rate()
	g.repeats = []queryKey{{nonce: s.Uint64(), from: s.pointer().ID}}
	g.gate.owedUntil, g.gate.crowdedAt, g.leads.passedAt, g.leads.retried = s.time(), s.time(), s.time(), s.pointer()
	for range s.IntN(4) {
		query := wire.Query{To: s.pointer(), Origin: s.pointer().Address, Nonce: s.Uint64(), Range: s.idRange(), Careful: s.flag()}
		g.receipts.awaited = append(g.receipts.awaited, awaited{query: query, to: s.pointer(), number: uint16(s.Uint32()), dueAt: s.time()})
		junk := &shield{until: s.time(), deputy: s.flag(), teller: s.pointer(), load: s.rate(), toldAt: s.time(), swampedAt: s.time()}
		junk.widenedAt = s.time()
		junk.Shield = wire.Shield{
			Subject: s.pointer().ID, Edition: uint8(s.Uint32()), Topic: s.idRange(), Gap: s.flag(), Mending: s.flag(), Swamped: s.flag(), Widen: s.flag(),
			LifeMillis: uint16(s.Uint32()), PollMillis: uint16(s.Uint32()),
		}
		g.tell(g.neighbors, &junk.Shield, s.flag())
		g.bundle(&wire.Report{Run: []wire.Pointer{s.pointer()}}, askerOf(&query))
		junk.polledAt, junk.members, junk.waiters = s.time(), s.IntN(1<<20), []waiter{{query: query, ticket: s.Uint64(), until: s.time(), pollAt: s.time()}}
		if s.flag() {
			junk.until = s.now + shieldLife
		}
		g.shields = append(slices.DeleteFunc(g.shields, func(old *shield) bool { return old.Subject == junk.Subject }), junk)
	}
}

// scrambler draws junk that is near enough to real values to be believed, or far enough to overflow.
type scrambler struct {
	*rand.Rand
	now  Time
	junk []wire.Pointer
}

func (s scrambler) flag() bool { return s.IntN(2) == 0 }

func (s scrambler) either(plausible uint64) uint64 {
	if s.flag() {
		return plausible
	}
	return s.Uint64()
}

func (s scrambler) time() Time {
	return [...]Time{0, never, longAgo, s.now, s.now + Time(s.Int64N(int64(sweepEvery))), Time(s.Int64N(int64(never)))}[s.IntN(6)]
}

func (s scrambler) pointer() wire.Pointer { return s.junk[s.IntN(len(s.junk))] }

func (s scrambler) rate() rate { return rate{level: s.NormFloat64() * 1000, at: s.time()} }


func (s scrambler) idRange() skipplus.Range {
	a, b := s.pointer().ID, s.pointer().ID
	return skipplus.Range{From: min(a, b), To: max(a, b)}
}

func (s scrambler) bound() wire.Bound {
	return [...]wire.Bound{{}, {Kind: wire.BoundEnd}, wire.BoundAt(s.pointer().ID)}[s.IntN(3)]
}

func (s scrambler) challenge() challenge {
	return challenge{nonce: uint32(s.either(0)), tries: uint8(s.either(0)), firstAt: s.time(), lastAt: s.time(), deaf: s.time()}
}

func (s scrambler) view() *view {
	if s.flag() {
		return nil
	}
	return &view{pointers: []wire.Pointer{s.pointer(), s.pointer()}, digest: s.Uint32(), partial: s.flag()}
}
