// Package gateway is the protocol core: one gateway as a deterministic state
// machine, with no goroutine, lock, clock or socket inside.
//
// The driver calls one method at a time. After any batch of calls it must call
// Advance, and it must call Advance again no later than the time returned.
//
// Datagrams come in through Receive, which changes state. The work goes out
// from Advance, and every datagram through one gate. Repair has no queue: what it sends is derived
// from the tables at the moment that the gate has room, so it is never stale.
package gateway

import (
	"math"
	"math/rand/v2"

	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// never is later than every deadline, and longAgo earlier than every event.
// Both leave room for arithmetic.
const (
	never   Time = math.MaxInt64 / 4
	longAgo Time = -never
)

// Gateway is one member of the directory.
type Gateway struct {
	config  Config
	driver  Driver
	random  rand.Rand
	id      skipplus.ID
	bits    skipplus.Bits
	address ownAddress
	joined  bool

	now Time
	// wakeAt is what Advance last returned; repairAt and auditAt are parts of it.
	wakeAt, repairAt, auditAt Time

	neighbors neighborSet
	view      *view
	hints     hintIndex
	leads     leadTable
	lost      lostSet
	seeds     []*knock
	gaps      gaps
	liveness  liveness
	timing    timing
	twin      twin
	farewell  farewell

	searches   searchTable
	requests   requests
	unanswered []unanswered
	receipts   receipts
	shields    []*shield
	heat       heat
	bundles    bundles
	repeats    []queryKey

	port     port
	gate     gate
	chores   outbox // short replies of the repair lane
	notices  outbox // shields and bundles, which go ahead of the queries
	queries  outbox
	renewals outbox // shields that are no news, which trickle out
	warnings map[WarningCode]raised
	counters Counters
	entropy  rand.ChaCha8
}

// New returns a gateway that has sent nothing yet.
func New(now Time, config Config, driver Driver) *Gateway {
	g := &Gateway{
		config:   config,
		driver:   driver,
		id:       config.ID,
		bits:     skipplus.BitsOf(config.Network, config.ID),
		address:  ownAddress{current: config.Address},
		now:      now,
		wakeAt:   never,
		repairAt: now,
		view:     &view{},
		gaps:     gaps{calmSince: never},
		liveness: newLiveness(now),
		timing:   timing{floor: config.Round},
		gate:     newGate(config.Round, config.Budget),
		warnings: map[WarningCode]raised{},
	}
	g.entropy.Seed(config.Entropy)
	g.random = *rand.New(&g.entropy)
	if g.Use(config.Workspace); config.Workspace == nil {
		g.Use(new(Workspace))
	}
	g.unpinAddress()
	g.auditAt = now + g.jitter(auditEvery)
	g.port.header.Sender, g.port.sealer = g.id, wire.NewSealer(config.Network, config.Keys)
	g.port.header.Reboot(&g.random)
	g.gate.spend(now)
g.gate.link.Trace = config.ID == 800000
	g.SetSeeds(now, config.Seeds)
	for _, pointer := range config.Remembered[:min(len(config.Remembered), maxRemembered)] {
		// Each is tried from here, so that the dead among them are not handed around.
		if l := g.addLead(pointer, held); l != nil {
			l.direct = true
		}
	}
	g.config.Remembered, g.config.Seeds, g.config.Keys = nil, nil, nil
	return g
}

// Advance does the work that is due, sends what the budget allows, and returns when to call it next.
func (g *Gateway) Advance(now Time) Time {
	g.setClock(now)
	if g.farewell.begun {
		g.wakeAt = g.sendGoodbyes()
		return g.wakeAt
	}
	if now >= g.auditAt || g.auditAt > now+auditEvery*5/4 {
		g.audit()
	}
	next := min(g.advanceShields(), g.advanceReceipts())
	next = min(next, g.advanceSearches(), g.advanceBundles(), g.advanceRenewals())

	g.sampleLink()

	// Repair goes first until it has had its half, then lookups, then repair again.
	g.repair(reservedRepair)
	g.drain(&g.notices, lookups)
	g.drain(&g.queries, lookups)
	g.repair(spareRepair)
	g.echoUnpaced()

	next = min(next, g.auditAt, max(g.repairAt, g.gate.opensAt(now, spareRepair)))
	if g.notices.len()+g.queries.len() > 0 {
		next = min(next, g.gate.opensAt(now, lookups))
	}
	g.wakeAt = max(next, now+minSleep)
	return g.wakeAt
}

// repair sends what the tables call for, most urgent first, while the share lasts.
func (g *Gateway) repair(share share) {
	if g.now < g.repairAt || !g.gate.admits(g.now, share) {
		return
	}
	g.repairAt = never
	if g.twin.yielded {
		g.awaitTwin(share)
		return
	}
	g.judgeNeighbors()
	g.reviewLeads()
	g.screenLeads()
	g.reviewGaps()

	g.syncNeighbors(share, (*neighbor).answerAt)
	g.offerGrants(share)
	if g.gate.link.slowed() && g.random.IntN(3) == 0 {
		g.answerCallers(share) // probes alone can fill a slow link
	}
	g.syncNeighbors(share, (*neighbor).probeDueAt)
	g.drain(&g.chores, share)
	g.passOnCallers(share)
	if len(g.leads.entries) > hubLeads {
		g.handOffLeads(share) // a datagram moves dozens, where a challenge settles one
	}
	g.contactLeads(share)
	g.handOffLeads(share)
	g.syncNeighbors(share, g.routineAt)
	g.challengeLeads(share, true)
	g.knockAll(share)
	if g.chores.len() > 0 {
		g.repairSoon()
	}
}

// maySend reports whether repair work that falls due at the given time can go
// out now. If not, it sees to it that repair runs again when it can.
func (g *Gateway) maySend(at Time, share share) bool {
	if at <= g.now && g.gate.admits(g.now, share) {
		return true
	}
	g.repairBy(at)
	return false
}

func (g *Gateway) repairBy(at Time) { g.repairAt = min(g.repairAt, at) }

func (g *Gateway) repairSoon() { g.repairBy(g.now) }

// setClock begins every call. A call that comes long after the promised time
// means that the process was paused or starved.
func (g *Gateway) setClock(now Time) {
	late := now - g.wakeAt
	g.now = now
	g.timing.forgetJunk()
	if late > g.timing.floor/2 {
		g.wakeAt = never
		g.wokeLate(late)
	}
}

// jitter spreads a period over a quarter either way, so that gateways do not act in step.
func (g *Gateway) jitter(period Time) Time {
	return period*3/4 + Time(g.random.Int64N(int64(period/2)+1))
}

// nonce returns a random number that is not zero, with its lowest bits free to number tries.
func (g *Gateway) nonce() uint32 { return max(g.random.Uint32()&^tryMask, tryMask+1) }

func (g *Gateway) bitsOf(id skipplus.ID) skipplus.Bits { return skipplus.BitsOf(g.config.Network, id) }
