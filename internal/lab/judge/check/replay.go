package check

import (
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/lab/judge/oracle"
	"fernmoor.example/fernmoor/internal/lab/judge/record"
	"fernmoor.example/fernmoor/internal/lab/run/scenario"
)

// livingFor is how long a peer must have been in reach for its eviction to be a mistake.
const livingFor = 10 * time.Second

// replayer plays the tables forward in time, beside the oracle.
type replayer struct {
	*checker
	seen *sightings
	// pending are the steps yet to come, and sampled the seconds that have passed.
	pending []step
	sampled int

	tables  []table
	known   []knowledge
	caps    []tableCap
	oracle  *oracle.Tracker
	network *network
	// judged marks the gateways that run and are in sight.
	judged, wrong, holding tally
	holdingFrom            []time.Duration
	// healing says that a partition has healed since the fleet was last exact.
	healing bool
	current int
	// overlays are those of the current epoch, and adrift marks who was apart from the bulk of its own.
	overlays []int32
	adrift   []bool
}

// tally is a set of gateways that knows its size.
type tally struct {
	members []bool
	count   int
}

func (t *tally) set(gateway int32, member bool) {
	if t.members[gateway] == member {
		return
	}
	if t.members[gateway] = member; member {
		t.count++
	} else {
		t.count--
	}
}

func (c *checker) replay(seen *sightings) {
	c.order(seen)
	r := c.newReplayer(seen)
	presumed, faults := c.presumeAlive(seen), make([][]*fault, len(c.epochs))
	for i := range c.faults {
		faults[c.faults[i].epoch] = append(faults[c.faults[i].epoch], &c.faults[i])
	}
	r.playToStart()
	r.noteStaleDisks()
	r.playThrough(0)
	for i := range c.epochs {
		e := &c.epochs[i]
		r.current = i
		r.playThrough(e.quiet.from)
		r.regroup(e, faults[i], presumed[i])
		r.playQuiet(e)
	}
	r.playThrough(forever)
}

func (c *checker) newReplayer(seen *sightings) *replayer {
	size := len(c.ids)
	newTally := func() tally { return tally{members: make([]bool, size)} }
	r := &replayer{
		checker: c, seen: seen, pending: seen.steps,
		tables: make([]table, size), known: make([]knowledge, size), caps: make([]tableCap, size),
		adrift:  make([]bool, size),
		oracle:  oracle.NewTracker(oracle.FleetBits(c.parts[0].Network, c.ids)),
		network: &network{slots: slices.Repeat([]scenario.Slot{scenario.NoSlot}, size)},
		judged:  newTally(), wrong: newTally(), holding: newTally(), holdingFrom: slices.Repeat([]time.Duration{forever}, size),
	}
	for _, p := range c.scenario.Pointers {
		holder := c.places[p.Holder]
		r.known[holder].given = append(r.known[holder].given, p.Slot)
		r.caps[holder].plant(1, 0)
	}
	return r
}

// playToStart brings the tables to t=0, ahead of any fault at that very time.
func (r *replayer) playToStart() {
	r.playThrough(-1)
	for ; len(r.pending) > 0 && r.pending[0].at == 0 && r.pending[0].kind == stepTable; r.pending = r.pending[1:] {
		r.play(r.pending[0])
	}
}

// noteStaleDisks keeps the t=0 neighbors of those that will start from them.
func (r *replayer) noteStaleDisks() {
	for _, f := range r.faults {
		if f.Disk == scenario.DiskStale && !r.scenario.Cold {
			r.known[r.places[f.ID]].atStart = r.tables[r.places[f.ID]].slots()
		}
	}
}

func (r *replayer) playThrough(at time.Duration) {
	for ; len(r.pending) > 0 && r.pending[0].at <= at; r.pending = r.pending[1:] {
		r.sampleBefore(r.pending[0].at)
		r.play(r.pending[0])
	}
	r.sampleBefore(at)
}

// sampleBefore notes the state of the tables for each second that has ended.
func (r *replayer) sampleBefore(at time.Duration) {
	for ; r.sampled < len(r.seconds) && time.Duration(r.sampled+1)*time.Second <= at; r.sampled++ {
		s := &r.seconds[r.sampled]
		s.Running, s.WrongTables, s.HoldingTemporary = r.judged.count, r.wrong.count, r.holding.count
	}
}

