package gateway

import (
"fernmoor.example/fernmoor/internal/protocol/gauge"
	"math"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// share is a claim on the budget.
type share uint8

const (
	// reservedRepair is the half that lookups cannot take from repair.
	reservedRepair share = iota
	// spareRepair is what repair may use when lookups leave it over.
	spareRepair
	// echoes are repair that is not paced.
	echoes
	lookups
)

// eighths of the budget that each share may fill. The two lanes stop short of
// the whole, so that each finds room at once however busy the other is.
var eighths = [...]int{reservedRepair: 4, spareRepair: 6, echoes: 6, lookups: 7}

const (
	// packetOverhead is the size of the IP and UDP headers, for pacing.
	packetOverhead = 28
	// smallPacket is the room on a link that a query or a report needs, with some to spare.
	smallPacket = 200
	// maxAirTime is more than the slowest link takes over the longest datagram.
	maxAirTime = 500 * time.Millisecond
)

type usage struct{ datagrams, bytes int }

type sending struct {
	at     Time
	bytes  uint16
	lookup bool
}

// gate meters every datagram over a sliding round, so the budget holds
// wherever an observer draws the borders between rounds.
type gate struct {
	round Time
	limit usage
	// recent is a ring of the datagrams of the last round, the oldest at head.
	recent        []sending
	head          int
	total, lookup usage
	link          capacity
	// idleAt estimates when the link will have sent all the repair that it was given, and drainedAt all of both lanes.
	idleAt, drainedAt Time
	// owedUntil holds lookups to their half, because repair was lately refused its own.
	owedUntil Time
	// crowdedAt is when lookups last took over a quarter of the budget.
	crowdedAt Time
	peak      int
}

func newGate(round Time, budget int) gate {
	bytes := DefaultRoundBytes * budget / DefaultBudget
	return gate{
		round:     round,
		limit:     usage{budget, bytes},
		link:      capacity{gauge.New(perSecond(float64(bytes)/budgetShare, round)),perSecond(float64(bytes)/budgetShare, round)},
		drainedAt: longAgo,
		recent:    make([]sending, budget),
		idleAt:    longAgo,
		crowdedAt: longAgo,
	}
}

// spend counts the last round as full. A new gateway cannot know what its last run has just sent.
func (g *gate) spend(now Time) {
	for i := range g.recent {
		g.recent[i] = sending{at: now}
	}
	g.total = usage{datagrams: len(g.recent)}
}

// admits reports whether a datagram of any size may go now.
func (g *gate) admits(now Time, s share) bool {
	open := g.opensAt(now, s) <= now
	if !open && s == reservedRepair {
		g.owedUntil = now + g.round/4
	}
	return open
}

// opensAt returns the earliest time at which admits could hold.
func (g *gate) opensAt(now Time, s share) Time {
	g.expire(now)
	lane, part, at := g.lookup, eighths[s], now
	if s == lookups && now < g.owedUntil && g.owedUntil <= now+g.round {
		part = eighths[reservedRepair]
	}
	if s != lookups {
		lane = usage{g.total.datagrams - lane.datagrams, g.total.bytes - lane.bytes}
		// Repair is paced, so that lookups never queue behind a burst of it.
		if s != echoes {
			at = max(now, g.idleAt-g.round/10)
		}
	} else if g.link.slowed() {
		// What waits here can be packed or shed. What waits on the link pushes probes off it.
		at = max(now, g.drainedAt-promptLag)
	}
	if g.total.datagrams == g.limit.datagrams || g.total.bytes+wire.MaxDatagramBytes > g.limit.bytes ||
		lane.datagrams*8 >= g.limit.datagrams*part || lane.bytes > 0 && (lane.bytes+wire.MaxDatagramBytes/2)*8 > g.limit.bytes*part {
		at = max(at, g.recent[g.head].at+g.window())
	}
	return at
}

// window is a little longer than a round, since a datagram leaves a moment after it is metered.
func (g *gate) window() Time { return g.round + g.round/50 }

func (g *gate) expire(now Time) {
	for g.total.datagrams > 0 && g.recent[g.head].at+g.window() <= now {
		g.count(g.recent[g.head], -1)
		g.head = (g.head + 1) % len(g.recent)
	}
}

// record charges a datagram that admits allowed.
func (g *gate) record(now Time, s share, bytes int) {
	sent := sending{at: now, bytes: uint16(bytes), lookup: s == lookups}
	g.recent[(g.head+g.total.datagrams)%len(g.recent)] = sent
	g.count(sent, 1)
	g.peak = max(g.peak, g.total.datagrams)
	if g.lookup.datagrams*4 > g.limit.datagrams {
		g.crowdedAt = now
	}
	g.pace(now, s, bytes+packetOverhead)
}

// pace charges a packet to the link. On a slow one that is the limit, and repair leaves a quarter of it to lookups.
func (g *gate) pace(now Time, s share, bytes int) {
	g.link.Sent(now, bytes)
	airTime := g.airTime(bytes)
	if g.link.slowed() {
		g.drainedAt = min(max(g.drainedAt, now)+airTime, now+maxAirTime)
		airTime = airTime * 8 / Time(eighths[spareRepair])
	}
	if s != lookups && s != echoes {
		g.idleAt = max(g.idleAt, now) + airTime
	}
}

// airTime is how long the uplink is believed to take over so many bytes.
func (g *gate) airTime(bytes int) Time {
	return Time(float64(bytes) / g.link.rate() * float64(time.Second))
}

func (g *gate) crowded(now Time) bool { return (now - g.crowdedAt).Abs() < 2*g.round }

// linkBytes is what the link is believed to carry in a round, in its slower direction.
func (g *gate) linkBytes() int {
	return max(1, int(math.Round(g.link.rate()*g.round.Seconds())))
}

// budget is how many datagrams a round may hold: those configured, or fewer if the link is too slow for them.
func (g *gate) budget() int {
	if !g.link.slowed() {
		return g.limit.datagrams
	}
	return min(max(g.linkBytes()/smallPacket, MinBudget/2), g.limit.datagrams)
}

func (g *gate) count(sent sending, sign int) {
	g.total.datagrams += sign
	g.total.bytes += sign * int(sent.bytes)
	if sent.lookup {
		g.lookup.datagrams += sign
		g.lookup.bytes += sign * int(sent.bytes)
	}
}

// audit recounts the ring, and forgets nothing that could be a real datagram.
func (g *gate) audit(now Time) {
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
func (g *gate) room(now Time) int {
	if g.opensAt(now, lookups) > now {
		return 0
	}
	room := min(g.limit.datagrams*eighths[lookups]/8-g.lookup.datagrams, g.limit.datagrams-g.total.datagrams)
	return min(room, (g.limit.bytes-g.total.bytes)/smallPacket, g.budget())
}
