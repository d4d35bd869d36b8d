package pacer

import (
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// Share is a claim on the budget.
type Share uint8

const (
	// ReservedRepair is the half that lookups cannot take from repair.
	ReservedRepair Share = iota
	// SpareRepair is what repair may use when lookups leave it over.
	SpareRepair
	// Echoes are repair that is not paced.
	Echoes
	// Burst may take all that is left, unpaced. It is for a last gasp, a train, and word of an overrun.
	Burst
	// Lookups are all that is not repair.
	Lookups
)

// eighths of the budget that each share may fill. The two lanes stop short of
// the whole, so that each finds room at once however busy the other is.
var eighths = [...]int{ReservedRepair: 4, SpareRepair: 6, Echoes: 6, Burst: 8, Lookups: 7}

const (
	// packetOverhead is the size of the IP and UDP headers, for pacing.
	packetOverhead = 28
	// SmallPacket is the room on a link that a query or a report needs, with some to spare.
	SmallPacket = 200
	// promptLag is the queue that lookups may build on a slow link.
	promptLag = 45 * time.Millisecond
	// sharedBurst is how much of its unused part of a channel a gateway may save up for lookups. The others seldom need theirs at the same moment.
	sharedBurst = 1500 * time.Millisecond
	// maxAirTime is more than the slowest link takes over the longest datagram.
	maxAirTime = 500 * time.Millisecond
)

type usage struct{ datagrams, bytes int }

type sending struct {
	at     base.Time
	bytes  uint16
	lookup bool
}

// gate meters every datagram over a sliding round, so the budget holds
// wherever an observer draws the borders between rounds.
type gate struct {
	round base.Time
	limit usage
	// recent is a ring of the datagrams of the last round, the oldest at head.
	recent        []sending
	head          int
	total, lookup usage
	// idleAt estimates when the link will have sent all the repair that it was given, and drainedAt all of both lanes, if it is slow.
	idleAt, drainedAt base.Time
	// owedUntil holds lookups to their half, because repair was lately refused its own.
	owedUntil base.Time
	// crowdedAt is when lookups last took over a quarter of the budget.
	crowdedAt base.Time
	// bracedAt is when a neighbor's power last failed.
	bracedAt base.Time
	// For a round from rationedAt, the limit is ration datagrams.
	rationedAt base.Time
	ration     int
	peak       int
}

func newGate(round base.Time, budget int) gate {
	bytes := base.DefaultRoundBytes * budget / base.DefaultBudget
	return gate{
		round:      round,
		limit:      usage{budget, bytes},
		drainedAt:  base.LongAgo,
		recent:     make([]sending, budget),
		idleAt:     base.LongAgo,
		crowdedAt:  base.LongAgo,
		bracedAt:   base.LongAgo,
		rationedAt: base.LongAgo,
	}
}

// spend counts the last round as full. A new gateway cannot know what its last run has just sent.
func (g *gate) spend(now base.Time) {
	for i := range g.recent {
		g.recent[i] = sending{at: now}
	}
	g.total = usage{datagrams: len(g.recent)}
}

// admits reports whether a datagram of any size may go now.
func (g *gate) admits(now base.Time, s Share) bool {
	open := g.opensAt(now, s) <= now
	if !open && s == ReservedRepair {
		g.owedUntil = now + g.round/4
	}
	return open
}

// opensAt returns the earliest time at which admits could hold.
func (g *gate) opensAt(now base.Time, s Share) base.Time {
	g.expire(now)
	lane, part, at := g.lookup, eighths[s], now
	if s == Lookups && now < g.owedUntil && g.owedUntil <= now+g.round {
		part = eighths[ReservedRepair]
	}
	if s != Lookups {
		lane = usage{g.total.datagrams - lane.datagrams, g.total.bytes - lane.bytes}
		// Repair is paced, so that lookups never queue behind a burst of it.
		if s < Echoes {
			at = max(now, g.idleAt-g.round/10)
		}
	} else {
		// What waits here can be packed or shed. What waits on a slow link pushes probes off it.
		at = max(now, g.drainedAt-promptLag)
	}
	braced := s != Burst && (now-g.bracedAt).Abs() < g.round && g.total.datagrams*4 >= g.limit.datagrams*3
	most := g.most(now, s)
	if braced || g.total.datagrams >= most || g.total.bytes+wire.MaxDatagramBytes > g.limit.bytes ||
		lane.datagrams*8 >= most*part || lane.bytes > 0 && (lane.bytes+wire.MaxDatagramBytes/2)*8 > g.limit.bytes*part {
		at = max(at, g.recent[g.head].at+g.window())
	}
	return at
}

// most is the limit on datagrams in this round. A burst is not rationed.
func (g *gate) most(now base.Time, s Share) int {
	if s != Burst && (now-g.rationedAt).Abs() < g.round {
		return min(max(g.ration, base.MinBudget), g.limit.datagrams)
	}
	return g.limit.datagrams
}

// window is a little longer than a round, since a datagram leaves a moment after it is metered.
func (g *gate) window() base.Time { return g.round + g.round/50 }

func (g *gate) expire(now base.Time) {
	for g.total.datagrams > 0 && g.recent[g.head].at+g.window() <= now {
		g.count(g.recent[g.head], -1)
		g.head = (g.head + 1) % len(g.recent)
	}
}

// record charges a datagram that admits allowed.
func (g *gate) record(now base.Time, s Share, bytes int) {
	sent := sending{at: now, bytes: uint16(bytes), lookup: s == Lookups}
	g.recent[(g.head+g.total.datagrams)%len(g.recent)] = sent
	g.count(sent, 1)
	g.peak = max(g.peak, g.total.datagrams)
	if g.lookup.datagrams*4 > g.limit.datagrams {
		g.crowdedAt = now
	}
}

// pace charges a packet to the link. On a slow one that is the limit, and repair leaves a quarter of it to lookups.
// On a shared one they may also use what was left over just before.
func (g *gate) pace(now base.Time, s Share, airTime base.Time, slow, shared bool) {
	if slow && s != Echoes { // those are not paced, and would shut the lookups out
		from := now
		if shared {
			from -= sharedBurst
		}
		g.drainedAt = min(max(g.drainedAt, from)+airTime, now+maxAirTime)
		airTime = airTime * 8 / base.Time(eighths[SpareRepair])
	}
	if s < Echoes {
		g.idleAt = max(g.idleAt, now) + airTime
	}
}

// keepToHalf holds repair that has just been paced to its reserved half of a slow link. Where a feeder's links are full,
// most of what fills them is the answers to one another's repair, so it ends sooner the less each sends.
func (g *gate) keepToHalf(airTime base.Time) {
	g.idleAt += airTime*8/base.Time(eighths[ReservedRepair]) - airTime*8/base.Time(eighths[SpareRepair])
}

func (g *gate) crowded(now base.Time) bool { return (now - g.crowdedAt).Abs() < 2*g.round }

func (g *gate) count(sent sending, sign int) {
	g.total.datagrams += sign
	g.total.bytes += sign * int(sent.bytes)
	if sent.lookup {
		g.lookup.datagrams += sign
		g.lookup.bytes += sign * int(sent.bytes)
	}
}

// audit recounts the ring, and forgets nothing that could be a real datagram.
func (g *gate) audit(now base.Time) {
	count := min(max(g.total.datagrams, 0), len(g.recent))
	g.total, g.lookup = usage{}, usage{}
	for i := range count {
		sent := &g.recent[(g.head+i)%len(g.recent)]
		sent.at = min(sent.at, now)
		g.count(*sent, 1)
	}
	g.idleAt, g.drainedAt = min(g.idleAt, now+maxAirTime), min(g.drainedAt, now+maxAirTime)
}

// room returns how many more small datagrams the lookup lane would admit at once.
func (g *gate) room(now base.Time) int {
	if g.opensAt(now, Lookups) > now {
		return 0
	}
	most := g.most(now, Lookups)
	room := min(most*eighths[Lookups]/8-g.lookup.datagrams, most-g.total.datagrams)
	return min(room, (g.limit.bytes-g.total.bytes)/SmallPacket)
}