// noteSides records on which sides of its id a gateway now has neighbors.
func (r *replayer) noteSides(s step) {
	held, id, sides := r.tables[s.gateway], r.ids[s.gateway], &r.lives[s.gateway].neighbored
	sides[below].set(s.at, len(held) > 0 && held[0].ID < id)
	sides[above].set(s.at, len(held) > 0 && held[len(held)-1].ID > id)
}

func (r *replayer) play(s step) {
	switch s.kind {
	case stepFaultBegins:
		r.faultBegins(s, &r.faults[s.number])
	case stepFaultEnds:
		if r.lives[s.gateway].mayHaveRun(instant(s.at)) {
			r.known[s.gateway].faultEnds(r.faults[s.number].Fault)
		}
	case stepSize:
		r.judgeSize(s, &r.caps[s.gateway])
		if !s.holding {
			r.holdingFrom[s.gateway] = forever
		} else if r.holdingFrom[s.gateway] == forever {
			r.holdingFrom[s.gateway] = s.at
		}
	case stepNeighbor, stepTable:
		if s.change == record.Evicted {
			r.countEviction(s)
		}
	}
	changes := r.follow(&r.tables[s.gateway], s, r.seen, func(peer scenario.Pointer) {
		if _, inFleet := r.places[peer.ID]; inFleet && !r.inReach(s.gateway, peer, instant(s.at)) {
			r.known[s.gateway].remember(peer.Slot)
		}
	})
	r.noteSides(s)
	if s.at > 0 {
		r.secondAt(s.at).NeighborChanges += changes
	}
	r.report.Peak.StableNeighbors = max(r.report.Peak.StableNeighbors, len(r.tables[s.gateway]))
	r.compare(s.gateway)
}

func (r *replayer) faultBegins(s step, f *fault) {
	r.known[s.gateway].faultBegins(f.Fault, r.tables[s.gateway])
	if f.Op == scenario.OpStart {
		r.caps[s.gateway], r.holdingFrom[s.gateway] = tableCap{}, forever
	}
	if f.Op == scenario.OpCorrupt {
		r.caps[s.gateway].plant(len(f.Pointers), f.seen.to)
	}
}

// inReach reports whether a pointer was true, and its gateway could answer the holder, throughout.
func (c *checker) inReach(holder int32, peer scenario.Pointer, during span) bool {
	place, inFleet := c.places[peer.ID]
	l := &c.lives[place]
	stayed := l.slotAt(during.from) == peer.Slot && l.slotAt(during.to) == peer.Slot
	return inFleet && stayed && l.awake.cover(during) && c.reachable(holder, place, during)
}

func (r *replayer) countEviction(s step) {
	if s.at < 0 || s.at > r.end {
		return
	}
	r.report.Evictions.Count++
	if r.inReach(s.gateway, s.peer, span{s.at - livingFor, s.at}) {
		r.report.Evictions.OfTheLiving++
	}
}

// compare holds one gateway's table against the oracle.
func (r *replayer) compare(gateway int32) {
	judged := r.judged.members[gateway]
	r.holding.set(gateway, judged && r.holdingFrom[gateway] != forever)
	r.wrong.set(gateway, judged && !slices.EqualFunc(r.tables[gateway], r.oracle.Neighbors(gateway),
		func(held scenario.Pointer, wanted int32) bool { return held == r.pointerTo(wanted) }))
}

func (r *replayer) pointerTo(gateway int32) scenario.Pointer {
	return scenario.Pointer{ID: r.ids[gateway], Slot: r.network.slots[gateway]}
}

// playQuiet follows an epoch from the end of its burst, and finds when it was exact.
func (r *replayer) playQuiet(e *epoch) {
	endExact := func(at time.Duration) {
		r.exact.add(span{e.exactFrom, at})
		e.exactFrom, e.drainedAt = forever, forever
	}
	for now := e.quiet.from; now < e.quiet.to; now = r.pending[0].at {
		r.playThrough(now)
		if r.wrong.count > 0 {
			endExact(now)
		} else if e.exactFrom = min(e.exactFrom, now); r.holding.count == 0 {
			e.drainedAt = min(e.drainedAt, now)
		}
		if len(r.pending) == 0 {
			break
		}
	}
	r.sampleBefore(e.quiet.to)
	r.exact.add(span{e.exactFrom, e.quiet.to})
	r.conclude(e)
}
